//go:build !linux

package devcluster

import (
	"os/exec"
	"syscall"
)

// ListCores returns none, because only Linux can restrict a process to some.
func ListCores() []int { return nil }

func startOnCores(command *exec.Cmd, _ []int) error { return command.Start() }

// newProcessAttributes keeps the terminal's signals away from a child. Without
// a parent-death signal, children outlive a supervisor that gets SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
