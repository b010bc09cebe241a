// Package bulk copies large byte slices without stalling the process.
//
// Go cannot preempt a copy, and one into fresh memory takes milliseconds for
// each megabyte. A collection that starts meanwhile stops every goroutine until
// it ends, so that a primary misses its heartbeats (journal/large-requests.md).
package bulk

import (
	"runtime"
	"slices"
)

// chunkSize is the most that is copied without a preemption point.
const chunkSize = 256 << 10

// Append is like append(buffer, data...).
func Append(buffer, data []byte) []byte {
	if len(buffer)+len(data) <= chunkSize {
		return append(buffer, data...)
	}
	return appendChunks(buffer, data)
}

func appendChunks(buffer, data []byte) []byte {
	for buffer = Grow(buffer, len(data)); len(data) > chunkSize; data = data[chunkSize:] {
		buffer = append(buffer, data[:chunkSize]...)
		runtime.Gosched()
	}
	return append(buffer, data...)
}

// Grow is like slices.Grow.
func Grow(buffer []byte, size int) []byte {
	if needed := len(buffer) + size; needed > max(cap(buffer), chunkSize) {
		return appendChunks(make([]byte, 0, needed+needed/4), buffer)
	}
	return slices.Grow(buffer, size)
}
