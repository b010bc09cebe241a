//go:build !linux

package timerslack

// RestartProcess does nothing, since only Linux has timer slack.
func RestartProcess() {}

// ResetThread does nothing.
func ResetThread() {}
