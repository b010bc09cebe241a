package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/writeset"
)

// indexCheck proves, without a random read, that a lookup finds each stored key. Replicas lay
// out their files differently, so it compares the index with the data of the same replica, and
// adds nothing to the Checksum. It takes the runs first, then the records, then the pointers.
type indexCheck struct {
	view *view
	// addresses holds the lowest and the highest address among the pointers of each run.
	addresses map[*run]addressRange
	// lastExpired holds, by file number, the address of the last record of which only the fingerprint is left.
	// Up to there a pointer's hash cannot be derived from its record, and the Checksum covers it.
	lastExpired map[uint64]int64
	// recordSum and pointerSum must be equal in the end.
	recordSum, pointerSum uint64
	// keySum is the part of recordSum that the keys since the file's last expired record have added.
	keySum  uint64
	encoded []byte
}

type addressRange struct{ first, last int64 }

func newIndexCheck(source *view) indexCheck {
	return indexCheck{view: source, addresses: make(map[*run]addressRange), lastExpired: make(map[uint64]int64)}
}

// checkRun verifies that each entry is where findEntry looks for it, and passes the run's filter and bounds.
func (c *indexCheck) checkRun(source *run, checkInterrupt func() error) (err error) {
	buckets := source.getBuckets()
	if buckets.summary == nil {
		if buckets.summary, err = buckets.loadSummary(); err != nil {
			return err
		}
		defer buckets.summary.release()
	}
	hashes, addresses := source.getRange(), addressRange{first: 1 << 62, last: -1}
	err = buckets.visitAllBuckets(func(index int, encoded []byte) error {
		for len(encoded) > 0 {
			var next entry
			next, encoded = decodeEntry(encoded, c.view.hasher)
			mask := newFilterMask(next.hash)
			switch {
			case !hashes.contains(next.hash) || source.getBucketIndex(next.hash) != index:
				return source.file.reportContradiction("the entry with hash=%016x is out of order in bucket=%d", next.hash, index)
			case !buckets.summary.filter.mayContain(source.getSuffix(next.hash), &mask):
				return source.file.reportContradiction("the filter excludes the entry with hash=%016x", next.hash)
			case next.isPointer():
				address := next.getLocation().address
				addresses = addressRange{min(addresses.first, address), max(addresses.last, address)}
			case !next.isRemoved(c.view.horizons.Time) && !source.Keys.overlaps(getEntryBounds(next)):
				return source.file.reportContradiction("the key bounds exclude the entry with hash=%016x", next.hash)
			}
			hashes.first = next.hash
		}
		return checkInterrupt()
	})
	c.addresses[source] = addresses
	return err
}

// getEntryBounds returns what an entry that is no pointer tells about its key.
func getEntryBounds(source entry) keyBounds {
	switch source.getKind() {
	case digestKind:
		return allKeys
	case timedDigestKind:
		keyTime := writeset.KeyTime(source.getFixedField())
		return keyBounds{allKeys.Sizes, keyTime, keyTime}
	}
	var write writeset.Write
	source.decodeWrite(&write)
	return newKeyBounds(write.Key)
}

func mixPair(first, second uint64) uint64 {
	var pair [16]byte
	binary.LittleEndian.PutUint64(pair[:], first)
	binary.LittleEndian.PutUint64(pair[8:], second)
	return xxh3.Hash(pair[:])
}

// hashLocation leaves out the size in a packed file, where no read uses it.
func hashLocation(file *recordFile, location recordLocation) uint64 {
	if file.isPacked() {
		location.size = 0
	}
	return mixPair(uint64(location.address), uint64(location.size))
}

// hashKeyAt binds a key's hash, and in timedFamily its time, to address.
func hashKeyAt(address int64, hash uint64, keyTime writeset.KeyTime) uint64 {
	if address < firstTimedAddress {
		keyTime = noKeyTime
	}
	return mixPair(mixPair(uint64(address), uint64(keyTime)), hash)
}

// startFile precedes the records of each file.
func (c *indexCheck) startFile() { c.keySum = 0 }

// addRecord adds a record that is not dead.
func (c *indexCheck) addRecord(file *recordFile, address int64, write *writeset.Write) error {
	isTimed := file.getFamily() == timedFamily
	if write.Kind == digestKind {
		if !isTimed {
			c.recordSum += hashLocation(file, recordLocation{address: address})
		}
		if !isTimed && c.view.horizons.Sequence > 0 {
			c.recordSum, c.keySum, c.lastExpired[file.Number] = c.recordSum-c.keySum, 0, address
		}
		return nil
	}
	hash, bounds := c.view.hasher.hashKey(write.Key), newKeyBounds(write.Key)
	if isTimed && bounds.LastTime < c.view.horizons.Time {
		return nil
	}
	c.encoded = write.Append(c.encoded[:0])
	keyHash := hashKeyAt(address, hash, bounds.LastTime)
	c.keySum += keyHash
	c.recordSum += keyHash + hashLocation(file, recordLocation{address, len(c.encoded) + checksumSize})
	// The runs on one path come from different flushes, so their addresses tell which of them has the pointer.
	for candidate := range c.view.disk.trees[file.getFamily()].iterateRuns(hash, bounds) {
		if addresses := c.addresses[candidate]; addresses.first <= address && address <= addresses.last {
			return nil
		}
	}
	return file.file.reportContradiction("no run that a lookup consults points to the record at address=%d", address)
}

// addPointer adds the newest entry of a key.
func (c *indexCheck) addPointer(pointer entry) {
	location := pointer.getLocation()
	c.addLocation(location, hashKeyAt(location.address, pointer.hash, writeset.KeyTime(pointer.getFixedField())))
}

// addShadowed adds a pointer that a newer entry replaces, and that has led to write.
func (c *indexCheck) addShadowed(location recordLocation, write *writeset.Write) {
	if write.Kind != digestKind {
		c.addLocation(location, hashKeyAt(location.address, c.view.hasher.hashKey(write.Key), getKeyTime(write.Key)))
	} else if location.address < firstTimedAddress {
		c.addLocation(location, 0)
	}
}

func (c *indexCheck) addLocation(location recordLocation, keyHash uint64) {
	file := c.view.disk.recordFiles.findFile(location.address)
	if file == nil {
		c.pointerSum += keyHash // No record matches it.
		return
	}
	if lastExpired, found := c.lastExpired[file.Number]; found && location.address <= lastExpired {
		keyHash = 0
	}
	c.pointerSum += keyHash + hashLocation(file, location)
}

func (c *indexCheck) compareSums() error {
	if c.pointerSum != c.recordSum {
		return fmt.Errorf("%w: the runs' pointers do not match the records: pointer_sum=%016x, expected record_sum=%016x", ErrCorrupt, c.pointerSum, c.recordSum)
	}
	return nil
}
