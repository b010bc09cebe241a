package storage

import (
	"cmp"
	"encoding/binary"
	"math"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/disk/storage/offheap"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/writeset"
)

const (
	// linkSize is the size of the offset that precedes each write in the arena.
	linkSize = 4
	// maxArenaExpansion bounds the arena bytes per payload byte: the shortest
	// write of a key takes two.
	maxArenaExpansion = (linkSize + 2) / 2
	slotSize          = 8
	minSlotCount      = 512
	// maxProbeCount is the number of slots that a new key may take. With even hashes, a few keys in a million find none.
	maxProbeCount = 256
	// tagMask selects the bits of a hash that a slot keeps.
	tagMask = math.MaxUint32 << 32
)

// memtable holds recent writes to keys. One goroutine inserts while others
// read without locks.
//
// Writes are appended to an arena, each after a link to the previous write of
// its key. The arena's size at a frame boundary therefore identifies a
// version of the whole table: a reader ignores the writes beyond it.
type memtable struct {
	resource
	arena    []byte
	index    atomic.Pointer[slotTable]
	overflow *overflowIndex
	// copiedProbeCount is the longest probe that has copied a slot to a larger index. Such a slot may not overflow.
	copiedProbeCount atomic.Int64

	// The remaining fields belong to the inserting goroutine.
	arenaSize int
	// populatedSize is the end of the arena's huge pages. They start after the
	// first huge page's worth, so that a barely used memtable stays small.
	populatedSize int
	// keyCount excludes the keys in overflow.
	keyCount int
	// estimates sizes the runs of a flush.
	estimates [familyCount]runEstimate
	// deletedValues has the keys whose deletion a record has followed. Their families
	// differ, so a flush must write both.
	deletedValues map[string]bool
	// indexMemory includes outgrown indexes, which readers may still be using.
	indexMemory [][]byte
	indexSize   int
	// nextIndex, unless nil, mirrors the first copiedSlotCount slots of index.
	nextIndex       *slotTable
	copiedSlotCount int
	populators      sync.WaitGroup
}

// slotTable is a hash table with linear probing. A slot holds a tag and the
// arena offset of a key's newest write, or zero. Slots are nearly in hash order.
type slotTable []atomic.Uint64

func (s slotTable) getHomeIndex(hash uint64) int { return scaleHash(hash&tagMask, len(s)) }

func (s slotTable) getNextIndex(index int) int {
	if index+1 == len(s) {
		return 0
	}
	return index + 1
}

func newMemtable(arenaCapacity int) *memtable {
	m := &memtable{arena: offheap.Reserve(arenaCapacity), populatedSize: offheap.HugePageSize, deletedValues: map[string]bool{}}
	m.overflow = newOverflowIndex(m.arena)
	m.index.Store(m.allocateIndex(minSlotCount))
	return m
}

// recycle returns an empty memtable that takes over the arena and the index.
// No reader may be using m.
func (m *memtable) recycle() *memtable {
	last := len(m.indexMemory) - 1
	for _, outgrown := range m.indexMemory[:last] {
		offheap.Free(outgrown)
	}
	for chunk := range slices.Chunk(m.indexMemory[last], offheap.HugePageSize) {
		clear(chunk) // A garbage collection cannot interrupt it.
		runtime.Gosched()
	}
	recycled := &memtable{arena: m.arena, populatedSize: m.populatedSize, indexMemory: m.indexMemory[last:], indexSize: len(m.indexMemory[last])}
	recycled.deletedValues, recycled.overflow = map[string]bool{}, newOverflowIndex(m.arena)
	recycled.index.Store(cmp.Or(m.nextIndex, m.index.Load()))
	return recycled
}

func (m *memtable) freeMemory() {
	for _, memory := range append(m.indexMemory, m.arena) {
		offheap.Free(memory)
	}
}

// canHold reports whether the arena has room for the writes of any payload of payloadSize.
func (m *memtable) canHold(payloadSize int) bool {
	return m.arenaSize+maxArenaExpansion*payloadSize <= len(m.arena)
}

// prefetchSlot starts loading the slot for hash into the CPU cache.
func (m *memtable) prefetchSlot(hash uint64) {
	slots := *m.index.Load()
	prefetchLine(unsafe.Pointer(&slots[slots.getHomeIndex(hash)]))
}

