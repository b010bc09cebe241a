package storage

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/gtid"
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
}

// runWriter writes one run. It creates the file at the first entry.
type runWriter struct {
	run
	store       *fileStore
	pacer       *pacer
	output      *fileWriter
	bucket      []byte
	bucketIndex int
}

// writeRun writes the entries that produce passes to add, which must be in
// hash order. It returns nil if there are none. The caller releases the result.
func (s *fileStore) writeRun(plan runPlan, pacer *pacer, produce func(add func(entry) error) error) (*run, error) {
	writer := &runWriter{store: s, pacer: pacer}
	writer.runInfo = runInfo{
		hashPrefix:       plan.prefix,
		Sequence:         plan.sequence,
		FilterBlockCount: countFilterBlocks(plan.estimatedEntryCount),
		BucketCount: 1 + max(plan.estimatedEntryCount/bucketEntryCount,
			min(int(plan.estimatedSize/bucketSize), plan.estimatedEntryCount)),
	}
	writer.summary = newSummary(&writer.runInfo)
	err := produce(writer.addEntry)
	if writer.output != nil {
		if err == nil {
			err = writer.finish()
		}
		if err = errors.Join(err, writer.output.handle.Close()); err == nil {
			writer.file, err = s.openFile(writer.Number, runSuffix, writer.getFileSize())
		}
	}
	if writer.file == nil {
		writer.summary.release()
		return nil, err
	}
	written := writer.run // A copy does not keep the writer's buffers alive.
	return &written, nil
}

func (w *runWriter) addEntry(next entry) (err error) {
	if w.output == nil {
		if w.output, err = w.store.createFile(runSuffix, w.pacer); err != nil {
			return err
		}
		w.Number = w.output.number
		w.recordOffset()
	}
	if err := w.endBuckets(w.getBucketIndex(next.hash)); err != nil {
		return err
	}
	mask := newFilterMask(next.hash)
	w.summary.filter.add(w.getSuffix(next.hash), &mask)
	w.bucket = append(w.bucket, next.encoded...)
	w.EntryCount++
	return nil
}

func (w *runWriter) recordOffset() {
	binary.LittleEndian.PutUint64(w.summary.offsets[w.bucketIndex*offsetSize:], uint64(w.output.size))
}

// endBuckets writes the buckets before endIndex.
func (w *runWriter) endBuckets(endIndex int) error {
	for w.bucketIndex < endIndex {
		w.bucket = binary.LittleEndian.AppendUint32(w.bucket, w.computeBucketCRC(w.bucketIndex, w.bucket))
		if err := w.output.write(w.bucket); err != nil {
			return err
		}
		w.bucket = w.bucket[:0]
		w.bucketIndex++
		w.recordOffset()
	}
	return nil
}

func (w *runWriter) finish() error {
	if err := w.endBuckets(w.BucketCount); err != nil {
		return err
	}
	w.SummaryOffset, w.SummaryHash = w.output.size, xxh3.Hash(w.summary.encoded)
	if err := w.output.write(w.summary.encoded); err != nil {
		return err
	}
	return w.output.sync()
}
