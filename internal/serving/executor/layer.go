package executor

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

const (
	// entryOverhead approximates the index memory of one write, in bytes.
	entryOverhead     = 32
	elementTreeDegree = 16
)

// entry is the newest write of a key or an element.
type entry struct {
	value []byte
	// exists is false for a deletion.
	exists bool
}

type element struct {
	key []byte
	entry
}

// layer holds the writes of consecutive transactions.
type layer struct {
	keys     keyTable
	elements *btree.BTreeG[element]
	size     int
	// last is the sequence of the newest transaction in the layer.
	last gtid.Sequence
	// horizons are the highest so far. They outlast reset.
	horizons writeset.Horizons
}

func newLayer() *layer {
	isLess := func(a, b element) bool { return bytes.Compare(a.key, b.key) < 0 }
	return &layer{elements: btree.NewBTreeGOptions(isLess, btree.Options{Degree: elementTreeDegree, NoLocks: true})}
}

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
			copied, keySize := slices.Concat(writes.Key, writes.Value), len(writes.Key)
			l.elements.Set(element{copied[:keySize], entry{copied[keySize:], writes.Kind == writeset.PutElement}})
		}
	}
	return oldest
}

func (l *layer) reset() {
	l.keys.reset()
	l.elements.Clear()
	l.size = 0
}

// listElements yields the layer's elements in [lower, upper), deletions included.
func (l *layer) listElements(lower, upper []byte, reverse bool) iter.Seq[element] {
	isBelowUpper := func(item element) bool { return upper == nil || bytes.Compare(item.key, upper) < 0 }
	return func(yield func(element) bool) {
		if !reverse {
			l.elements.Ascend(element{key: lower}, func(item element) bool {
				return isBelowUpper(item) && yield(item)
			})
			return
		}
		visit := func(item element) bool {
			return !isBelowUpper(item) || bytes.Compare(item.key, lower) >= 0 && yield(item)
		}
		if upper == nil {
			l.elements.Reverse(visit)
		} else {
			l.elements.Descend(element{key: upper}, visit)
		}
	}
}
