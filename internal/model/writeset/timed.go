package writeset

import (
	"math"
	"strconv"
)

// KeyTime is the Unix time in milliseconds of the UUIDv7 that ends a key.
type KeyTime int64

const uuidSize = len("xxxxxxxx-xxxx-7xxx-8xxx-xxxxxxxxxxxx")

// ParseKeyTime reports whether key ends in a UUIDv7 in the text form of RFC 9562,
// in either letter case, and returns its time. Every payment's lookups call it.
func ParseKeyTime(key []byte) (keyTime KeyTime, ok bool) {
	if len(key) < uuidSize {
		return 0, false
	}
	id := (*[uuidSize]byte)(key[len(key)-uuidSize:])
	if id[8] != '-' || id[13] != '-' || id[14] != '7' || id[18] != '-' || digitValues[id[19]]>>2 != 0b10 || id[23] != '-' {
		return 0, false
	}
	high, low := parseDigits(id[:8]), parseDigits(id[9:13])
	if high|low|parseDigits(id[15:18])|parseDigits(id[20:23])|parseDigits(id[24:]) < 0 {
		return 0, false
	}
	return KeyTime(high<<16 | low), true
}

// parseDigits returns a negative number unless all of at most 15 digits are hexadecimal.
func parseDigits(digits []byte) (value int64) {
	for _, digit := range digits {
		value = value<<4 | int64(digitValues[digit])
	}
	return value
}

// digitValues holds the value of each hexadecimal digit, and -1 for other bytes.
var digitValues = func() (values [math.MaxUint8 + 1]int8) {
	for character := range values {
		values[character] = -1
		if value, err := strconv.ParseInt(string(rune(character)), 16, 8); err == nil {
			values[character] = int8(value)
		}
	}
	return values
}()

// PutTimedRecord adds a write of kind PutTimedRecord to the open transaction.
func (b *Builder) PutTimedRecord(key, value []byte) { b.Add(Write{PutTimedRecord, key, value}) }

// ExpireTimedRecord adds a write of kind ExpireTimedRecord to the open transaction.
func (b *Builder) ExpireTimedRecord(key []byte) { b.Add(Write{ExpireTimedRecord, key, nil}) }

// AdvanceTimeHorizon adds a write that removes every timed record whose key time is
// before horizon. A horizon below an earlier one has no effect.
func (b *Builder) AdvanceTimeHorizon(horizon KeyTime) {
	b.Add(Write{AdvanceTimeHorizon, strconv.AppendInt(nil, int64(horizon), 10), nil})
}

// TimeHorizon returns the time of an AdvanceTimeHorizon, which Key holds in decimal.
func (w *Write) TimeHorizon() (KeyTime, error) {
	horizon, err := strconv.ParseUint(string(w.Key), 10, 63)
	return KeyTime(horizon), err
}

// IsVoid reports whether w is a PutTimedRecord that has no effect.
func (w *Write) IsVoid() bool {
	if w.Kind != PutTimedRecord {
		return false
	}
	_, hasTime := ParseKeyTime(w.Key)
	return !hasTime
}
