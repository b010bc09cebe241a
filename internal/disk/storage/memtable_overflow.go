package storage

import (
	"bytes"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"

	"example.com/cascade/internal/model/writeset"
)

const (
	// overflowSlotIndex is the slot index of a key in the overflowIndex.
	overflowSlotIndex = -1
	// overflowKeySize approximates the heap memory of one key, in half-full nodes.
	overflowKeySize    = 32
	overflowPrefixBits = 14
)

var overflowSeed = maphash.MakeSeed()

// overflowIndex holds, in hash order, the keys of a memtable whose probe found no slot: those of a narrow
// range of hashes, such as a SCAN returns, and crafted ones (journal/memtable-overflow.md). A key stays in it.
type overflowIndex struct {
	// usedPrefixes has a bit for the first overflowPrefixBits of each hash in keys. Other lookups take no lock.
	usedPrefixes [1 << overflowPrefixBits / 64]atomic.Uint64
	isUsed       atomic.Bool
	arena        []byte
	mutex        sync.RWMutex
	keys         *btree.BTreeG[overflowKey]
}

// overflowKey locates the newest write of a key. With an offset of 0 it precedes all keys with its hashes.
type overflowKey struct {
	hash uint64
	// seededHash tells crafted keys apart without reading them.
	seededHash, offset uint32
}

func newOverflowIndex(arena []byte) *overflowIndex {
	o := &overflowIndex{arena: arena}
	o.keys = btree.NewBTreeGOptions(o.isLess, btree.Options{NoLocks: true})
	return o
}

func newOverflowKey(hash uint64, key []byte, offset int) overflowKey {
	return overflowKey{hash, uint32(maphash.Bytes(overflowSeed, key)), uint32(offset)}
}

func (o *overflowIndex) isLess(a, b overflowKey) bool {
	switch {
	case a.hash != b.hash:
		return a.hash < b.hash
	case a.seededHash != b.seededHash:
		return a.seededHash < b.seededHash
	case a.offset == 0 || b.offset == 0:
		return a.offset < b.offset
	}
	return bytes.Compare(o.readKey(a), o.readKey(b)) < 0
}

func (o *overflowIndex) readKey(stored overflowKey) []byte {
	return writeset.DecodeFirst(o.arena[stored.offset:]).Key
}

func (o *overflowIndex) locatePrefix(hash uint64) (word *atomic.Uint64, bit uint64) {
	prefix := hash >> (64 - overflowPrefixBits)
	return &o.usedPrefixes[prefix/64], 1 << (prefix % 64)
}

func (o *overflowIndex) mayContain(hash uint64) bool {
	word, bit := o.locatePrefix(hash)
	return o.isUsed.Load() && word.Load()&bit != 0
}

// findKey returns the offset of the newest write of key. If that is zero, collisionCount
// is the number of keys with hash, up to maxCollisionCount.
func (o *overflowIndex) findKey(hash uint64, key []byte) (offset, collisionCount int) {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	o.keys.Ascend(overflowKey{hash: hash}, func(stored overflowKey) bool {
		if stored.hash == hash {
			collisionCount++
		}
		return stored.hash == hash && collisionCount < maxCollisionCount
	})
	if collisionCount == 0 {
		return 0, 0
	}
	first := newOverflowKey(hash, key, 0)
	o.keys.Ascend(first, func(stored overflowKey) bool {
		isCandidate := stored.hash == hash && stored.seededHash == first.seededHash
		if isCandidate && bytes.Equal(o.readKey(stored), key) {
			offset = int(stored.offset)
		}
		return isCandidate && offset == 0
	})
	return offset, collisionCount
}

// setOffset takes a write that is already in the arena.
func (o *overflowIndex) setOffset(hash uint64, key []byte, offset int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.keys.Set(newOverflowKey(hash, key, offset))
	if !o.mayContain(hash) {
		word, bit := o.locatePrefix(hash)
		word.Or(bit)
		o.isUsed.Store(true)
	}
}

// getMemorySize belongs to the inserting goroutine.
func (o *overflowIndex) getMemorySize() int { return o.keys.Len() * overflowKeySize }

// appendSlots adds about maxCount keys from the start of hashes, in the form of slots.
// It has added all keys of the range up to last.
func (o *overflowIndex) appendSlots(slots []uint64, hashes hashRange, maxCount int) (_ []uint64, last uint64) {
	if last = hashes.last; !o.isUsed.Load() {
		return slots, last
	}
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	o.keys.Ascend(overflowKey{hash: hashes.first}, func(stored overflowKey) bool {
		if stored.hash > last {
			return false
		}
		slots = append(slots, stored.hash&tagMask|uint64(stored.offset))
		if maxCount--; maxCount == 0 {
			last = stored.hash
		}
		return true
	})
	return slots, last
}
