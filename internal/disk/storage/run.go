package storage

import (
	"example.com/cascade/internal/model/gtid"
)

// runInfo is a run's record in the catalog.
type runInfo struct {
	bucketLayout
	nodeID
	// Sequence is the end of the newest flush that the run includes. It orders
	// the runs of one node.
	Sequence   gtid.Sequence `json:"sequence"`
	EntryCount int           `json:"entry_count"`
	// DeletionCount is the number of deletions and digests that may still hide older entries.
	DeletionCount int       `json:"deletion_count,omitempty"`
	Keys          keyBounds `json:"keys"`
}

func (r *runInfo) getBucketIndex(hash uint64) int { return scaleHash(r.getSuffix(hash), r.BucketCount) }

// run is an immutable file of entries in hash order, all with one hash prefix.
// Its buckets divide the hash range evenly.
type run struct {
	runInfo
	file *dataFile
	// summary is nil if it does not fit the memory budget.
	summary *summary
}

func (r *run) getNumber() uint64 { return r.Number }

func (r *run) getBuckets() bucketFile { return bucketFile{&r.bucketLayout, r.file, r.summary} }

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

// findEntry passes the entries with hash to isMatch until it accepts one.
func (r *run) findEntry(hash uint64, hasher keyHasher, reader *bucketReader, isMatch func(entry) (bool, error)) (found bool, err error) {
	encoded, err := reader.readBuckets(r.getBuckets(), r.getBucketIndex(hash), 1)
	for next := (entry{}); err == nil && !found && len(encoded) > 0 && next.hash <= hash; {
		if next, encoded = decodeEntry(encoded, hasher); next.hash == hash {
			found, err = isMatch(next)
		}
	}
	return found, err
}

// findEntry calls the method of that name on each of candidates in turn.
func findEntry(candidates []*run, hash uint64, hasher keyHasher, reader *bucketReader, isMatch func(entry) (bool, error)) (bool, error) {
	for _, candidate := range candidates {
		if found, err := candidate.findEntry(hash, hasher, reader, isMatch); found || err != nil {
			return found, err
		}
	}
	return false, nil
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
		encoded, err := c.reader.readBuckets(c.run.getBuckets(), c.nextIndex, count)
		if err != nil {
			return nil, err
		}
		c.nextIndex += count
		c.readBucketCount = min(2*count, c.run.getMaxReadCount())
		for len(encoded) > 0 {
			var next entry
			if next, encoded = decodeEntry(encoded, c.hasher); c.hashes.contains(next.hash) {
				entries = append(entries, next)
			}
		}
	}
	return entries, nil
}
