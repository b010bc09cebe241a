package storage

import (
	"errors"
	"sync"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/model/writeset"
)

// maxCollisionCount bounds the records that a lookup reads. A command creates a
// key only after finding it absent, which fails once this many share its hash.
const maxCollisionCount = 64

// errNotResident ends a lookup that would have to read a file.
var errNotResident = errors.New("the key is not in memory")

// lookup is a key that the cache does not hold.
type lookup struct {
	key    []byte
	hash   uint64
	bounds keyBounds
}

type lookupBuffers struct {
	entries, record bucketReader
	value           [cacheSetSize]byte
}

var lookupBufferPool = sync.Pool{New: func() any { return new(lookupBuffers) }}

// Get implements Reader.
func (v *view) Get(key, buffer []byte) ([]byte, bool, error) {
	hash := v.hasher.hashKey(key)
	if value, found := v.cache.getSegment(hash).get(hash, key, v.sequence, buffer); found {
		return value, true, nil
	}
	target := v.startLookup(key, hash)
	return v.finishLookup(&target, buffer, true)
}

// getResident implements Engine.GetResident for at most prefetchBatchSize keys.
// Each loop starts the memory loads that the next one needs.
func (v *view) getResident(keys [][]byte, firstIndex int, buffer []byte, visit func(index int, value []byte, found bool)) {
	var (
		hashes   [prefetchBatchSize]uint64
		lookups  [prefetchBatchSize]lookup
		isCached [prefetchBatchSize]bool
	)
	for index, key := range keys {
		hashes[index] = v.hasher.hashKey(key)
	}
	for _, hash := range hashes[:len(keys)] {
		v.cache.getSegment(hash).prefetch(hash)
	}
	for index, key := range keys {
		var value []byte
		if value, isCached[index] = v.cache.getSegment(hashes[index]).get(hashes[index], key, v.sequence, buffer); isCached[index] {
			visit(firstIndex+index, value, true)
		} else {
			lookups[index] = v.startLookup(key, hashes[index])
		}
	}
	for index := range keys {
		if isCached[index] {
			continue
		}
		if value, found, err := v.finishLookup(&lookups[index], buffer, false); err == nil {
			visit(firstIndex+index, value, found)
		}
	}
}

// startLookup starts the memory loads that finishLookup would wait for.
func (v *view) startLookup(key []byte, hash uint64) lookup {
	started := lookup{key, hash, newKeyBounds(key)}
	v.active.prefetchSlot(hash)
	v.frozen.prefetchSlot(hash)
	for _, next := range v.disk.listFamilies() {
		v.disk.trees[next].prefetchFilters(hash, started.bounds)
	}
	return started
}

func (v *view) finishLookup(target *lookup, buffer []byte, mayReadFiles bool) ([]byte, bool, error) {
	var write writeset.Write
	isWritten, collisionCount := v.getFromMemtables(target.hash, target.key, &write)
	if isWritten {
		value, found := v.appendValue(target, &write, buffer)
		return value, found, nil
	}
	switch candidates := v.disk.appendCandidates(make([]*run, 0, 8), target); {
	case len(candidates) == 0:
		return buffer, false, checkCollisions(collisionCount)
	case mayReadFiles:
		return v.getFromRuns(candidates, target, buffer, collisionCount)
	default:
		return buffer, false, errNotResident
	}
}

// getFromMemtables is memtableView.get for both memtables.
func (v *view) getFromMemtables(hash uint64, key []byte, write *writeset.Write) (found bool, collisionCount int) {
	if found, collisionCount = v.active.get(hash, key, write); found {
		return true, 0
	}
	found, frozenCount := v.frozen.get(hash, key, write)
	return found, collisionCount + frozenCount
}

// appendCandidates appends the runs that may contain target: by family, and newest first.
func (d *diskState) appendCandidates(candidates []*run, target *lookup) []*run {
	for _, next := range d.listFamilies() {
		candidates = d.trees[next].appendCandidates(candidates, target.hash, target.bounds)
	}
	return candidates
}

func checkCollisions(collisionCount int) error {
	if collisionCount >= maxCollisionCount {
		return ErrHashCollisions
	}
	return nil
}

// appendValue interprets the newest write of target.
func (v *view) appendValue(target *lookup, write *writeset.Write, buffer []byte) (value []byte, found bool) {
	switch {
	case write.Kind == writeset.Put:
		v.cache.getSegment(target.hash).fill(target.hash, write.Key, write.Value, v.sequence)
	case write.Kind == writeset.Delete, getFamily(write.Kind) == timedFamily && target.bounds.LastTime < v.horizons.Time:
		return buffer, false
	case isExpired(write, v.horizons.Sequence):
		return append(buffer, writeset.ExpiredValue...), true
	}
	return bulk.Append(buffer, write.Value), true
}

func (v *view) getFromRuns(candidates []*run, target *lookup, buffer []byte, collisionCount int) ([]byte, bool, error) {
	buffers := lookupBufferPool.Get().(*lookupBuffers)
	defer lookupBufferPool.Put(buffers)
	var (
		write      writeset.Write
		owner      family
		isAbsentIn [familyCount]bool
	)
	isMatch := func(candidate entry) (bool, error) {
		if candidate.isRemoved(v.horizons.Time) {
			return false, nil
		}
		collisionCount++
		owner = v.disk.getOwner(candidate)
		err := v.disk.recordFiles.resolveEntry(candidate, &write, &buffers.record)
		return err == nil && haveSameKey(&write, &writeset.Write{Key: target.key}), err
	}
	for _, candidate := range candidates {
		if isAbsentIn[candidate.Family] {
			continue
		}
		hasEntry, err := candidate.findEntry(target.hash, v.hasher, &buffers.entries, isMatch)
		if err != nil {
			return buffer, false, err
		}
		if hasEntry && owner == candidate.Family {
			if value, found := v.appendValue(target, &write, buffer); found {
				return value, true, nil
			}
		}
		isAbsentIn[candidate.Family] = hasEntry
	}
	return buffer, false, checkCollisions(collisionCount)
}

// readAhead implements Engine.ReadAhead.
func (v *view) readAhead(key []byte) {
	var write writeset.Write
	hash := v.hasher.hashKey(key)
	if v.cache.getSegment(hash).contains(hash, key) {
		return
	}
	if isWritten, _ := v.getFromMemtables(hash, key, &write); isWritten {
		return
	}
	if candidates := v.disk.appendCandidates(make([]*run, 0, 8), &lookup{key, hash, newKeyBounds(key)}); len(candidates) > 0 {
		candidates[0].getBuckets().readAhead(candidates[0].getBucketIndex(hash), 1)
	}
}
