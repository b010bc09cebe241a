package executor

import (
	"bytes"
	"iter"
	"math"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// retirementMargin is how many more bytes are written before a layer that
// storage has applied is dropped. Meanwhile the prefetches that began earlier
// reach the executor, and are still valid.
const retirementMargin = 256 << 10

// overlay holds every write after the floor sequence, which storage has
// applied. Storage plus the overlay is therefore the primary's newest state,
// however far storage has advanced beyond the floor (C4).
//
// Writes are dropped a whole layer at a time, which needs no bookkeeping per key.
type overlay struct {
	active, retiring *layer
	floor            gtid.Sequence
	// retireAtSize is the size of active at which retiring is dropped, or 0
	// while retiring is still needed.
	retireAtSize int
	timedRecords recordSpans
}

// newOverlay takes the horizons of storage at floor or later.
func newOverlay(floor gtid.Sequence, horizons writeset.Horizons) *overlay {
	o := &overlay{active: newLayer(), retiring: newLayer(), floor: floor}
	o.active.last, o.retiring.last, o.active.horizons = floor, floor, horizons
	o.timedRecords = append(make(recordSpans, 0, maxSpanCount), recordSpan{last: floor}) // The earlier key times are unknown.
	return o
}

func (o *overlay) getSize() int { return o.active.size + o.retiring.size }

// add records the encoded writes of the transaction with the given sequence.
func (o *overlay) add(sequence gtid.Sequence, encoded []byte) {
	if oldest := o.active.add(encoded); oldest != math.MaxInt64 {
		o.timedRecords.add(recordSpan{sequence, oldest})
	}
	o.active.last = sequence
}

// trim drops the retiring layer retirementMargin bytes after applied passed it.
func (o *overlay) trim(applied gtid.Sequence) {
	switch {
	case applied < o.retiring.last:
	case o.retireAtSize == 0:
		o.retireAtSize = o.active.size + retirementMargin
	case o.active.size >= o.retireAtSize:
		o.rotate()
	}
}

// shrink drops applied layers until the size is below limit, and reports whether it is.
func (o *overlay) shrink(applied gtid.Sequence, limit int) bool {
	for o.getSize() >= limit && applied >= o.retiring.last {
		o.rotate()
	}
	return o.getSize() < limit
}

// raiseFloor drops applied layers until the floor is at least sequence, which must
// not be above the last one assigned, and reports whether it is.
func (o *overlay) raiseFloor(sequence, applied gtid.Sequence) bool {
	o.active.last = max(o.active.last, sequence)
	for o.floor < sequence && applied >= o.retiring.last {
		o.rotate()
	}
	return o.floor >= sequence
}

func (o *overlay) rotate() {
	o.floor, o.retireAtSize = o.retiring.last, 0
	o.retiring.reset()
	o.retiring.last, o.retiring.horizons = o.active.last, o.active.horizons
	o.active, o.retiring = o.retiring, o.active
}

// layeredReader is a storage.Reader of layers, newest first, on top of base.
// Get and GetElement may return a layer's memory in place of appending to buffer.
type layeredReader struct {
	layers []*layer
	base   storage.Reader
}

func (r *layeredReader) findKey(key []byte) (entry, bool) {
	hash := hashKey(key)
	for _, layer := range r.layers {
		if written, ok := layer.keys.get(hash, key); ok {
			return written, true
		}
	}
	return entry{}, false
}

func (r *layeredReader) Get(key, buffer []byte) ([]byte, bool, error) {
	if written, ok := r.findKey(key); ok {
		return written.value, written.exists, nil
	}
	return r.base.Get(key, buffer)
}

func (r *layeredReader) GetElement(key, buffer []byte) ([]byte, bool, error) {
	hash := hashKey(key)
	for _, layer := range r.layers {
		if written, ok := layer.elements.get(hash, key); ok {
			return written.value, written.exists, nil
		}
	}
	return r.base.GetElement(key, buffer)
}

// IterateElements merges the newest layer into the iteration of all below it.
func (r *layeredReader) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	if len(r.layers) == 0 {
		return r.base.IterateElements(lower, upper, reverse, visit)
	}
	below := layeredReader{r.layers[1:], r.base}
	elements := r.layers[0].elements.listElements(lower, upper, reverse)
	if elements == nil {
		return below.IterateElements(lower, upper, reverse, visit)
	}
	direction := 1
	if reverse {
		direction = -1
	}
	pull, stop := iter.Pull(elements)
	defer stop()
	next, hasNext := pull()
	proceed := true
	visitNext := func() {
		proceed = !next.exists || visit(next.key, next.value)
		next, hasNext = pull()
	}
	err := below.IterateElements(lower, upper, reverse, func(key, value []byte) bool {
		for proceed && hasNext && direction*bytes.Compare(next.key, key) < 0 {
			visitNext()
		}
		switch {
		case !proceed:
		case hasNext && bytes.Equal(next.key, key):
			visitNext()
		default:
			proceed = visit(key, value)
		}
		return proceed
	})
	for err == nil && proceed && hasNext {
		visitNext()
	}
	return err
}

// ScanKeys visits all keys of the layers in the first call of a scan, because
// the cursor order is private to storage. A later call may repeat them, which
// SCAN permits.
func (r *layeredReader) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (uint64, error) {
	if cursor == 0 {
		for index, layer := range r.layers {
			above := layeredReader{layers: r.layers[:index]}
			for key, written := range layer.keys.listEntries() {
				if _, isHidden := above.findKey(key); written.exists && !isHidden {
					visit(key, written.value)
				}
			}
		}
	}
	return r.base.ScanKeys(cursor, count, func(key, value []byte) {
		if written, ok := r.findKey(key); !ok {
			visit(key, value)
		} else if written.exists && cursor != 0 {
			visit(key, written.value)
		}
	})
}
