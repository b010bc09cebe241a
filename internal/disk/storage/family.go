package storage

import (
	"math"

	"example.com/cascade/internal/model/writeset"
)

// family selects one of the trees of runs. A key is present in at most one family,
// because only an absent key becomes a record, and a record becomes nothing else.
type family uint8

const (
	// recordFamily holds records and digests. Until values are separated
	// (separation.go), it holds those too.
	recordFamily family = iota
	// valueFamily holds strings, balances and the headers of collections.
	valueFamily
	// timedFamily holds the records whose keys have a time, which expire without a digest.
	timedFamily
	familyCount
)

func getFamily(kind writeset.Kind) family {
	switch kind {
	case writeset.Put, writeset.Delete:
		return valueFamily
	case writeset.PutTimedRecord, writeset.ExpireTimedRecord, timedPointerKind, timedDigestKind:
		return timedFamily
	default:
		return recordFamily
	}
}

// lookupOrder has the values first, so that a balance costs one read.
var lookupOrder = []family{valueFamily, timedFamily, recordFamily}

// listFamilies returns the families that reads consult.
func (d directoryFormat) listFamilies() []family {
	if d.areValuesSeparate() {
		return lookupOrder
	}
	return lookupOrder[1:]
}

// getOwner returns the family in which reads accept source. In another, it only hides older entries.
func (d directoryFormat) getOwner(source entry) family {
	if owner := getFamily(source.getKind()); owner != valueFamily || d.areValuesSeparate() {
		return owner
	}
	return recordFamily
}

// noKeyTime is the time of a key that does not end in a UUIDv7.
const noKeyTime writeset.KeyTime = -1

func getKeyTime(key []byte) writeset.KeyTime {
	if keyTime, ok := writeset.ParseKeyTime(key); ok {
		return keyTime
	}
	return noKeyTime
}

// keyBounds summarizes a set of keys. A lookup skips each run whose bounds exclude
// its key, and then needs no filter: a new time-ordered id skips all but the newest
// runs, and most payment keys skip the balances. The zero keyBounds is empty.
type keyBounds struct {
	// Sizes has bit n set if the size of some key is n modulo 64.
	Sizes     uint64           `json:"sizes,string"`
	FirstTime writeset.KeyTime `json:"first_time"`
	LastTime  writeset.KeyTime `json:"last_time"`
}

var allKeys = keyBounds{math.MaxUint64, noKeyTime, 1 << 48}

func newKeyBounds(key []byte) keyBounds {
	keyTime := getKeyTime(key)
	return keyBounds{1 << (len(key) % 64), keyTime, keyTime}
}

func (b keyBounds) isEmpty() bool { return b.Sizes == 0 }

func (b *keyBounds) add(other keyBounds) {
	if b.isEmpty() {
		*b = other
	} else if !other.isEmpty() {
		*b = keyBounds{b.Sizes | other.Sizes, min(b.FirstTime, other.FirstTime), max(b.LastTime, other.LastTime)}
	}
}

func (b keyBounds) overlaps(other keyBounds) bool {
	return b.Sizes&other.Sizes != 0 && b.FirstTime <= other.LastTime && other.FirstTime <= b.LastTime
}
