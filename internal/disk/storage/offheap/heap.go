//go:build !linux || race

package offheap

// minSize keeps allocations out of the runtime's unaligned tiny size class.
const minSize = 64

func reserve(size int) []byte { return make([]byte, size, max(size, minSize)) }

func populate([]byte) {}

// free overwrites data so that the race detector reports a use after Free.
func free(data []byte) { clear(data) }
