package executor

import (
	"bytes"
	"iter"
	"unsafe"

	"github.com/google/btree"

	"example.com/cascade/internal/gtid"
	"example.com/cascade/internal/writeset"
)

const (
	// entryOverhead approximates the index memory of one write, in bytes.
	entryOverhead = 64
	// A layer that outgrew maxRetainedLayerSize is freed instead of reused.
	maxRetainedLayerSize = 8 << 20
	elementTreeDegree    = 16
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

// layer indexes the writes of consecutive transactions.
type layer struct {
	keys     map[string]entry
	elements *btree.BTreeG[element]
	// arena holds the newest encoded writes. The indexes point into it and into
	// the smaller arenas that it replaced, none of which change before reset.
	arena []byte
	size  int
	// last is the sequence of the newest transaction in the layer.
	last gtid.Sequence
}

func newLayer() *layer {
	return &layer{
		keys:     make(map[string]entry),
		elements: btree.NewG(elementTreeDegree, func(a, b element) bool { return bytes.Compare(a.key, b.key) < 0 }),
	}
}

// add copies and indexes encoded writes. It skips range deletions: commands use
// them only on the elements of a deleted collection, which nothing reads again.
func (l *layer) add(encoded []byte) {
	if cap(l.arena)-len(l.arena) < len(encoded) {
		l.arena = make([]byte, 0, max(len(encoded), min(2*cap(l.arena), maxRetainedLayerSize)))
	}
	start := len(l.arena)
	l.arena = append(l.arena, encoded...)
	l.size += len(encoded)
	for writes := writeset.NewIterator(l.arena[start:]); writes.Next(); {
		l.size += entryOverhead
		switch writes.Kind {
		case writeset.Put, writeset.PutRecord, writeset.Delete:
			key := unsafe.String(unsafe.SliceData(writes.Key), len(writes.Key))
			l.keys[key] = entry{writes.Value, writes.Kind != writeset.Delete}
		case writeset.PutElement, writeset.DeleteElement:
			l.elements.ReplaceOrInsert(element{writes.Key, entry{writes.Value, writes.Kind == writeset.PutElement}})
		}
	}
}

// reset empties the layer and keeps its memory if size is at most maxRetainedSize.
func (l *layer) reset(maxRetainedSize int) {
	if l.size > maxRetainedSize {
		*l = *newLayer()
		return
	}
	clear(l.keys)
	l.elements.Clear(true)
	l.arena, l.size = l.arena[:0], 0
}

// listElements yields the layer's elements in [lower, upper), deletions included.
func (l *layer) listElements(lower, upper []byte, reverse bool) iter.Seq[element] {
	isBelowUpper := func(item element) bool { return upper == nil || bytes.Compare(item.key, upper) < 0 }
	return func(yield func(element) bool) {
		if !reverse {
			l.elements.AscendGreaterOrEqual(element{key: lower}, func(item element) bool {
				return isBelowUpper(item) && yield(item)
			})
			return
		}
		visit := func(item element) bool {
			return !isBelowUpper(item) || bytes.Compare(item.key, lower) >= 0 && yield(item)
		}
		if upper == nil {
			l.elements.Descend(visit)
		} else {
			l.elements.DescendLessOrEqual(element{key: upper}, visit)
		}
	}
}
