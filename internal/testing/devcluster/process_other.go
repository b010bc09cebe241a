//go:build !linux

package devcluster

import "syscall"

// newProcessAttributes keeps the terminal's signals away from a child. Without
// a parent-death signal, children outlive a supervisor that gets SIGKILL.
func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true}
}
