// Package offheap allocates large byte slices outside the Go heap.
//
// The garbage collector lets the heap grow in proportion to its live size, so
// a gigabyte of tables on the heap costs two in the process. Memory from this
// package costs only its pages. Race builds and systems other than Linux use
// the heap.
package offheap

// HugePageSize is the unit in which Populate is most effective.
const HugePageSize = 2 << 20

// Reserve returns size zeroed bytes, aligned for any type, whose pages are
// mapped as they are touched. Like make, it panics if memory is exhausted. The
// caller must pass the result to Free.
func Reserve(size int) []byte { return reserve(size) }

// Populate maps part of a reserved slice, from a multiple of HugePageSize, as
// huge pages where possible. These shorten random accesses.
func Populate(data []byte) { populate(data) }

// Allocate reserves and populates size bytes.
func Allocate(size int) []byte {
	data := Reserve(size)
	Populate(data)
	return data
}

// Free releases a slice that Reserve or Allocate returned. It must not be used again.
func Free(data []byte) { free(data) }
