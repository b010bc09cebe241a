package writeset

import (
	"encoding/binary"
	"fmt"
)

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
	if len(i.remaining) == 0 || i.err != nil {
		return false
	}
	i.Write = Write{Kind: Kind(i.remaining[0])}
	if int(i.Kind) >= len(kinds) {
		i.err = fmt.Errorf("%w: unknown kind=%d", ErrCorrupt, i.Kind)
		return false
	}
	i.remaining = i.remaining[1:]
	fieldCount := kinds[i.Kind].fieldCount
	if fieldCount > 0 {
		i.Key = i.readField()
	}
	if fieldCount > 1 {
		i.Value = i.readField()
	}
	return i.err == nil
}

// Err returns an error wrapping ErrCorrupt if Next stopped at invalid bytes.
func (i *Iterator) Err() error { return i.err }

func (i *Iterator) readField() []byte {
	size, start := binary.Uvarint(i.remaining)
	if start <= 0 || size > uint64(len(i.remaining)-start) {
		i.err = fmt.Errorf("%w: field of kind=%s with size=%d exceeds remaining_size=%d",
			ErrCorrupt, i.Kind, size, len(i.remaining))
		return nil
	}
	end := start + int(size)
	field := i.remaining[start:end:end]
	i.remaining = i.remaining[end:]
	return field
}
