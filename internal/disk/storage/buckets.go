package storage

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/disk/storage/offheap"
)

const (
	offsetSize = 8
	// maxReadSize is the average size of sequential reads.
	maxReadSize = 128 << 10
)

// bucketLayout describes an immutable file that is read one bucket at a time:
//
//	header
//	buckets    each: entries, CRC-32C
//	summary    the filter, if any; then the offset of each bucket and of the summary
//	parity     see parity.go
//
// A lookup computes its bucket and searches no index. It takes one read, or two
// if the summary is not in memory.
type bucketLayout struct {
	Number           uint64 `json:"number"`
	BucketCount      int    `json:"bucket_count"`
	FilterBlockCount int    `json:"filter_block_count"`
	SummaryOffset    int64  `json:"summary_offset"`
	SummaryHash      uint64 `json:"summary_hash,string"`
	// ParitySize is 0 in the files of earlier releases.
	ParitySize int    `json:"parity_size,omitempty"`
	ParityHash uint64 `json:"parity_hash,string,omitempty"`
}

func (l *bucketLayout) getFilterSize() int { return l.FilterBlockCount * filterBlockSize }

func (l *bucketLayout) getSummarySize() int { return l.getFilterSize() + (l.BucketCount+1)*offsetSize }

func (l *bucketLayout) getOffsetsOffset() int64 { return l.SummaryOffset + int64(l.getFilterSize()) }

func (l *bucketLayout) getParityOffset() int64 { return l.SummaryOffset + int64(l.getSummarySize()) }

func (l *bucketLayout) getFileSize() int64 { return l.getParityOffset() + int64(l.ParitySize) }

func (l *bucketLayout) hasParity() bool { return l.ParitySize > 0 }

// getMaxReadCount returns the number of buckets in a sequential read.
func (l *bucketLayout) getMaxReadCount() int {
	return 1 + int(maxReadSize*int64(l.BucketCount)/l.SummaryOffset)
}

func (l *bucketLayout) computeBucketCRC(index int, entries []byte) uint32 {
	return computeCRC(l.Number<<20+uint64(index), entries)
}

// isBucketIntact checks a bucket's entries against the CRC that follows them.
func (l *bucketLayout) isBucketIntact(index int, bucket []byte) bool {
	size := len(bucket) - checksumSize
	return l.computeBucketCRC(index, bucket[:size]) == binary.LittleEndian.Uint32(bucket[size:])
}

// bucketOffsets holds the file offsets of consecutive buckets.
type bucketOffsets []byte

func (o bucketOffsets) get(index int) int64 {
	return int64(binary.LittleEndian.Uint64(o[index*offsetSize:]))
}

type summary struct {
	resource
	encoded []byte
	filter  filter
	offsets bucketOffsets
}

func newSummary(layout *bucketLayout) *summary {
	encoded := offheap.Allocate(layout.getSummarySize())
	s := &summary{encoded: encoded, filter: encoded[:layout.getFilterSize()], offsets: encoded[layout.getFilterSize():]}
	s.initialize(func() { offheap.Free(encoded) })
	return s
}

// bucketFile is a run or a packed record file that is open for reading.
type bucketFile struct {
	*bucketLayout
	file *dataFile
	// summary is nil if it is not in memory.
	summary *summary
}

func (f bucketFile) loadSummary() (*summary, error) {
	loaded := newSummary(f.bucketLayout)
	err := f.file.readAt(loaded.encoded, f.SummaryOffset)
	if err == nil && xxh3.Hash(loaded.encoded) != f.SummaryHash {
		err = f.file.reportCorruption("checksum mismatch in the summary at offset=%d", f.SummaryOffset)
	}
	if err != nil {
		loaded.release()
		return nil, err
	}
	return loaded, nil
}

// readAhead asks the kernel for count buckets from firstIndex, or for their offsets if those are not in memory.
func (f bucketFile) readAhead(firstIndex, count int) {
	start := f.getOffsetsOffset() + int64(firstIndex*offsetSize)
	end := start + int64((count+1)*offsetSize)
	if f.summary != nil {
		start, end = f.summary.offsets.get(firstIndex), f.summary.offsets.get(firstIndex+count)
	}
	f.file.readAhead(start, end-start)
}

// scanBuckets reads and verifies the whole file, and visits its entries in batches.
func (f bucketFile) scanBuckets(visit func(index int, entries []byte) error) (err error) {
	if f.summary, err = f.loadSummary(); err != nil {
		return err
	}
	defer f.summary.release()
	if err = f.visitAllBuckets(visit); err != nil {
		return err
	}
	return f.verifyParity()
}

func (f bucketFile) visitAllBuckets(visit func(index int, entries []byte) error) (err error) {
	var reader bucketReader
	for index := 0; index < f.BucketCount && err == nil; index += f.getMaxReadCount() {
		err = reader.visitBuckets(f, index, min(f.getMaxReadCount(), f.BucketCount-index), visit)
	}
	return err
}

// bucketReader reads buckets into buffers that it reuses.
type bucketReader struct{ offsets, data []byte }

