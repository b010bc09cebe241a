// Package offheap allocates large byte slices outside the Go heap.
//
// The garbage collector lets the heap grow in proportion to its live size, so
// a gigabyte of tables on the heap costs two in the process. Memory from this
// package costs only the pages that are touched, and uses huge pages, which
// shorten random accesses. Race builds and systems other than Linux use the heap.
package offheap

// Reserve returns size zeroed bytes, aligned for any type, whose pages are
// mapped as they are touched. Like make, it panics if memory is exhausted. The
// caller must pass the result to Free.
func Reserve(size int) []byte { return reserve(size) }

// Allocate is Reserve for a slice that will be used throughout. Mapping all
// pages at once is cheaper than taking a fault for each.
func Allocate(size int) []byte {
	data := reserve(size)
	populate(data)
	return data
}

// Free releases a slice that Reserve or Allocate returned. It must not be used again.
func Free(data []byte) { free(data) }
