package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals away from a child, and has
// the kernel kill it, even while it is paused, when the supervisor dies.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
