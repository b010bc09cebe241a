// Package offheap allocates large byte slices outside the Go heap.
//
// The garbage collector lets the heap grow in proportion to its live size, so
// a gigabyte of tables on the heap costs two in the process. Memory from this
// package costs only the pages that are touched, and uses huge pages, which
// shorten random accesses. Race builds and systems other than Linux use the heap.
package offheap

// Allocate returns size zeroed bytes, aligned for any type. Like make, it
// panics if memory is exhausted. The caller must pass the result to Free.
func Allocate(size int) []byte { return allocate(size) }

// Free releases a slice that Allocate returned. It must not be used again.
func Free(data []byte) { free(data) }
