package storage

import (
	"errors"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

// errScanComplete ends a series of visits early.
var errScanComplete = errors.New("scan is complete")

// ScanKeys implements Reader. A cursor is the first hash to visit.
func (v *view) ScanKeys(cursor uint64, count int, visit func(key, value []byte)) (next uint64, err error) {
	if next, err = v.findScanEnd(cursor, max(count, 1)); err != nil {
		return 0, err
	}
	next += -next % writeset.ScanCursorAlignment // It wraps to 0 at the end.
	var write writeset.Write
	var reader bucketReader
	return next, v.visitEntries(hashRange{cursor, next - 1}, nil, func(current entry) error {
		err := v.disk.recordFiles.resolveEntry(current, &write, &reader)
		if err == nil && write.Kind != writeset.Delete && !isExpired(&write, v.horizons.Sequence) {
			visit(write.Key, write.Value)
		}
		return err
	})
}

// findScanEnd returns the hash that follows count others from cursor on, or 0. The
// hashes of deleted and expired keys count too, which bounds the work of a ScanKeys.
func (v *view) findScanEnd(cursor uint64, count int) (end uint64, err error) {
	var hashes []uint64
	for _, next := range v.disk.listFamilies() {
		start := len(hashes)
		err := v.mergeFamily(next, hashRange{cursor, end - 1}, nil, func(current entry) error {
			if len(hashes) == start || hashes[len(hashes)-1] != current.hash {
				hashes = append(hashes, current.hash)
			}
			if len(hashes)-start > count {
				return errScanComplete
			}
			return nil
		})
		if err != nil && !errors.Is(err, errScanComplete) {
			return 0, err
		}
		slices.Sort(hashes)
		if hashes = slices.Compact(hashes); len(hashes) > count {
			end = hashes[count]
		}
	}
	return end, nil
}

// visitEntries visits the newest entry of each key with one of hashes, family by family.
// The deletion of a value may accompany a later record of the same key.
func (v *view) visitEntries(hashes hashRange, visitShadowed func(recordLocation, *writeset.Write), visit func(entry) error) error {
	for _, next := range v.disk.listFamilies() {
		err := v.mergeFamily(next, hashes, visitShadowed, func(current entry) error {
			if v.disk.getOwner(current) != next || current.isRemoved(v.horizons.Time) {
				return nil
			}
			return visit(current)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// mergeFamily merges the memtables with the runs of source in hash order, one path of its tree at a time.
func (v *view) mergeFamily(source family, hashes hashRange, visitShadowed func(recordLocation, *writeset.Write), visit func(entry) error) error {
	for runs, hashes := range v.disk.trees[source].iteratePaths(hashes) {
		sources := merger{records: v.disk.recordFiles, timeHorizon: v.horizons.Time, visitShadowed: visitShadowed}
		sources.addCursor(&memtableCursor{view: &v.active, hasher: v.hasher, remaining: hashes})
		sources.addCursor(&memtableCursor{view: &v.frozen, hasher: v.hasher, remaining: hashes})
		sources.addRuns(runs, hashes, v.hasher)
		if err := sources.visitEntries(visit); err != nil {
			return err
		}
	}
	return nil
}
