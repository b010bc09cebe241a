package command

import (
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/writeset"
)

// Both sides of a split hold the other's keys until they have deleted them, so SCAN filters by the slot's owner.
// A scan that spans a split would miss the moved keys. Its cursor therefore has a tag, which each split changes.

var (
	errScanInterrupted = replyError("ERR the shard was split during the scan; list the primaries again, and scan each from cursor 0")
	// ErrScanNeedsShard refuses a SCAN that a gateway would present as one of the whole cluster.
	ErrScanNeedsShard error = replyError("ERR SCAN covers one shard; send it to each primary directly")
)

// ScanScope says which keys SCAN lists. The zero value covers all.
type ScanScope struct {
	Slots *hashslot.Map
	Shard int
	// MustOwnAllSlots is set if the client takes the reply for the whole cluster's.
	MustOwnAllSlots bool
}

// SetScanScope limits each SCAN in the call. getScope must know every split that the data reflects.
func (c *Call) SetScanScope(getScope func() ScanScope) {
	c.getScanScope = getScope
	for _, queued := range c.queued {
		queued.getScanScope = getScope
	}
}

func (c *Call) readScanScope() ScanScope {
	if c.getScanScope == nil {
		return ScanScope{}
	}
	return c.getScanScope()
}

// computeTag returns 0 if no split has involved the shard, and otherwise one more than its slot count.
func (s ScanScope) computeTag() uint64 {
	if s.Slots == nil || s.Shard < s.Slots.InitialShardCount && !s.Slots.HasSplit(s.Shard) {
		return 0
	}
	return uint64(s.Slots.ListRanges(s.Shard).Count() + 1)
}

// parseCursor returns the cursor of the storage.
func (s ScanScope) parseCursor(cursor, tag uint64) (uint64, error) {
	switch {
	case tag == 0:
		return cursor, nil
	case s.MustOwnAllSlots:
		return 0, ErrScanNeedsShard
	case cursor != 0 && cursor%writeset.ScanCursorAlignment != tag:
		return 0, errScanInterrupted
	}
	return cursor - cursor%writeset.ScanCursorAlignment, nil
}

func (s ScanScope) contains(key []byte) bool {
	return s.Slots.GetOwner(hashslot.Compute(key)) == s.Shard
}
