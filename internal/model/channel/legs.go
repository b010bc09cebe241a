package channel

import (
	"bytes"
	"encoding/binary"
)

// Both journals store each promised credit with all legs of its group, which mostly repeat its own fields. From
// format version 6 of the source on, Entry.Legs may hold only the differences. No destination reads it. With uvarint integers:
//
//	packed legs: packedMarker, then for each leg: amount, a bit for each of listFields that differs, and those fields
//	field:       size of the prefix and of the suffix that it shares with the entry's, size of the rest, the rest

// packedMarker is no Kind.
const packedMarker = 0

func (e *Entry) listFields() [6]*[]byte {
	return [...]*[]byte{&e.Key, &e.From, &e.To, &e.Currency, &e.Hold, &e.Memo}
}

// AppendPackedLegs appends a value for e.Legs that stands for legs. They must have the Kind and the Group of e, and no Origin or Legs.
func (e *Entry) AppendPackedLegs(buffer []byte, legs Entries) Entries {
	buffer = append(buffer, packedMarker)
	bases := e.listFields()
	for leg := range legs.List() {
		buffer = append(binary.AppendUvarint(buffer, uint64(leg.Amount)), 0)
		maskOffset := len(buffer) - 1
		for index, field := range leg.listFields() {
			if !bytes.Equal(*field, *bases[index]) {
				buffer[maskOffset] |= 1 << index
				buffer = appendDifference(buffer, *field, *bases[index])
			}
		}
	}
	return buffer
}

func appendDifference(buffer, field, base []byte) []byte {
	limit, prefixSize, suffixSize := min(len(field), len(base)), 0, 0
	for prefixSize < limit && field[prefixSize] == base[prefixSize] {
		prefixSize++
	}
	for prefixSize+suffixSize < limit && field[len(field)-1-suffixSize] == base[len(base)-1-suffixSize] {
		suffixSize++
	}
	rest := field[prefixSize : len(field)-suffixSize]
	for _, size := range [...]int{prefixSize, suffixSize, len(rest)} {
		buffer = binary.AppendUvarint(buffer, uint64(size))
	}
	return append(buffer, rest...)
}

// UnpackLegs returns the legs of the group of e, whether or not e.Legs is packed. Its error is ErrMalformed.
func (e *Entry) UnpackLegs() (legs Entries, err error) {
	if len(e.Legs) == 0 || e.Legs[0] != packedMarker {
		return e.Legs, nil
	}
	input := packedReader{remaining: e.Legs[1:]}
	for len(input.remaining) > 0 {
		leg := *e
		leg.Origin, leg.Legs, leg.Amount = Origin{}, nil, int64(input.readUvarint())
		mask := input.readUvarint()
		for index, field := range leg.listFields() {
			if mask&(1<<index) != 0 {
				*field = input.readDifference(*field)
			}
		}
		legs = leg.Append(legs)
	}
	if input.isMalformed {
		return nil, ErrMalformed
	}
	return legs, legs.Check()
}

// packedReader has nothing remaining once it isMalformed.
type packedReader struct {
	remaining   []byte
	isMalformed bool
}

func (r *packedReader) readUvarint() uint64 {
	value, size := binary.Uvarint(r.remaining)
	if size <= 0 {
		*r = packedReader{isMalformed: true}
		return 0
	}
	r.remaining = r.remaining[size:]
	return value
}

func (r *packedReader) readDifference(base []byte) []byte {
	prefixSize, suffixSize, restSize := r.readUvarint(), r.readUvarint(), r.readUvarint()
	if max(prefixSize, suffixSize) > uint64(len(base)) || restSize > uint64(len(r.remaining)) {
		*r = packedReader{isMalformed: true}
		return nil
	}
	rest := r.remaining[:restSize]
	r.remaining = r.remaining[restSize:]
	return bytes.Join([][]byte{base[:prefixSize], rest, base[uint64(len(base))-suffixSize:]}, nil)
}
