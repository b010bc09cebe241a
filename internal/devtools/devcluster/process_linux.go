package devcluster

import (
	"fmt"
	"os/exec"
	"syscall"

	"golang.org/x/sys/unix"
)

// ListCores returns the processors on which this process may run.
func ListCores() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(0, &set) // It fails only above 1,024 processors, and no cores means no restriction.
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// startOnCores restricts the calling thread to cores, unless there are none, so that command inherits them.
func startOnCores(command *exec.Cmd, cores []int) error {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	if len(cores) > 0 {
		if err := unix.SchedSetaffinity(0, &set); err != nil {
			return fmt.Errorf("run on cores=%v: %w", cores, err)
		}
	}
	return command.Start()
}

// newProcessAttributes keeps the terminal's signals away from a child, and has
// the kernel kill it, even while it is paused, when the supervisor dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
