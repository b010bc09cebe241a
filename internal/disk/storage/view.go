package storage

import (
	"cmp"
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
	// horizon is the sequence up to which records have expired.
	horizon gtid.Sequence
	hasher  keyHasher
	cache   *cache
	active  memtableView
	// frozen is being flushed, or is empty. It ends at frozenCheckpoint.
	frozen           memtableView
	frozenCheckpoint gtid.Checkpoint
	frozenHorizon    gtid.Sequence
	disk             *diskState
	gaps             chan<- elementGaps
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
func (v *view) Get(key, buffer []byte) ([]byte, bool, error) { return v.findValue(key, buffer, true) }

// errNotResident ends a lookup that would have to read a file.
var errNotResident = errors.New("the key is not in memory")

func (v *view) findValue(key, buffer []byte, mayReadFiles bool) ([]byte, bool, error) {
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
	collisionCount := v.active.countCollisions(hash) + v.frozen.countCollisions(hash)
	if candidates := v.disk.tree.appendCandidates(make([]*run, 0, 8), hash); len(candidates) > 0 {
		if !mayReadFiles {
			return buffer, false, errNotResident
		}
		return v.getFromRuns(candidates, hash, key, buffer, collisionCount)
	}
	return buffer, false, checkCollisions(collisionCount)
}

// maxCollisionCount bounds the records that a lookup reads. A command creates a
// key only after finding it absent, which fails once this many share its hash.
const maxCollisionCount = 64

func checkCollisions(collisionCount int) error {
	if collisionCount >= maxCollisionCount {
		return ErrHashCollisions
	}
	return nil
}

// appendValue completes a Get that has found the newest write of its key.
func (v *view) appendValue(hash uint64, write *writeset.Write, buffer []byte) ([]byte, bool, error) {
	if write.Kind == writeset.Put {
		v.cache.fill(hash, write.Key, write.Value, v.sequence)
	} else if isExpired(write, v.horizon) {
		return append(buffer, writeset.ExpiredValue...), true, nil
	}
	return append(buffer, write.Value...), write.Kind != writeset.Delete, nil
}

type lookupBuffers struct {
	entries, record bucketReader
	value           [cacheSetSize]byte
}

var lookupBufferPool = sync.Pool{New: func() any { return new(lookupBuffers) }}

func (v *view) getFromRuns(candidates []*run, hash uint64, key, buffer []byte, collisionCount int) ([]byte, bool, error) {
	buffers := lookupBufferPool.Get().(*lookupBuffers)
	defer lookupBufferPool.Put(buffers)
	var write writeset.Write
	found, err := findEntry(candidates, hash, v.hasher, &buffers.entries, func(candidate entry) (bool, error) {
		collisionCount++
		err := v.disk.recordFiles.resolveEntry(candidate, &write, &buffers.record)
		return err == nil && haveSameKey(&write, &writeset.Write{Key: key}), err
	})
	if !found {
		return buffer, false, cmp.Or(err, checkCollisions(collisionCount))
	}
	return v.appendValue(hash, &write, buffer)
}

// errScanComplete ends the visits of a ScanKeys.
var errScanComplete = errors.New("scan is complete")

// ScanKeys implements Reader. A cursor is the first hash to visit. Deletions
// and expired keys count towards count, which bounds the work of a call.
func (v *view) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	var write writeset.Write
	var reader bucketReader
	count = max(count, 1)
	err = v.visitEntries(hashRange{cursor, allHashes.last}, nil, func(current entry) error {
		if count <= 0 && current.hash != cursor {
			next = current.hash
			return errScanComplete
		}
		cursor = current.hash
		count--
		err := v.disk.recordFiles.resolveEntry(current, &write, &reader)
		if err == nil && write.Kind != writeset.Delete && !isExpired(&write, v.horizon) {
			visit(write.Key, write.Value)
		}
		return err
	})
	if errors.Is(err, errScanComplete) {
		return next, nil
	}
	return 0, err
}

// visitEntries merges the keys with hashes, one path of the tree at a time.
func (v *view) visitEntries(hashes hashRange, visitShadowed func(recordLocation, *writeset.Write), visit func(entry) error) error {
	for runs, hashes := range v.disk.tree.iteratePaths(hashes) {
		sources := merger{records: v.disk.recordFiles, visitShadowed: visitShadowed}
		sources.addCursor(&memtableCursor{view: &v.active, hasher: v.hasher, remaining: hashes})
		sources.addCursor(&memtableCursor{view: &v.frozen, hasher: v.hasher, remaining: hashes})
		sources.addRuns(runs, hashes, v.hasher)
		if err := sources.visitEntries(visit); err != nil {
			return err
		}
	}
	return nil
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
