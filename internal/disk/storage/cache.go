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
	cacheSetSize     = 256
	minCacheSize     = 128 << 10
	cacheGrowthRatio = 4
	// cacheEntryHeaderSize covers one byte each for the key and value sizes.
	cacheEntryHeaderSize = 2
)

// cache is a set-associative, write-through cache of small values. Because
// Apply writes through it, a replica that serves no reads still holds the
// hottest balances when it becomes the primary.
type cache struct {
	resource
	sets []cacheSet
	// undersized is signalled when evictionCount reaches a quarter of len(sets).
	undersized    wakeup.Signal
	evictionCount atomic.Int64
	// successor, if set, is being filled to replace this cache, and receives
	// every update too. Engine.mutex guards it.
	successor *cache
}

// cacheSet packs entries, newest first, into adjacent CPU cache lines.
type cacheSet struct {
	mutex sync.Mutex
	// lastWrite is the sequence of the last frame that wrote a key of this set.
	// Every entry is valid for every view at or after it, and for no other.
	lastWrite gtid.Sequence
	size      uint8
	entries   [cacheSetSize - 17]byte
}

// getInitialCacheSize returns a small size that growth takes exactly to maxSize.
func getInitialCacheSize(maxSize int) int {
	for maxSize >= cacheGrowthRatio*minCacheSize {
		maxSize /= cacheGrowthRatio
	}
	return maxSize
}

func newCache(size int, undersized wakeup.Signal) *cache {
	memory := offheap.Allocate(size)
	c := &cache{sets: unsafe.Slice((*cacheSet)(unsafe.Pointer(&memory[0])), size/cacheSetSize), undersized: undersized}
	c.initialize(func() { offheap.Free(memory) })
	return c
}

func (c *cache) getSize() int { return len(c.sets) * cacheSetSize }

func (c *cache) getSet(hash uint64) *cacheSet { return &c.sets[scaleHash(hash, len(c.sets))] }

// get appends the value of key in the view at sequence to buffer.
func (c *cache) get(hash uint64, key []byte, sequence gtid.Sequence, buffer []byte) (value []byte, found bool) {
	set := c.getSet(hash)
	set.mutex.Lock()
	if start, end := set.findEntry(key); start < end && set.lastWrite <= sequence {
		buffer, found = append(buffer, set.entries[start+cacheEntryHeaderSize+len(key):end]...), true
	}
	set.mutex.Unlock()
	return buffer, found
}

func (c *cache) contains(hash uint64, key []byte) bool {
	set := c.getSet(hash)
	set.mutex.Lock()
	start, end := set.findEntry(key)
	set.mutex.Unlock()
	return start < end
}

// fill caches the value that the view at sequence has read for key, unless a
// later frame may have changed it.
func (c *cache) fill(hash uint64, key, value []byte, sequence gtid.Sequence) {
	set := c.getSet(hash)
	set.mutex.Lock()
	if set.lastWrite <= sequence {
		set.removeEntry(key)
		c.insertEntry(set, key, value)
	}
	set.mutex.Unlock()
}

// update records a write by the frame that ends at sequence. It drops key, and
// caches value in its place if isCacheable.
func (c *cache) update(hash uint64, key, value []byte, isCacheable bool, sequence gtid.Sequence) {
	set := c.getSet(hash)
	set.mutex.Lock()
	set.lastWrite = sequence
	set.removeEntry(key)
	if isCacheable {
		c.insertEntry(set, key, value)
	}
	set.mutex.Unlock()
	if c.successor != nil {
		c.successor.update(hash, key, value, isCacheable, sequence)
	}
}

// prefetch starts loading the front of the set of hash into the CPU cache.
func (c *cache) prefetch(hash uint64) {
	set := unsafe.Pointer(c.getSet(hash))
	for offset := 0; offset < 2*cacheLineSize; offset += cacheLineSize {
		prefetchLine(unsafe.Add(set, offset))
	}
}

// copyTo fills the successor, beside updates. It holds the lock of a set while
// it copies it, so an update either precedes the copy or overwrites it.
func (c *cache) copyTo(destination *cache, hasher keyHasher) {
	for index := range c.sets {
		set := &c.sets[index]
		set.mutex.Lock()
		for start := 0; start < int(set.size); start = set.getEntryEnd(start) {
			entry, keySize := set.entries[start+cacheEntryHeaderSize:set.getEntryEnd(start)], set.entries[start]
			destination.fill(hasher.hashKey(entry[:keySize]), entry[:keySize], entry[keySize:], math.MaxUint64)
		}
		set.mutex.Unlock()
	}
}

// insertEntry puts an entry at the front of set and evicts from the back.
func (c *cache) insertEntry(set *cacheSet, key, value []byte) {
	entrySize := cacheEntryHeaderSize + len(key) + len(value)
	if entrySize > len(set.entries) {
		return
	}
	keptSize := int(set.size)
	if keptSize+entrySize > len(set.entries) {
		for keptSize = 0; set.getEntryEnd(keptSize)+entrySize <= len(set.entries); {
			keptSize = set.getEntryEnd(keptSize)
		}
		c.countEviction()
	}
	copy(set.entries[entrySize:], set.entries[:keptSize])
	set.entries[0], set.entries[1] = byte(len(key)), byte(len(value))
	copy(set.entries[cacheEntryHeaderSize:], key)
	copy(set.entries[cacheEntryHeaderSize+len(key):], value)
	set.size = uint8(keptSize + entrySize)
}

func (c *cache) countEviction() {
	if limit := int64(len(c.sets)/4 + 1); c.evictionCount.Load() < limit && c.evictionCount.Add(1) == limit {
		c.undersized.Notify()
	}
}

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

func (s *cacheSet) removeEntry(key []byte) {
	if start, end := s.findEntry(key); start < end {
		s.size = uint8(start + copy(s.entries[start:], s.entries[end:s.size]))
	}
}
