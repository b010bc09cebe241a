package storage

import (
	"errors"

	"example.com/cascade/internal/model/writeset"
)

// In a large tree, a digest takes months to sink to the pointer that it replaces.
// The record's space must not wait for that. So each flush estimates which files
// its deletions belong to, and packing looks up which records they are.

// maxDeletionSampleCount bounds the lookups of one flush.
const maxDeletionSampleCount = 256

// sampleDeletions returns the locations of some of the records whose keys have
// hashes. Their sizes are scaled to stand for all of them.
func (e *Engine) sampleDeletions(hashes []uint64) (samples []recordLocation, err error) {
	disk := e.acquireDisk()
	defer disk.release()
	var reader bucketReader
	step := 1 + len(hashes)/maxDeletionSampleCount
	for index := 0; index < len(hashes); index += step {
		hash := hashes[index]
		_, err := findEntry(disk.tree.appendCandidates(nil, hash), hash, e.options.tuning.keyHasher, &reader, func(candidate entry) (bool, error) {
			if candidate.isPointer() {
				location := candidate.getLocation()
				samples = append(samples, recordLocation{location.address, location.size * step})
			}
			return true, nil
		})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	return samples, nil
}

func (r recordFiles) addDeletions(samples []recordLocation) {
	for _, sample := range samples {
		if file := r.findFile(sample.address); file != nil {
			file.DeletedSize += int64(sample.size)
		}
	}
}

// findDeletedRecords returns the addresses of the records of file that a digest hides.
func (e *Engine) findDeletedRecords(disk *diskState, file *recordFile) (deleted addressSet, err error) {
	if file.DeletedSize == 0 {
		return nil, nil
	}
	var (
		hasher     = e.options.tuning.keyHasher
		reader     bucketReader
		candidates []*run
	)
	err = e.scanPaced(file, func(address int64, record *writeset.Write) error {
		if record.Kind == digestKind {
			return nil
		}
		hash := hasher.hashKey(record.Key)
		candidates = disk.tree.appendCandidates(candidates[:0], hash)
		for len(candidates) > 0 && candidates[len(candidates)-1].DeletionCount == 0 {
			candidates = candidates[:len(candidates)-1]
		}
		_, err := findEntry(candidates, hash, hasher, &reader, func(candidate entry) (bool, error) {
			if candidate.isPointer() {
				return candidate.getLocation().address == address, nil
			}
			var newer writeset.Write
			if candidate.decodeWrite(&newer); !isExpired(&newer, 0) || !haveSameKey(&newer, record) {
				return false, nil
			}
			deleted = append(deleted, address)
			return true, nil
		})
		return err
	})
	return deleted, err
}
