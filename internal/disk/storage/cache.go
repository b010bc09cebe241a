package storage

import (
	"math"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/storage/offheap"
	"example.com/cascade/internal/model/gtid"
)

const (
	cacheSegmentBits  = 3
	cacheSegmentCount = 1 << cacheSegmentBits
	minSegmentSize    = 16 << 10
	cacheSetSize      = 256
	// cacheEntryHeaderSize covers one byte each for the key and value sizes.
	cacheEntryHeaderSize = 2
	// A segment is too small if it evicts maxEvictionCount times while one memtable fills.
	maxEvictionCount = 256
)

// cache is a set-associative, write-through cache of small values. Because
// Apply writes through it, a replica that serves no reads still holds the
// hottest balances when it becomes the primary. Its segments divide the hashes,
// and are resized one at a time, which needs little memory for the copy.
type cache [cacheSegmentCount]*cacheSegment

type cacheSegment struct {
	resource
	sets []cacheSet
	// undersized is signalled when isUndersized becomes true.
	undersized    wakeup.Signal
	evictionCount atomic.Int64
	// successor, if set, is being filled to replace this segment, and receives
	// every update too. Engine.mutex guards it.
	successor *cacheSegment
	// missingHashes, unless nil, may have values that only the disk holds. runMaintenance owns it.
	missingHashes *hashRange
}

// cacheSet packs entries into adjacent CPU cache lines.
type cacheSet struct {
	mutex sync.Mutex
	// lastWrite is the sequence of the last frame that wrote a key of this set.
	// Every entry is valid for every view at or after it, and for no other.
	lastWrite gtid.Sequence
	size      uint8
	entries   [cacheSetSize - 17]byte
}

// newCache returns a small cache that doubling takes exactly to reservedSize.
func newCache(reservedSize int, undersized wakeup.Signal) *cache {
	size, segments := reservedSize/cacheSegmentCount, new(cache)
	for size >= 2*minSegmentSize {
		size /= 2
	}
	for index := range segments {
		segments[index] = newCacheSegment(size, undersized)
		segments[index].missingHashes = getSegmentHashes(index)
	}
	return segments
}

func getSegmentHashes(index int) *hashRange {
	first := uint64(index) << (64 - cacheSegmentBits)
	return &hashRange{first, first | math.MaxUint64>>cacheSegmentBits}
}

func (c *cache) getSegment(hash uint64) *cacheSegment { return c[hash>>(64-cacheSegmentBits)] }

func (c *cache) getSize() (size int) {
	for _, segment := range c {
		size += segment.getSize()
	}
	return size
}

func newCacheSegment(size int, undersized wakeup.Signal) *cacheSegment {
	memory := offheap.Allocate(size)
	c := &cacheSegment{sets: unsafe.Slice((*cacheSet)(unsafe.Pointer(&memory[0])), size/cacheSetSize), undersized: undersized}
	c.initialize(func() { offheap.Free(memory) })
	return c
}

func (c *cacheSegment) getSize() int { return len(c.sets) * cacheSetSize }

func (c *cacheSegment) getSet(hash uint64) *cacheSet {
	return &c.sets[scaleHash(hash<<cacheSegmentBits, len(c.sets))]
}

// get appends the value of key in the view at sequence to buffer.
func (c *cacheSegment) get(hash uint64, key []byte, sequence gtid.Sequence, buffer []byte) (value []byte, found bool) {
	set := c.getSet(hash)
	set.mutex.Lock()
	if start, end := set.findEntry(key); start < end && set.lastWrite <= sequence {
		buffer, found = append(buffer, set.entries[start+cacheEntryHeaderSize+len(key):end]...), true
	}
	set.mutex.Unlock()
	return buffer, found
}

func (c *cacheSegment) contains(hash uint64, key []byte) bool {
	set := c.getSet(hash)
	set.mutex.Lock()
	start, end := set.findEntry(key)
	set.mutex.Unlock()
	return start < end
}

// fill caches the value that the view at sequence has read for key, unless a
// later frame may have changed it.
func (c *cacheSegment) fill(hash uint64, key, value []byte, sequence gtid.Sequence) {
	set := c.getSet(hash)
	set.mutex.Lock()
	if set.lastWrite <= sequence {
		c.storeEntry(set, key, value)
	}
	set.mutex.Unlock()
}

// fillAsOldest is fill for a value that nobody has asked for, and that therefore displaces no other.
func (c *cacheSegment) fillAsOldest(hash uint64, key, value []byte, sequence gtid.Sequence) {
	set := c.getSet(hash)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	switch start, end := set.findEntry(key); {
	case start < end || set.lastWrite > sequence || getCacheEntrySize(key, value) > len(set.entries):
	case end+getCacheEntrySize(key, value) > len(set.entries):
		c.countEviction()
	default:
		set.insertEntry(end, key, value)
	}
}

