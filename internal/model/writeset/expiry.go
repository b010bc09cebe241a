package writeset

import (
	"encoding/binary"
	"math"
	"strconv"

	"example.com/cascade/internal/model/gtid"
)

// ExpiredValue is what the key of an expired record reads as. Scans and key
// counts omit such a key.
const ExpiredValue = "\x00"

// ExpireRecord adds a write of kind ExpireRecord to the open transaction.
func (b *Builder) ExpireRecord(key []byte) { b.Add(Write{ExpireRecord, key, nil}) }

// AdvanceHorizon adds a write that expires every record whose sequence is at
// most horizon. A horizon below an earlier one has no effect.
func (b *Builder) AdvanceHorizon(horizon gtid.Sequence) {
	b.Add(Write{AdvanceHorizon, strconv.AppendUint(nil, uint64(horizon), 10), nil})
}

// Horizon returns the sequence of an AdvanceHorizon, which Key holds in decimal.
func (w *Write) Horizon() (gtid.Sequence, error) {
	horizon, err := strconv.ParseUint(string(w.Key), 10, 63)
	return gtid.Sequence(horizon), err
}

// Horizons says which records have expired.
type Horizons struct {
	// Sequence is the last at which the records of PutRecord have become digests.
	Sequence gtid.Sequence
	// Time is the first key time of the timed records that remain.
	Time KeyTime
}

// Advance applies an AdvanceHorizon or an AdvanceTimeHorizon.
func (h *Horizons) Advance(write *Write) (err error) {
	var next Horizons
	if write.Kind == AdvanceHorizon {
		next.Sequence, err = write.Horizon()
	} else {
		next.Time, err = write.TimeHorizon()
	}
	*h = Horizons{max(h.Sequence, next.Sequence), max(h.Time, next.Time)}
	return err
}

// DecodeRecordSequence returns the sequence that the value of a PutRecord holds.
// That value starts with one byte and three uvarints, of which the last is the
// sequence of its transaction. Any other value never expires.
func DecodeRecordSequence(value []byte) gtid.Sequence {
	var field uint64
	offset := min(1, len(value))
	for range 3 {
		var size int
		if field, size = binary.Uvarint(value[offset:]); size <= 0 {
			return math.MaxInt64
		}
		offset += size
	}
	return gtid.Sequence(field)
}

// ScanCursorAlignment divides each cursor of a scan of the stored keys, which leaves its low bits to the caller.
const ScanCursorAlignment = 1 << 16
