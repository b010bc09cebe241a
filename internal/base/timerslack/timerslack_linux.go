package timerslack

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	defaultSlack = 50 * time.Microsecond
	// monitorSlack also delays the monitor's handover of a processor whose thread has blocked.
	monitorSlack = time.Millisecond
	// restartedVariable is set in the environment of the restarted process.
	restartedVariable = "CASCADE_HAS_TIMER_SLACK"
)

// RestartProcess executes this program again with the large slack, unless it has done so. Call it from
// an init function, which runs on the main thread: another would lose the parent-death signal.
// If the kernel refuses, the process continues as it is.
func RestartProcess() {
	_, isRestarted := os.LookupEnv(restartedVariable)
	if path, err := os.Executable(); err == nil && !isRestarted {
		setThreadSlack(monitorSlack)
		_ = syscall.Exec(path, os.Args, append(os.Environ(), restartedVariable+"=1")) // It returns only on failure.
	}
	ResetThread()
}

// ResetThread gives the calling thread the kernel's default slack. Call it often, since a thread that the monitor starts inherits the large one.
func ResetThread() { setThreadSlack(defaultSlack) }

// setThreadSlack bypasses Go's scheduler, which would wake the monitor.
func setThreadSlack(slack time.Duration) {
	_, _, _ = unix.RawSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(slack), 0) // A failure costs only processor time.
}
