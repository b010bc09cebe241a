//go:build !linux

package emulation

import "time"

func sleepPrecisely(duration time.Duration) { time.Sleep(duration) }
