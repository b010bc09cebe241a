//go:build !linux

package emulation

import "time"

// SleepPrecisely is time.Sleep on systems without timerfd.
func SleepPrecisely(duration time.Duration) { time.Sleep(duration) }
