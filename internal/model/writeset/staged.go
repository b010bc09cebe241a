package writeset

import (
	"errors"
	"fmt"
	"strconv"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/gtid"
)

// A frame of megabytes would delay every payment behind it. Large writes are therefore
// staged: they precede their transaction in parts, between the frames of other
// transactions, and take effect only at its ApplyStaged (journal/large-requests.md).
// Either kind is the first write of its payload, and a part has its frame to itself.

// ErrPartsMissing marks an ApplyStaged whose parts were not all added.
var ErrPartsMissing = errors.New("staged writes are missing")

// Stage adds the part at offset of some encoded writes. Offset 0 discards earlier parts.
func (b *Builder) Stage(offset int, part []byte) {
	b.Add(Write{Stage, fmt.Appendf(nil, "%09d", offset), part})
}

// ApplyStaged adds a write that stands for size staged bytes, whose first part is at sequence first.
func (b *Builder) ApplyStaged(first gtid.Sequence, size int) {
	b.Add(Write{ApplyStaged, fmt.Append(nil, uint64(first)), fmt.Append(nil, size)})
}

// DecodeFirst returns the first write of payload, or the zero Write.
func DecodeFirst(payload []byte) (first Write) {
	first.Decode(payload)
	return first
}

// StagedOffset returns the offset of a Stage. Its Key sorts in the same order.
func (w Write) StagedOffset() int { return parseDecimal(w.Key) }

// StagedSequence returns the sequence of the first part of an ApplyStaged.
func (w Write) StagedSequence() gtid.Sequence { return gtid.Sequence(parseDecimal(w.Key)) }

// parseDecimal returns 0 for invalid text, which ends as ErrPartsMissing.
func parseDecimal(text []byte) int {
	value, _ := strconv.ParseUint(string(text), 10, 63)
	return int(value)
}

// Assembler joins staged parts. The zero Assembler has none.
type Assembler struct{ staged []byte }

// AddPart takes the writes of kind Stage, in order.
func (a *Assembler) AddPart(part Write) {
	if offset := part.StagedOffset(); offset == 0 || offset == len(a.staged) {
		a.staged = bulk.Append(a.staged[:offset], part.Value)
	}
}

// Reserve allocates what Expand needs for payload, which starts with an ApplyStaged.
func (a *Assembler) Reserve(payload []byte) {
	a.staged = make([]byte, 0, parseDecimal(DecodeFirst(payload).Value)+len(payload))
}

// Expand takes consecutive payloads, and returns each with the staged writes before its ApplyStaged.
func (a *Assembler) Expand(payload []byte) ([]byte, error) {
	first := DecodeFirst(payload)
	if first.Kind == Stage {
		a.AddPart(first)
	}
	if first.Kind != ApplyStaged {
		return payload, nil
	}
	staged := a.staged
	if a.staged = nil; len(staged) != parseDecimal(first.Value) {
		return payload, fmt.Errorf("%w: size=%d, expected %s from sequence=%s on", ErrPartsMissing, len(staged), first.Value, first.Key)
	}
	return bulk.Append(staged, payload), nil
}
