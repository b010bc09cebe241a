package storage

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

// view is the immutable state at one frame boundary, and a Reader of it. Apply
// publishes a new view after each frame.
type view struct {
	// version keeps the tables alive. Consecutive views share it until a table
	// is replaced.
	version    *stripedResource
	checkpoint gtid.Checkpoint
	sequence   gtid.Sequence
	horizons   writeset.Horizons
	hasher     keyHasher
	cache      *cache
	active     memtableView
	// frozen is being flushed, or is empty. It ends at frozenCheckpoint.
	frozen           memtableView
	frozenCheckpoint gtid.Checkpoint
	frozenHorizons   writeset.Horizons
	disk             *diskState
	gaps             chan<- elementGaps
}

// pinnedView is a view whose tables stay alive until release.
type pinnedView struct {
	*view
	*resource
}

func (v *view) listResources() []*resource {
	resources := []*resource{&v.active.table.resource, &v.disk.resource}
	for _, segment := range v.cache {
		resources = append(resources, &segment.resource)
	}
	if v.frozen.table != nil {
		resources = append(resources, &v.frozen.table.resource)
	}
	return resources
}

func (v *view) getMemorySize() int {
	return v.cache.getSize() + v.active.memorySize + v.frozen.memorySize
}

func (v *view) getElementReader() elementReader {
	return v.active.elements.placeOver(v.frozen.elements.placeOver(v.disk.elements))
}

// GetElement implements Reader.
func (v *view) GetElement(key, buffer []byte) ([]byte, bool, error) {
	return v.getElementReader().getElement(encodeElementKey(key), buffer)
}

// IterateElements implements Reader.
func (v *view) IterateElements(lower, upper []byte, reverse bool, visit func(key, value []byte) bool) error {
	bounds := elementRange{encodeElementKey(lower), allElements.end}
	if upper != nil {
		bounds.end = encodeElementKey(upper)
	}
	if bounds.start >= bounds.end {
		return nil
	}
	return v.scanElements(bounds, reverse, func(key, value []byte) bool { return visit(key[len(elementPrefix):], value) })
}