// readBuckets returns the verified entries of count buckets from firstIndex.
// The result is valid until the next call.
func (b *bucketReader) readBuckets(source bucketFile, firstIndex, count int) ([]byte, error) {
	size := 0
	err := b.visitBuckets(source, firstIndex, count, func(_ int, entries []byte) error {
		size += copy(b.data[size:], entries)
		return nil
	})
	return b.data[:size], err
}

func (b *bucketReader) visitBuckets(source bucketFile, firstIndex, count int, visit func(index int, entries []byte) error) error {
	offsets, err := b.readOffsets(source, firstIndex, count+1)
	if err != nil {
		return err
	}
	for index := range count {
		if start, end := offsets.get(index), offsets.get(index+1); start < 0 || end < start || end-start < checksumSize || end > source.SummaryOffset {
			return source.file.reportCorruption("bucket=%d has invalid bounds start=%d end=%d", firstIndex+index, start, end)
		}
	}
	base := offsets.get(0)
	b.data = resizeBuffer(b.data, int(offsets.get(count)-base))
	read := source.file.readTimed
	if count > 1 {
		read = source.file.readAt // No payment waits for a scan.
		if count == source.getMaxReadCount() {
			source.file.readAhead(offsets.get(count), 2*maxReadSize)
		}
	}
	if err := read(b.data, base); err != nil {
		return err
	}
	for index := range count {
		bucket := b.data[offsets.get(index)-base : offsets.get(index+1)-base]
		if !source.isBucketIntact(firstIndex+index, bucket) {
			return source.file.reportCorruption("checksum mismatch in bucket=%d at offset=%d", firstIndex+index, offsets.get(index))
		}
		if err := visit(firstIndex+index, bucket[:len(bucket)-checksumSize]); err != nil {
			return err
		}
	}
	return nil
}

// readOffsets needs no checksum of its own: a wrong offset fails the bucket's.
func (b *bucketReader) readOffsets(source bucketFile, firstIndex, count int) (bucketOffsets, error) {
	if source.summary != nil {
		return source.summary.offsets[firstIndex*offsetSize:], nil
	}
	b.offsets = resizeBuffer(b.offsets, count*offsetSize)
	return b.offsets, source.file.readAt(b.offsets, source.getOffsetsOffset()+int64(firstIndex*offsetSize))
}

// bucketWriter writes the buckets of one file in order.
type bucketWriter struct {
	*bucketLayout
	summary *summary
	suffix  string
	output  *fileWriter
	sum     stripeSum
	// bucket holds the entries of the bucket at bucketIndex.
	bucket      []byte
	bucketIndex int
}

// createBuckets creates a file for layout, of which the counts must be set. The caller calls finish.
func (s *fileStore) createBuckets(suffix string, layout *bucketLayout, pacer *pacer) (*bucketWriter, error) {
	output, err := s.createFile(suffix, pacer)
	if err != nil {
		return nil, err
	}
	layout.Number = output.number
	w := &bucketWriter{bucketLayout: layout, suffix: suffix, summary: newSummary(layout), output: output, sum: make(stripeSum, maxParitySize)}
	w.sum.add([]byte(fileHeader), 0)
	w.recordOffset()
	return w, nil
}

// finish completes the file and its layout, or removes the file if cause is not nil.
// The caller releases the result's file and summary.
func (w *bucketWriter) finish(cause error) (bucketFile, error) {
	if cause == nil {
		cause = w.writeEnd()
	}
	store, written := w.output.store, bucketFile{bucketLayout: w.bucketLayout, summary: w.summary}
	err := errors.Join(cause, w.output.handle.Close())
	if err == nil {
		written.file, err = store.openFile(w.Number, w.suffix, w.getFileSize())
	}
	if err != nil {
		w.summary.release()
		return bucketFile{}, errors.Join(err, store.fs.Remove(store.getPath(formatFileName(w.Number, w.suffix))))
	}
	return written, nil
}

func (w *bucketWriter) write(data []byte) error {
	w.sum.add(data, w.output.size)
	return w.output.write(data)
}

func (w *bucketWriter) recordOffset() {
	binary.LittleEndian.PutUint64(w.summary.offsets[w.bucketIndex*offsetSize:], uint64(w.output.size))
}

// endBuckets writes the buckets before endIndex.
func (w *bucketWriter) endBuckets(endIndex int) error {
	for w.bucketIndex < endIndex {
		w.bucket = binary.LittleEndian.AppendUint32(w.bucket, w.computeBucketCRC(w.bucketIndex, w.bucket))
		if err := w.write(w.bucket); err != nil {
			return err
		}
		w.bucket = w.bucket[:0]
		w.bucketIndex++
		w.recordOffset()
	}
	return nil
}

func (w *bucketWriter) writeEnd() error {
	if err := w.endBuckets(w.BucketCount); err != nil {
		return err
	}
	w.SummaryOffset, w.SummaryHash = w.output.size, xxh3.Hash(w.summary.encoded)
	if err := w.write(w.summary.encoded); err != nil {
		return err
	}
	parity := w.sum.computeParity(w.output.size)
	w.ParitySize, w.ParityHash = len(parity), xxh3.Hash(parity)
	if err := w.output.write(parity); err != nil {
		return err
	}
	return w.output.sync()
}
