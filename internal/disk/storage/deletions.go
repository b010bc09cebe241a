package storage

import (
	"errors"

	"example.com/cascade/internal/model/writeset"
)

// In a large tree, a digest takes months to sink to the pointer that it replaces.
// The record's space must not wait for that. So each flush estimates which files
// its deletions belong to, and packing looks up which records they are.

// getMaxSampleCount bounds the lookups of one flush. With fewer than there are
// files, most files would never learn of scattered deletions. The result is even.
func getMaxSampleCount(fileCount int) int { return max(256, 4*fileCount) }

// deletionSample keeps one in 1<<halvingCount of the deleted keys that it is given.
type deletionSample struct {
	keys                               []lookup
	maxCount, totalCount, halvingCount int
}

func (s *deletionSample) add(deleted lookup) {
	if s.totalCount++; s.totalCount%(1<<s.halvingCount) == 0 {
		s.keys = append(s.keys, deleted)
	}
	if len(s.keys) == s.maxCount {
		for index := range s.maxCount / 2 {
			s.keys[index] = s.keys[2*index+1]
		}
		s.keys, s.halvingCount = s.keys[:s.maxCount/2], s.halvingCount+1
	}
}

// locateRecords returns the records of the keys, with sizes that stand for all deletions.
func (s *deletionSample) locateRecords(disk *diskState, hasher keyHasher) (locations []recordLocation, err error) {
	var reader bucketReader
	for _, deleted := range s.keys {
		_, err := findEntry(disk.appendCandidates(nil, &deleted), deleted.hash, hasher, &reader, func(candidate entry) (bool, error) {
			if candidate.isPointer() {
				location := candidate.getLocation()
				locations = append(locations, recordLocation{location.address, location.size << s.halvingCount})
			}
			return candidate.isPointer(), nil
		})
		if err != nil && !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
	}
	return locations, nil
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
		candidates = disk.trees[file.getFamily()].appendCandidates(candidates[:0], hash, newKeyBounds(record.Key))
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
