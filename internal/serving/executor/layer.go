package executor

import (
	"math"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// entryOverhead approximates the index memory of one write, in bytes.
const entryOverhead = 32

// entry is the newest write of a key or an element.
type entry struct {
	value []byte
	// exists is false for a deletion.
	exists bool
}

// layer holds the writes of consecutive transactions.
type layer struct {
	keys     keyTable
	elements elementTable
	size     int
	// last is the sequence of the newest transaction in the layer.
	last gtid.Sequence
	// horizons are the highest so far. They outlast reset.
	horizons writeset.Horizons
}

func newLayer() *layer { return new(layer) }

// add copies encoded writes. It skips range deletions: commands use them only on
// elements that nothing reads again, such as those of a deleted collection.
// It returns the oldest key time of the timed records, or math.MaxInt64 if there are none.
func (l *layer) add(encoded []byte) (oldest writeset.KeyTime) {
	oldest = math.MaxInt64
	l.size += len(encoded)
	for writes := writeset.NewIterator(encoded); writes.Next(); {
		l.size += entryOverhead
		switch writes.Kind {
		case writeset.Put, writeset.PutRecord, writeset.Delete:
			l.keys.put(writes.Key, entry{writes.Value, writes.Kind != writeset.Delete})
		case writeset.PutTimedRecord:
			if !writes.IsVoid() {
				l.keys.put(writes.Key, entry{writes.Value, true})
				keyTime, _ := writeset.ParseKeyTime(writes.Key)
				oldest = min(oldest, keyTime)
			}
		case writeset.ExpireRecord, writeset.ExpireTimedRecord:
			l.keys.put(writes.Key, entry{[]byte(writeset.ExpiredValue), true})
		case writeset.AdvanceHorizon, writeset.AdvanceTimeHorizon:
			_ = l.horizons.Advance(&writes.Write) // Storage fails on an invalid one.
		case writeset.PutElement, writeset.DeleteElement:
			l.elements.put(writes.Key, entry{writes.Value, writes.Kind == writeset.PutElement})
		}
	}
	return oldest
}

func (l *layer) reset() {
	l.keys.reset()
	l.elements.reset()
	l.size = 0
}
