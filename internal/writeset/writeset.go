// Package writeset encodes the effects of transactions as the payload of a
// frame. Replicas apply these writes and never execute commands.
//
// Writes address two key spaces. Keys map a user key to an opaque value and
// support point access. Elements are ordered, and hold the members of
// collections.
//
// A payload is a series of writes, each transaction closed by an
// EndTransaction marker. The frame's format version covers this encoding.
//
//	write: kind (1 byte), then as many fields as the kind has
//	field: size (uvarint), bytes
package writeset

import (
	"errors"
	"fmt"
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
	// compaction: Key was absent, and Value is rarely read and is never
	// overwritten unless Key is deleted first.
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
