package storage

import (
	"errors"
	"slices"
	"sync"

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
	hasher     keyHasher
	cache      *cache
	active     memtableView
	// frozen is being flushed, or is empty. It ends at frozenCheckpoint.
	frozen           memtableView
	frozenCheckpoint gtid.Checkpoint
	disk             *diskState
}

// pinnedView is a view whose tables stay alive until release.
type pinnedView struct {
	*view
	*resource
}

func (v *view) listResources() []*resource {
	resources := []*resource{&v.cache.resource, &v.active.table.resource, &v.disk.resource}
	if v.frozen.table != nil {
		resources = append(resources, &v.frozen.table.resource)
	}
	return resources
}

func (v *view) getMemorySize() int {
	return v.cache.getSize() + v.active.memorySize + v.frozen.memorySize
}

// prefetchKeys starts the memory loads that a Get of each key would wait for.
func (v *view) prefetchKeys(keys [][]byte) {
	var hashes [prefetchBatchSize]uint64
	for batch := range slices.Chunk(keys, prefetchBatchSize) {
		for index, key := range batch {
			hashes[index] = v.hasher.hashKey(key)
			v.cache.prefetch(hashes[index])
		}
		for index, key := range batch {
			if hash := hashes[index]; !v.cache.contains(hash, key) {
				v.active.prefetchSlot(hash)
				v.frozen.prefetchSlot(hash)
				v.disk.tree.prefetchFilters(hash)
			}
		}
	}
}

// Get implements Reader.
func (v *view) Get(key, buffer []byte) ([]byte, bool, error) {
	hash := v.hasher.hashKey(key)
	if value, found := v.cache.get(hash, key, v.sequence, buffer); found {
		return value, true, nil
	}
	v.active.prefetchSlot(hash)
	v.frozen.prefetchSlot(hash)
	v.disk.tree.prefetchFilters(hash)
	var write writeset.Write
	if v.active.get(hash, key, &write) || v.frozen.get(hash, key, &write) {
		return v.appendValue(hash, &write, buffer)
	}
	if candidates := v.disk.tree.appendCandidates(make([]*run, 0, 8), hash); len(candidates) > 0 {
		return v.getFromRuns(candidates, hash, key, buffer)
	}
	return buffer, false, nil
}

// appendValue completes a Get that has found the newest write of its key.
func (v *view) appendValue(hash uint64, write *writeset.Write, buffer []byte) ([]byte, bool, error) {
	if write.Kind == writeset.Put {
		v.cache.fill(hash, write.Key, write.Value, v.sequence)
	}
	return append(buffer, write.Value...), write.Kind != writeset.Delete, nil
}

type lookupBuffers struct {
	buckets bucketReader
	record  []byte
}

var lookupBufferPool = sync.Pool{New: func() any { return new(lookupBuffers) }}

func (v *view) getFromRuns(candidates []*run, hash uint64, key, buffer []byte) ([]byte, bool, error) {
	buffers := lookupBufferPool.Get().(*lookupBuffers)
	defer lookupBufferPool.Put(buffers)
	for _, candidate := range candidates {
		encoded, err := buffers.buckets.readBuckets(candidate, candidate.getBucketIndex(hash), 1)
		if err != nil {
			return buffer, false, err
		}
		for next := (entry{}); len(encoded) > 0 && next.hash <= hash; {
			if next, encoded = decodeEntry(encoded, v.hasher); next.hash != hash {
				continue
			}
			var write writeset.Write
			if err := v.disk.recordFiles.resolveEntry(next, &write, &buffers.record); err != nil {
				return buffer, false, err
			}
			if string(write.Key) == string(key) {
				return v.appendValue(hash, &write, buffer)
			}
		}
	}
	return buffer, false, nil
}

// errScanComplete ends the visits of a ScanKeys.
var errScanComplete = errors.New("scan is complete")

// ScanKeys implements Reader. A cursor is the first hash to visit. Deletions
// count towards count, which bounds the work of a call.
func (v *view) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	var write writeset.Write
	var buffer []byte
	count = max(count, 1)
	err = v.visitEntries(cursor, nil, func(current entry) error {
		if count <= 0 && current.hash != cursor {
			next = current.hash
			return errScanComplete
		}
		cursor = current.hash
		count--
		err := v.disk.recordFiles.resolveEntry(current, &write, &buffer)
		if err == nil && write.Kind != writeset.Delete {
			visit(write.Key, write.Value)
		}
		return err
	})
	if errors.Is(err, errScanComplete) {
		return next, nil
	}
	return 0, err
}

// visitEntries merges the whole key space from firstHash onwards, one path of
// the tree at a time.
func (v *view) visitEntries(firstHash uint64, visitShadowed func(recordLocation, *writeset.Write), visit func(entry) error) error {
	for {
		runs, hashes := v.disk.tree.findPath(firstHash)
		sources := merger{records: v.disk.recordFiles, visitShadowed: visitShadowed}
		sources.addCursor(&memtableCursor{view: &v.active, hasher: v.hasher, remaining: hashes})
		sources.addCursor(&memtableCursor{view: &v.frozen, hasher: v.hasher, remaining: hashes})
		sources.addRuns(runs, hashes, v.hasher)
		if err := sources.visitEntries(visit); err != nil || hashes.last == allHashes.last {
			return err
		}
		firstHash = hashes.last + 1
	}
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
	_, err := v.getElementReader().iterateElements(bounds, reverse, func(key, value []byte) bool {
		return visit(key[len(elementPrefix):], value)
	})
	return err
}
