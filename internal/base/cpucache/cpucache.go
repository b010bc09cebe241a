// Package cpucache starts loading memory into the processor's cache, without waiting for it.
// A prefetch is a hint: it never faults, and changes no result.
package cpucache

import "unsafe"

// LineSize is the size of a cache line in bytes.
const LineSize = 64

// Prefetch starts loading *target.
func Prefetch[T any](target *T) { prefetchRange(unsafe.Pointer(target), unsafe.Sizeof(*target)) }

// PrefetchSlice starts loading the first maxCount of elements.
func PrefetchSlice[T any](elements []T, maxCount int) {
	if len(elements) > 0 {
		prefetchRange(unsafe.Pointer(&elements[0]), uintptr(min(len(elements), maxCount))*unsafe.Sizeof(elements[0]))
	}
}

// PrefetchAppend prepares size bytes of the capacity of buffer, from size bytes after its end on, for being written.
// Call it before each append of at most about size bytes.
func PrefetchAppend(buffer []byte, size int) {
	if cap(buffer)-len(buffer) >= 2*size {
		prefetchRangeForWrite(unsafe.Add(unsafe.Pointer(unsafe.SliceData(buffer)), len(buffer)+size), uintptr(size))
	}
}