// update records a write by the frame that ends at sequence. It drops key, and
// caches value in its place if isCacheable.
func (c *cacheSegment) update(hash uint64, key, value []byte, isCacheable bool, sequence gtid.Sequence) {
	set := c.getSet(hash)
	set.mutex.Lock()
	set.lastWrite = sequence
	if isCacheable {
		c.storeEntry(set, key, value)
	} else {
		set.removeEntry(set.findEntry(key))
	}
	set.mutex.Unlock()
	if c.successor != nil {
		c.successor.update(hash, key, value, isCacheable, sequence)
	}
}

// prefetch starts loading the front of the set of hash into the CPU cache.
func (c *cacheSegment) prefetch(hash uint64) {
	set := unsafe.Pointer(c.getSet(hash))
	for offset := 0; offset < 2*cacheLineSize; offset += cacheLineSize {
		prefetchLine(unsafe.Add(set, offset))
	}
}

// copyTo fills the successor, beside updates. It holds the lock of a set while
// it copies it, so an update either precedes the copy or overwrites it.
func (c *cacheSegment) copyTo(destination *cacheSegment, hasher keyHasher) {
	var yielder wakeup.Yielder
	for index := range c.sets {
		if index%yieldCheckInterval == 0 {
			yielder.YieldIfDue()
		}
		set := &c.sets[index]
		set.mutex.Lock()
		for start := 0; start < int(set.size); start = set.getEntryEnd(start) {
			entry, keySize := set.entries[start+cacheEntryHeaderSize:set.getEntryEnd(start)], set.entries[start]
			destination.fillAsOldest(hasher.hashKey(entry[:keySize]), entry[:keySize], entry[keySize:], math.MaxUint64)
		}
		set.mutex.Unlock()
	}
}

// storeEntry replaces the entry of key. A set that is nearly full keeps its
// entries in the order of their writes, and evicts the oldest.
func (c *cacheSegment) storeEntry(set *cacheSet, key, value []byte) {
	entrySize := getCacheEntrySize(key, value)
	start, end := set.findEntry(key)
	if end-start == entrySize && int(set.size)+entrySize <= len(set.entries) {
		copy(set.entries[end-len(value):], value)
		return
	}
	if set.removeEntry(start, end); entrySize > len(set.entries) {
		return
	}
	if int(set.size)+entrySize > len(set.entries) {
		for set.size = 0; set.getEntryEnd(int(set.size))+entrySize <= len(set.entries); {
			set.size = uint8(set.getEntryEnd(int(set.size)))
		}
		c.countEviction()
	}
	set.insertEntry(0, key, value)
}

func (c *cacheSegment) countEviction() {
	if c.evictionCount.Add(1) == c.getEvictionLimit() {
		c.undersized.Notify()
	}
}

func (c *cacheSegment) getEvictionLimit() int64 { return int64(min(len(c.sets)/4+1, maxEvictionCount)) }

func (c *cacheSegment) isUndersized() bool { return c.evictionCount.Load() >= c.getEvictionLimit() }

func getCacheEntrySize(key, value []byte) int { return cacheEntryHeaderSize + len(key) + len(value) }

func (s *cacheSet) getEntryEnd(start int) int {
	return start + cacheEntryHeaderSize + int(s.entries[start]) + int(s.entries[start+1])
}

// findEntry returns the bounds of the entry for key, which are equal if it is absent.
func (s *cacheSet) findEntry(key []byte) (start, end int) {
	for ; start < int(s.size); start = end {
		end = s.getEntryEnd(start)
		if string(s.entries[start+cacheEntryHeaderSize:][:s.entries[start]]) == string(key) {
			break
		}
	}
	return start, end
}

// insertEntry adds an entry that fits, before the one at start.
func (s *cacheSet) insertEntry(start int, key, value []byte) {
	end := start + getCacheEntrySize(key, value)
	s.size = uint8(end + copy(s.entries[end:], s.entries[start:s.size]))
	s.entries[start], s.entries[start+1] = byte(len(key)), byte(len(value))
	copy(s.entries[start+cacheEntryHeaderSize:], key)
	copy(s.entries[end-len(value):], value)
}

// removeEntry takes the result of findEntry.
func (s *cacheSet) removeEntry(start, end int) {
	s.size = uint8(start + copy(s.entries[start:], s.entries[end:s.size]))
}
