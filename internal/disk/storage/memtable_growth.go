package storage

import (
	"sync/atomic"
	"unsafe"

	"example.com/cascade/internal/disk/storage/offheap"
)

// A memtable grows without pausing Apply. Mapping fresh memory takes up to 10 ms
// a megabyte on a virtual machine, so another goroutine does that in advance,
// and each new key moves a few slots to the larger index.
const (
	// The larger index is reserved at a load of 4/8, and is filled from 5/8 on.
	reserveLoadEighths = 4
	copyLoadEighths    = 5
	// copiedSlotsPerKey completes it at a load of 6/8.
	copiedSlotsPerKey = 8
	// arenaLeadSize is how far the arena is mapped ahead of its writes.
	arenaLeadSize = 2 * offheap.HugePageSize
)

// populateArena maps the pages for the next payloadSize bytes and beyond.
func (m *memtable) populateArena(payloadSize int) {
	usedSize := m.arenaSize + payloadSize
	end := min(usedSize+min(usedSize, arenaLeadSize), len(m.arena))
	for ; m.populatedSize < end; m.populatedSize += offheap.HugePageSize {
		m.populateInBackground(m.arena[m.populatedSize:min(m.populatedSize+offheap.HugePageSize, len(m.arena))])
	}
}

// populateInBackground is safe beside any use of memory, whose contents it leaves alone.
func (m *memtable) populateInBackground(memory []byte) {
	m.populators.Go(func() { offheap.Populate(memory) })
}

func (m *memtable) allocateIndex(slotCount int) *slotTable {
	memory := offheap.Reserve(slotCount * slotSize)
	m.populateInBackground(memory)
	m.indexMemory = append(m.indexMemory, memory)
	m.indexSize += len(memory)
	slots := slotTable(unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&memory[0])), slotCount))
	return &slots
}

// growIndex takes one step, after a new key.
func (m *memtable) growIndex() {
	slots := *m.index.Load()
	if m.nextIndex == nil && 8*m.keyCount > reserveLoadEighths*len(slots) {
		m.nextIndex = m.allocateIndex(2 * len(slots))
	}
	if 8*m.keyCount <= copyLoadEighths*len(slots) {
		return
	}
	for range copiedSlotsPerKey {
		if slot := slots[m.copiedSlotCount].Load(); slot != 0 {
			m.replaceCopiedSlot(0, slot)
		}
		m.copiedSlotCount++
	}
	if m.copiedSlotCount == len(slots) {
		m.index.Store(m.nextIndex)
		m.nextIndex, m.copiedSlotCount = nil, 0
	}
}

// replaceCopiedSlot stores next in the first slot of nextIndex on its probe sequence that holds previous.
func (m *memtable) replaceCopiedSlot(previous, next uint64) {
	slots := *m.nextIndex
	index, probeCount := slots.getHomeIndex(next), 1
	for ; slots[index].Load() != previous; probeCount++ {
		index = slots.getNextIndex(index)
	}
	if probeCount > m.getProbeLimit() {
		m.copiedProbeCount.Store(int64(probeCount))
	}
	slots[index].Store(next)
}
