package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// adviseHugeHeap asks for huge pages in the next size bytes of Go's heap, which
// the runtime reuses before it grows. It touches none of them.
//
// The kernel closes a killed process's sockets only after it has freed each of its
// pages, and small pages delay that beyond the election timeout (journal/replication-io.md).
func adviseHugeHeap(size int64) {
	// The runtime clears a whole allocation if any of its pages was used before.
	const chunkSize = 4 << 20
	chunks := make([][]byte, size/chunkSize)
	for index := range chunks {
		chunks[index] = make([]byte, chunkSize)
		_ = unix.Madvise(chunks[index], unix.MADV_HUGEPAGE) // Only advice.
	}
	runtime.GC()
}
