package storage

import "unsafe"

// Hash tables miss the CPU cache on almost every access. Issuing the loads for
// a batch first lets the misses overlap. That loop must do nothing else: a prefetch
// waits for its page table walk, and only the next few hundred instructions run meanwhile.
const (
	cacheLineSize     = 64
	prefetchBatchSize = 32
)

// prefetchBytes starts loading up to size bytes of data into the CPU cache.
func prefetchBytes(data []byte, size int) {
	for offset := 0; offset < min(size, len(data)); offset += cacheLineSize {
		prefetchLine(unsafe.Pointer(&data[offset]))
	}
}
