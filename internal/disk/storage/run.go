package storage

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/disk/storage/offheap"
	"example.com/cascade/internal/model/gtid"
)

const (
	offsetSize = 8
	// maxReadSize is the average size of a cursor's reads, once they have grown.
	maxReadSize = 128 << 10
)

// runInfo is a run's record in the catalog.
type runInfo struct {
	Number uint64 `json:"number"`
	hashPrefix
	// Sequence is the end of the newest flush that the run includes. It orders
	// the runs of one node.
	Sequence         gtid.Sequence `json:"sequence"`
	EntryCount       int           `json:"entry_count"`
	BucketCount      int           `json:"bucket_count"`
	FilterBlockCount int           `json:"filter_block_count"`
	SummaryOffset    int64         `json:"summary_offset"`
	SummaryHash      uint64        `json:"summary_hash,string"`
}

func (r *runInfo) getFilterSize() int { return r.FilterBlockCount * filterBlockSize }

func (r *runInfo) getSummarySize() int { return r.getFilterSize() + (r.BucketCount+1)*offsetSize }

func (r *runInfo) getFileSize() int64 { return r.SummaryOffset + int64(r.getSummarySize()) }

func (r *runInfo) getBucketIndex(hash uint64) int { return scaleHash(r.getSuffix(hash), r.BucketCount) }

func (r *runInfo) computeBucketCRC(index int, entries []byte) uint32 {
	return computeCRC(r.Number<<20+uint64(index), entries)
}

// run is an immutable file of entries in hash order, all with one hash prefix:
//
//	header
//	buckets    each: entries, CRC-32C
//	summary    the filter; then the offset of each bucket and of the summary
//
// Buckets divide the hash range evenly, so a lookup computes the bucket and
// searches no index. It takes one read, or two if the summary is not in memory.
type run struct {
	runInfo
	file *dataFile
	// summary is nil if it does not fit the memory budget.
	summary *summary
}

type summary struct {
	resource
	encoded []byte
	filter  filter
	offsets []byte
}

func newSummary(info *runInfo) *summary {
	encoded := offheap.Allocate(info.getSummarySize())
	s := &summary{encoded: encoded, filter: encoded[:info.getFilterSize()], offsets: encoded[info.getFilterSize():]}
	s.initialize(func() { offheap.Free(encoded) })
	return s
}

func (r *run) loadSummary() (*summary, error) {
	loaded := newSummary(&r.runInfo)
	err := r.file.readAt(loaded.encoded, r.SummaryOffset)
	if err == nil && xxh3.Hash(loaded.encoded) != r.SummaryHash {
		err = r.file.reportCorruption("checksum mismatch in the summary at offset=%d", r.SummaryOffset)
	}
	if err != nil {
		loaded.release()
		return nil, err
	}
	return loaded, nil
}

func (r *run) appendResources(resources []*resource) []*resource {
	if r.summary != nil {
		resources = append(resources, &r.summary.resource)
	}
	return append(resources, &r.file.resource)
}

func (r *run) release() {
	for _, member := range r.appendResources(nil) {
		member.release()
	}
}

// bucketReader reads buckets into buffers that it reuses.
type bucketReader struct{ offsets, data []byte }

// readBuckets returns the verified entries of count buckets from firstIndex.
// The result is valid until the next call.
func (b *bucketReader) readBuckets(r *run, firstIndex, count int) ([]byte, error) {
	offsets, err := b.readOffsets(r, firstIndex, count+1)
	if err != nil {
		return nil, err
	}
	getOffset := func(index int) uint64 { return binary.LittleEndian.Uint64(offsets[index*offsetSize:]) }
	for index := range count {
		if start, end := getOffset(index), getOffset(index+1); start >= end || end-start < checksumSize || end > uint64(r.SummaryOffset) {
			return nil, r.file.reportCorruption("bucket=%d has invalid bounds start=%d end=%d", firstIndex+index, start, end)
		}
	}
	base := getOffset(0)
	b.data = resizeBuffer(b.data, int(getOffset(count)-base))
	if err := r.file.readAt(b.data, int64(base)); err != nil {
		return nil, err
	}
	size := 0
	for index := range count {
		start, end := getOffset(index)-base, getOffset(index+1)-base-checksumSize
		if r.computeBucketCRC(firstIndex+index, b.data[start:end]) != binary.LittleEndian.Uint32(b.data[end:]) {
			return nil, r.file.reportCorruption("checksum mismatch in bucket=%d at offset=%d", firstIndex+index, base+start)
		}
		size += copy(b.data[size:], b.data[start:end])
	}
	return b.data[:size], nil
}

// readOffsets needs no checksum of its own: a wrong offset fails the bucket's.
func (b *bucketReader) readOffsets(r *run, firstIndex, count int) ([]byte, error) {
	if r.summary != nil {
		return r.summary.offsets[firstIndex*offsetSize:], nil
	}
	b.offsets = resizeBuffer(b.offsets, count*offsetSize)
	return b.offsets, r.file.readAt(b.offsets, r.SummaryOffset+int64(r.getFilterSize()+firstIndex*offsetSize))
}

// runCursor is a cursor over the entries of a run within a hash range. Its
// reads start small, for short scans, and double.
type runCursor struct {
	run             *run
	hashes          hashRange
	hasher          keyHasher
	reader          bucketReader
	nextIndex       int
	readBucketCount int
}

func newRunCursor(source *run, hashes hashRange, hasher keyHasher) *runCursor {
	return &runCursor{run: source, hashes: hashes, hasher: hasher, nextIndex: source.getBucketIndex(hashes.first), readBucketCount: 1}
}

func (c *runCursor) appendBatch(entries []entry) ([]entry, error) {
	for endIndex := c.run.getBucketIndex(c.hashes.last) + 1; len(entries) == 0 && c.nextIndex < endIndex; {
		count := min(c.readBucketCount, endIndex-c.nextIndex)
		encoded, err := c.reader.readBuckets(c.run, c.nextIndex, count)
		if err != nil {
			return nil, err
		}
		c.nextIndex += count
		c.readBucketCount = min(2*count, 1+int(maxReadSize*int64(c.run.BucketCount)/c.run.SummaryOffset))
		for len(encoded) > 0 {
			var next entry
			if next, encoded = decodeEntry(encoded, c.hasher); c.hashes.contains(next.hash) {
				entries = append(entries, next)
			}
		}
	}
	return entries, nil
}
