// Package writeset encodes the effects of transactions as the payload of a
// frame. Replicas apply these writes and never execute commands.
//
// Writes address two key spaces. Keys map a user key to an opaque value and
// support point access. Elements are ordered, and hold the members of
// collections.
//
// A payload is a series of writes, each transaction closed by an
// EndTransaction marker. The format versions of frames and of storage files
// cover this encoding.
//
//	write: kind (1 byte), then as many fields as the kind has
//	field: size (uvarint), bytes
package writeset

import (
	"encoding/binary"
	"errors"
	"fmt"

	"example.com/cascade/internal/base/bulk"
)

// ErrCorrupt marks a payload that is not a valid series of writes.
var ErrCorrupt = errors.New("corrupt write set")

// Kind is the operation of a Write.
type Kind uint8

const (
	// EndTransaction closes a transaction, which may have no writes.
	EndTransaction Kind = iota
	// Put sets Key to Value.
	Put
	// PutRecord is a Put with a promise that lets storage keep Value out of
	// compaction: Key was absent, Value is rarely read, and the next write of Key
	// is an ExpireRecord, which is final, or at format version 1 a Delete. See
	// DecodeRecordSequence for how Value starts.
	PutRecord
	// Delete removes Key.
	Delete
	// PutElement sets the element Key to Value.
	PutElement
	// DeleteElement removes the element Key.
	DeleteElement
	// DeleteElementRange removes the elements from Key up to, but not
	// including, Value.
	DeleteElementRange
	// ExpireRecord sets Key to ExpiredValue, of which storage keeps only a
	// digest of Key. It needs format version 2.
	ExpireRecord
	// AdvanceHorizon expires every record up to a sequence: see Write.Horizon.
	// It needs format version 2.
	AdvanceHorizon
	// PutTimedRecord is a PutRecord whose Key has a KeyTime that is not before the
	// time horizon. AdvanceHorizon does not affect it. It needs format version 3.
	// If Key has no KeyTime, as a fault of 8207e64 allowed, the write has no effect.
	PutTimedRecord
	// ExpireTimedRecord sets the timed record at Key to ExpiredValue, until the time
	// horizon passes it. It needs format version 3.
	ExpireTimedRecord
	// AdvanceTimeHorizon removes the timed records before a time, and leaves no
	// digest: see Write.TimeHorizon. It needs format version 3.
	AdvanceTimeHorizon
	// Stage stores Value as the part at offset Key of some encoded writes. It needs format version 3.
	Stage
	// ApplyStaged stands for the staged writes. It needs format version 3.
	ApplyStaged
)

var kinds = [...]struct {
	name       string
	fieldCount int
}{
	EndTransaction:     {"end_transaction", 0},
	Put:                {"put", 2},
	PutRecord:          {"put_record", 2},
	Delete:             {"delete", 1},
	PutElement:         {"put_element", 2},
	DeleteElement:      {"delete_element", 1},
	DeleteElementRange: {"delete_element_range", 2},
	ExpireRecord:       {"expire_record", 1},
	AdvanceHorizon:     {"advance_horizon", 1},
	PutTimedRecord:     {"put_timed_record", 2},
	ExpireTimedRecord:  {"expire_timed_record", 1},
	AdvanceTimeHorizon: {"advance_time_horizon", 1},
	Stage:              {"stage", 2},
	ApplyStaged:        {"apply_staged", 2},
}

func (k Kind) String() string {
	if int(k) >= len(kinds) {
		return fmt.Sprintf("kind(%d)", uint8(k))
	}
	return kinds[k].name
}

// Write is one decoded operation. Key and Value point into the payload.
type Write struct {
	Kind  Kind
	Key   []byte
	Value []byte
}

// Append appends the encoding of w to buffer.
func (w Write) Append(buffer []byte) []byte {
	buffer = append(buffer, byte(w.Kind))
	fields := [...][]byte{w.Key, w.Value}
	for _, field := range fields[:kinds[w.Kind].fieldCount] {
		buffer = bulk.Append(binary.AppendUvarint(buffer, uint64(len(field))), field)
	}
	return buffer
}

// Decode sets w to the write at the start of encoded and returns its encoded
// size, or 0 if encoded does not start with a complete write.
func (w *Write) Decode(encoded []byte) (size int) {
	if len(encoded) == 0 || int(encoded[0]) >= len(kinds) {
		return 0
	}
	w.Kind, w.Key, w.Value, size = Kind(encoded[0]), nil, nil, 1
	fieldCount := kinds[w.Kind].fieldCount
	if fieldCount > 0 {
		w.Key, size = decodeField(encoded, size)
	}
	if fieldCount > 1 && size > 0 {
		w.Value, size = decodeField(encoded, size)
	}
	return size
}

// decodeField returns the field at offset and its end, or 0 if it is incomplete.
func decodeField(encoded []byte, offset int) (field []byte, end int) {
	size, prefixSize := binary.Uvarint(encoded[offset:])
	start := offset + prefixSize
	if prefixSize <= 0 || size > uint64(len(encoded)-start) {
		return nil, 0
	}
	end = start + int(size)
	return encoded[start:end:end], end
}
