package suspension

import (
	"time"

	"golang.org/x/sys/unix"
)

// ReadTotal returns a lower bound on the time for which the machine has been suspended since its boot.
func ReadTotal() time.Duration {
	var boot, monotonic unix.Timespec
	// Both fail only for an unknown clock. In this order, a delay between them lowers the result.
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &boot)
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &monotonic)
	return time.Duration(boot.Nano() - monotonic.Nano())
}