// prefetchWrite starts loading the write that findSlot will compare with.
func (m *memtable) prefetchWrite(hash uint64) {
	slots := *m.index.Load()
	if slot := slots[slots.getHomeIndex(hash)].Load(); slot != 0 && slot&tagMask == hash&tagMask {
		prefetchLine(unsafe.Pointer(&m.arena[uint32(slot)]))
	}
}

// findSlot returns the index of the slot of key and the offset of its newest write. The index may be overflowSlotIndex.
// For an absent key it returns the index that it would take, an offset of zero, and the number of keys that may share its hash.
func (m *memtable) findSlot(hash uint64, key []byte) (slotIndex, offset, collisionCount int) {
	slots := *m.index.Load()
	index := slots.getHomeIndex(hash)
	slotIndex = overflowSlotIndex
	for probeCount := range m.getProbeLimit() {
		slot := slots[index].Load()
		if slot == 0 {
			if probeCount < maxProbeCount && collisionCount < maxCollisionCount {
				slotIndex = index
			}
			break
		}
		if slot&tagMask == hash&tagMask {
			var write writeset.Write
			if write.Decode(m.arena[uint32(slot):]); string(write.Key) == string(key) {
				return index, int(uint32(slot)), 0
			}
			collisionCount++
		}
		index = slots.getNextIndex(index)
	}
	if !m.overflow.mayContain(hash) {
		return slotIndex, 0, collisionCount
	}
	offset, overflowCount := m.overflow.findKey(hash, key)
	if offset > 0 {
		slotIndex = overflowSlotIndex
	}
	return slotIndex, offset, collisionCount + overflowCount
}

// getProbeLimit returns the number of slots, from a key's home on, among which its slot is. Load the index first.
func (m *memtable) getProbeLimit() int { return max(maxProbeCount, int(m.copiedProbeCount.Load())) }

// insert adds the encoded write of key.
func (m *memtable) insert(hash uint64, key, encoded []byte) {
	slotIndex, previous, _ := m.findSlot(hash, key)
	binary.LittleEndian.PutUint32(m.arena[m.arenaSize:], uint32(previous))
	offset := m.arenaSize + linkSize
	m.arenaSize = len(bulk.Append(m.arena[:offset], encoded))
	if slotIndex == overflowSlotIndex {
		m.overflow.setOffset(hash, key, offset)
	} else {
		slots, slot := *m.index.Load(), hash&tagMask|uint64(offset)
		if slotIndex < m.copiedSlotCount {
			m.replaceCopiedSlot(slots[slotIndex].Load(), slot)
		}
		slots[slotIndex].Store(slot)
		if previous == 0 {
			m.keyCount++
			m.growIndex()
		}
	}
	switch next := getFamily(writeset.Kind(encoded[0])); {
	case previous > 0 && next == getFamily(writeset.Kind(m.arena[previous])):
	case next == valueFamily:
		m.estimates[next].add(1, int64(len(encoded)))
	default:
		if m.estimates[next].add(1, 0); previous > 0 {
			m.deletedValues[string(key)] = true
		}
	}
}

// memtableView is a memtable, and the writes to elements that accompany it,
// as of one frame boundary. The zero memtableView is empty.
type memtableView struct {
	table      *memtable
	arenaSize  int
	elements   *elementOverlay
	memorySize int
	mark       flushMark
	// newestKeyTime is the latest of the timed records.
	newestKeyTime writeset.KeyTime
	// version is the format version that the writes need.
	version shard.FormatVersion
}

func (v *memtableView) prefetchSlot(hash uint64) {
	if v.table != nil {
		v.table.prefetchSlot(hash)
	}
}

// findVisible follows links from offset to the newest write in the view, or to zero.
func (v *memtableView) findVisible(offset int) int {
	for offset > v.arenaSize {
		offset = int(binary.LittleEndian.Uint32(v.table.arena[offset-linkSize:]))
	}
	return offset
}

// get sets write to the newest write of key, if there is one. Otherwise it counts the keys that may share its hash.
func (v *memtableView) get(hash uint64, key []byte, write *writeset.Write) (found bool, collisionCount int) {
	if v.table == nil {
		return false, 0
	}
	_, offset, collisionCount := v.table.findSlot(hash, key)
	offset = v.findVisible(offset)
	return offset > 0 && write.Decode(v.table.arena[offset:]) > 0, collisionCount
}
