package storage

import (
	"example.com/cascade/internal/model/gtid"
)

const (
	// bucketEntryCount makes the offsets cost one bit of memory per entry.
	bucketEntryCount = 64
	// bucketSize is the average at which buckets of larger entries are cut.
	bucketSize = 2 << 10
)

// runEstimate sizes the filter and the buckets of a run. It affects only speed.
type runEstimate struct {
	entryCount int
	size       int64
}

func (e *runEstimate) add(entryCount int, size int64) {
	e.entryCount, e.size = e.entryCount+entryCount, e.size+size
}

// runPlan describes a run before it is written.
type runPlan struct {
	nodeID
	sequence gtid.Sequence
	keys     keyBounds
	estimate runEstimate
	// isOldest is set if no older run covers the same hashes.
	isOldest bool
}

// runWriter writes the entries of a run in hash order. The first one creates its file.
type runWriter struct {
	runPlan
	store *fileStore
	pacer *pacer

	info    runInfo
	buckets *bucketWriter
}

func (w *runWriter) add(next entry) (err error) {
	if w.buckets == nil {
		entryCount := w.estimate.entryCount
		w.info = runInfo{nodeID: w.nodeID, Sequence: w.sequence}
		w.info.FilterBlockCount = countFilterBlocks(entryCount)
		w.info.BucketCount = 1 + max(entryCount/bucketEntryCount, min(int(w.estimate.size/bucketSize), entryCount))
		if w.buckets, err = w.store.createBuckets(runSuffix, &w.info.bucketLayout, w.pacer); err != nil {
			return err
		}
	}
	if err := w.buckets.endBuckets(w.info.getBucketIndex(next.hash)); err != nil {
		return err
	}
	mask := newFilterMask(next.hash)
	w.buckets.summary.filter.add(w.getSuffix(next.hash), &mask)
	w.buckets.bucket = append(w.buckets.bucket, next.encoded...)
	if w.info.EntryCount++; !w.isOldest && next.isDeletion() {
		w.info.DeletionCount++
	}
	return nil
}

// finish completes the run, or removes it if cause is not nil. It returns nil
// for a run without entries. The caller releases the result.
func (w *runWriter) finish(cause error) (*run, error) {
	if w.buckets == nil {
		return nil, cause
	}
	written, err := w.buckets.finish(cause)
	if err != nil {
		return nil, err
	}
	w.info.Keys = w.keys
	return &run{w.info, written.file, written.summary}, nil
}
