//go:build linux && !race

package offheap

import (
	"fmt"

	"golang.org/x/sys/unix"
)

const hugePageSize = 2 << 20

func reserve(size int) []byte {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("allocate size=%d bytes: %v", size, err))
	}
	// The start keeps small pages, so that a barely used slice stays cheap.
	if size >= 2*hugePageSize {
		_ = unix.Madvise(data[hugePageSize:], unix.MADV_HUGEPAGE) // Only advice.
	}
	return data
}

func populate(data []byte) {
	_ = unix.Madvise(data, unix.MADV_POPULATE_WRITE) // Kernels before 5.14 take the faults.
}

func free(data []byte) {
	if err := unix.Munmap(data); err != nil {
		panic(fmt.Sprintf("free size=%d bytes: %v", len(data), err))
	}
}
