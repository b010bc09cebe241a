package storage

import (
	"iter"
	"slices"

	"github.com/tidwall/btree"

	"example.com/cascade/internal/model/writeset"
)

const (
	btreeDegree = 16
	// elementOverheadSize estimates the memory that an overlay spends on a
	// write, beyond its bytes.
	elementOverheadSize = 128
)

// elementRange is the non-empty range of keys [start, end). Here and in
// Pebble, the key of an element begins with elementPrefix.
type elementRange struct{ start, end string }

func encodeElementKey(key []byte) string { return elementPrefix + string(key) }

// elementReader is a stack of overlays on Pebble.
type elementReader interface {
	getElement(key string, buffer []byte) (value []byte, found bool, err error)
	// iterateElements returns false if visit did.
	iterateElements(bounds elementRange, scan *elementScan, visit func(key, value []byte) bool) (bool, error)
}

// elementOverlay holds the writes to elements since the last flush. They
// cannot go to Pebble earlier: it might make them durable ahead of the keys.
// Its copy-on-write trees make a clone for each view cheap.
type elementOverlay struct {
	// points holds the writes that no later range deletion covers.
	points *btree.BTreeG[elementPoint]
	// deletedRanges are disjoint, and hide only the layers below.
	deletedRanges *btree.BTreeG[elementRange]
	// absentRanges are disjoint, and the layers below have no element in them.
	absentRanges *btree.BTreeG[elementRange]
	memorySize   int
}

type elementPoint struct {
	key string
	// value is nil for a deletion.
	value []byte
}

func newElementOverlay() *elementOverlay {
	options := btree.Options{Degree: btreeDegree, NoLocks: true}
	return &elementOverlay{
		points:        btree.NewBTreeGOptions(func(a, b elementPoint) bool { return a.key < b.key }, options),
		deletedRanges: btree.NewBTreeGOptions(func(a, b elementRange) bool { return a.end < b.end }, options),
		absentRanges:  btree.NewBTreeGOptions(func(a, b elementRange) bool { return a.start < b.start }, options),
	}
}

func (o *elementOverlay) clone() *elementOverlay {
	return &elementOverlay{o.points.Copy(), o.deletedRanges.Copy(), o.absentRanges.Copy(), o.memorySize}
}

// getElementSize counts the bytes twice, because the flush copies them into a batch.
func getElementSize(key string, value []byte) int {
	return elementOverheadSize + 2*(len(key)+len(value))
}

func (o *elementOverlay) applyWrite(write *writeset.Write) {
	var replaced elementPoint
	var hasReplaced bool
	key := encodeElementKey(write.Key)
	addedSize := getElementSize(key, write.Value)
	switch {
	case write.Kind == writeset.PutElement:
		replaced, hasReplaced = o.points.Set(elementPoint{key, append([]byte{}, write.Value...)})
	case write.Kind == writeset.DeleteElement && o.isAbsentBelow(key, key):
		replaced, hasReplaced = o.points.Delete(elementPoint{key: key})
		addedSize = 0
	case write.Kind == writeset.DeleteElement:
		replaced, hasReplaced = o.points.Set(elementPoint{key, nil})
	default:
		if end := encodeElementKey(write.Value); key < end {
			o.deleteRange(elementRange{key, end})
		}
	}
	if o.memorySize += addedSize; hasReplaced {
		o.memorySize -= getElementSize(key, replaced.value)
	}
}

func (o *elementOverlay) deleteRange(deleted elementRange) {
	o.points.DeleteRange(elementPoint{key: deleted.start}, elementPoint{key: deleted.end}, &btree.DeleteRangeOptions{NoReturn: true})
	for _, overlap := range o.findDeletedRanges(deleted) {
		o.deletedRanges.Delete(overlap)
		deleted = elementRange{min(deleted.start, overlap.start), max(deleted.end, overlap.end)}
	}
	o.deletedRanges.Set(deleted)
}

// findDeletedRanges returns the deleted ranges that overlap bounds, in order.
func (o *elementOverlay) findDeletedRanges(bounds elementRange) (overlaps []elementRange) {
	o.deletedRanges.Ascend(elementRange{end: bounds.start}, func(deleted elementRange) bool {
		if deleted.end > bounds.start && deleted.start < bounds.end {
			overlaps = append(overlaps, deleted)
		}
		return deleted.start < bounds.end
	})
	return overlaps
}

// findVisibleRanges returns the parts of bounds that no deleted range covers.
func (o *elementOverlay) findVisibleRanges(bounds elementRange, reverse bool) (visible []elementRange) {
	for _, deleted := range o.findDeletedRanges(bounds) {
		if bounds.start < deleted.start {
			visible = append(visible, elementRange{bounds.start, deleted.start})
		}
		bounds.start = deleted.end
	}
	if bounds.start < bounds.end {
		visible = append(visible, bounds)
	}
	if reverse {
		slices.Reverse(visible)
	}
	return visible
}

func (o *elementOverlay) iteratePoints(bounds elementRange, reverse bool) iter.Seq[elementPoint] {
	return func(yield func(elementPoint) bool) {
		if !reverse {
			o.points.Ascend(elementPoint{key: bounds.start}, func(point elementPoint) bool { return point.key < bounds.end && yield(point) })
			return
		}
		o.points.Descend(elementPoint{key: bounds.end}, func(point elementPoint) bool {
			return point.key == bounds.end || point.key >= bounds.start && yield(point)
		})
	}
}

// placeOver returns a reader of the overlay's writes applied to below.
func (o *elementOverlay) placeOver(below elementReader) elementReader {
	if o == nil {
		return below
	}
	return elementLayer{o, below}
}

type elementLayer struct {
	*elementOverlay
	below elementReader
}

func (l elementLayer) getElement(key string, buffer []byte) ([]byte, bool, error) {
	if point, found := l.points.Get(elementPoint{key: key}); found {
		return append(buffer, point.value...), point.value != nil, nil
	}
	if l.isAbsentBelow(key, key) || len(l.findDeletedRanges(elementRange{key, key + "\x00"})) > 0 {
		return buffer, false, nil
	}
	return l.below.getElement(key, buffer)
}

func (l elementLayer) iterateElements(bounds elementRange, scan *elementScan, visit func(key, value []byte) bool) (bool, error) {
	pullPoint, stop := iter.Pull(l.iteratePoints(bounds, scan.isReverse))
	defer stop()
	point, hasPoint := pullPoint()
	visitPoint := func() bool {
		current := point
		scan.stepCount++
		point, hasPoint = pullPoint()
		return current.value == nil || visit([]byte(current.key), current.value)
	}
	visitBelow := func(key, value []byte) bool {
		for hasPoint && point.key != string(key) && (point.key < string(key)) != scan.isReverse {
			if !visitPoint() {
				return false
			}
		}
		if hasPoint && point.key == string(key) {
			return visitPoint()
		}
		return visit(key, value)
	}
	for _, visible := range l.findVisibleRanges(bounds, scan.isReverse) {
		if l.isAbsentBelow(visible.start, visible.end) {
			continue
		}
		if isComplete, err := l.below.iterateElements(visible, scan, visitBelow); !isComplete || err != nil {
			return false, err
		}
	}
	for hasPoint {
		if !visitPoint() {
			return false, nil
		}
	}
	return true, nil
}
