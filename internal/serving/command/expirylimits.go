package command

import (
	"math"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// NoExpiryLimits lets every record expire.
var NoExpiryLimits = writeset.Horizons{Sequence: math.MaxInt64, Time: math.MaxInt64}

// LimitHorizons returns the lower of each horizon.
func LimitHorizons(a, b writeset.Horizons) writeset.Horizons {
	return writeset.Horizons{Sequence: min(a.Sequence, b.Sequence), Time: min(a.Time, b.Time)}
}

// computeExpiryLimits returns the highest horizons that keep the record at key, which the transaction at sequence has written.
func computeExpiryLimits(key []byte, sequence gtid.Sequence, isTimed bool) writeset.Horizons {
	limits := NoExpiryLimits
	if isTimed {
		limits.Time, _ = writeset.ParseKeyTime(key)
	} else {
		limits.Sequence = sequence - 1
	}
	return limits
}

// appendExpiryLimits writes each limit plus 1, and 0 for none.
func appendExpiryLimits(buffer []byte, limits writeset.Horizons) []byte {
	return appendUvarints(buffer, (uint64(limits.Sequence)+1)&math.MaxInt64, (uint64(limits.Time)+1)&math.MaxInt64)
}

func (d *decoder) readExpiryLimits() writeset.Horizons {
	return writeset.Horizons{Sequence: gtid.Sequence((d.readUvarint() - 1) & math.MaxInt64), Time: writeset.KeyTime((d.readUvarint() - 1) & math.MaxInt64)}
}
