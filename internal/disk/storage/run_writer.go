package storage

import (
	"errors"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

const (
	// bucketEntryCount makes the offsets cost one bit of memory per entry.
	bucketEntryCount = 64
	// bucketSize is the average at which buckets of larger entries are cut.
	bucketSize = 2 << 10
)

// runPlan describes a run before it is written. The estimates size its filter
// and buckets, and affect only speed.
type runPlan struct {
	prefix              hashPrefix
	sequence            gtid.Sequence
	estimatedEntryCount int
	estimatedSize       int64
	// isOldest is set if no older run covers the same hashes.
	isOldest bool
}

var errEmptyRun = errors.New("the run has no entries")

// writeRun writes the entries that produce passes to add, which must be in
// hash order. It returns nil if there are none. The caller releases the result.
func (s *fileStore) writeRun(plan runPlan, pacer *pacer, produce func(add func(entry) error) error) (*run, error) {
	info := runInfo{hashPrefix: plan.prefix, Sequence: plan.sequence}
	info.FilterBlockCount = countFilterBlocks(plan.estimatedEntryCount)
	info.BucketCount = 1 + max(plan.estimatedEntryCount/bucketEntryCount, min(int(plan.estimatedSize/bucketSize), plan.estimatedEntryCount))
	written, err := s.writeBuckets(runSuffix, &info.bucketLayout, pacer, func(writer *bucketWriter) error {
		err := produce(func(next entry) error {
			isDeletion := next.hasKind(writeset.Delete)
			if isDeletion && plan.isOldest {
				return nil
			}
			if err := writer.endBuckets(info.getBucketIndex(next.hash)); err != nil {
				return err
			}
			mask := newFilterMask(next.hash)
			writer.summary.filter.add(info.getSuffix(next.hash), &mask)
			writer.bucket = append(writer.bucket, next.encoded...)
			info.EntryCount++
			if !plan.isOldest && (isDeletion || next.hasKind(digestKind)) {
				info.DeletionCount++
			}
			return nil
		})
		if err == nil && info.EntryCount == 0 {
			return errEmptyRun
		}
		return err
	})
	if errors.Is(err, errEmptyRun) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return &run{info, written.file, written.summary}, nil
}
