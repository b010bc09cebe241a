//go:build linux && !race

package offheap

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

func reserve(size int) []byte {
	data, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		panic(fmt.Sprintf("allocate size=%d bytes: %v", size, err))
	}
	return data
}

// populate maps huge pages inside a system call. A fault on one can take
// milliseconds, during which the runtime could not stop the goroutine for a
// garbage collection, and every other goroutine would wait.
func populate(data []byte) {
	// Both calls are only advice, which older kernels refuse.
	_ = unix.Madvise(data, unix.MADV_HUGEPAGE)
	// Each chunk holds the lock on the address space. Without the pauses, a thread
	// that grows the Go heap would wait for one chunk at each of its many mmap calls.
	var pause time.Duration
	for chunk := range slices.Chunk(data, HugePageSize) {
		time.Sleep(pause)
		start := time.Now()
		_ = unix.Madvise(chunk, unix.MADV_POPULATE_WRITE)
		pause = time.Since(start)
	}
}

func free(data []byte) {
	for chunk := range slices.Chunk(data, 4*HugePageSize) {
		_ = unix.Madvise(chunk, unix.MADV_DONTNEED) // Only shortens Munmap's hold of that lock.
	}
	if err := unix.Munmap(data); err != nil {
		panic(fmt.Sprintf("free size=%d bytes: %v", len(data), err))
	}
}
