package writeset

import "fmt"

// Iterator decodes a payload without allocating:
//
//	writes := writeset.NewIterator(payload)
//	for writes.Next() {
//		switch writes.Kind { ... writes.Key, writes.Value ... }
//	}
//	return writes.Err()
type Iterator struct {
	// Write is the current write, or the marker that ends a transaction.
	Write
	remaining []byte
	err       error
}

// NewIterator returns an Iterator positioned before the first write.
func NewIterator(payload []byte) Iterator { return Iterator{remaining: payload} }

// Next advances to the next write. It returns false at the end of the payload
// or at invalid bytes; Err tells them apart.
func (i *Iterator) Next() bool {
	size := i.Decode(i.remaining)
	if size == 0 && len(i.remaining) > 0 {
		i.err = fmt.Errorf("%w: kind=%s is unknown or exceeds remaining_size=%d", ErrCorrupt, Kind(i.remaining[0]), len(i.remaining))
	}
	i.remaining = i.remaining[size:]
	return size > 0
}

// Err returns an error wrapping ErrCorrupt if Next stopped at invalid bytes.
func (i *Iterator) Err() error { return i.err }
