//go:build !linux

package suspension

import "time"

// ReadTotal returns 0, because only Linux has CLOCK_BOOTTIME.
func ReadTotal() time.Duration { return 0 }
