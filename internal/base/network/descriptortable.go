package network

import (
	"os"

	"golang.org/x/sys/unix"
)

// GrowDescriptorTable makes the kernel's table of this process hold connectionCount more descriptors. It takes about 30 ms.
//
// Linux otherwise doubles the table on demand, and each time no thread can accept a connection for that long.
// Pools grow just when a failover has delayed their requests, so those would wait for several doublings.
func GrowDescriptorTable(connectionCount int) {
	const maxCount, otherCount = 1 << 16, 1024
	var limit unix.Rlimit
	file, err := os.Open(os.DevNull)
	if err != nil {
		return // Any failure leaves the table to grow on demand.
	}
	defer file.Close()
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	highest := min(int(min(limit.Cur, maxCount))-1, min(connectionCount, maxCount)+otherCount)
	if duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, highest); err == nil {
		_ = unix.Close(duplicate)
	}
}
