package storage

import (
	"sync"
	"sync/atomic"
)

// overflowSlotIndex is the slot index of a key in the overflowIndex.
const overflowSlotIndex = -1

// overflowIndex holds a memtable's keys whose tag already has maxCollisionCount slots, so that no probe compares
// more keys than that. Pipelined requests can store any number of crafted keys before the first is applied.
type overflowIndex struct {
	isUsed atomic.Bool
	mutex  sync.RWMutex
	// offsets maps a tag and a key to the arena offset of the key's newest write.
	offsets map[uint64]map[string]int
}

// getOffset returns zero for an absent key.
func (o *overflowIndex) getOffset(hash uint64, key []byte) int {
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	return o.offsets[hash&tagMask][string(key)]
}

func (o *overflowIndex) setOffset(hash uint64, key []byte, offset int) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isUsed.Swap(true) {
		o.offsets = map[uint64]map[string]int{}
	}
	tag := hash & tagMask
	if o.offsets[tag] == nil {
		o.offsets[tag] = map[string]int{}
	}
	o.offsets[tag][string(key)] = offset
}

// appendSlots adds the keys that share a tag with one of slots, in the form of slots.
func (o *overflowIndex) appendSlots(slots []uint64) []uint64 {
	if !o.isUsed.Load() {
		return slots
	}
	o.mutex.RLock()
	defer o.mutex.RUnlock()
	tags := map[uint64]bool{}
	for _, slot := range slots {
		tags[slot&tagMask] = true
	}
	for tag := range tags {
		for _, offset := range o.offsets[tag] {
			slots = append(slots, tag|uint64(offset))
		}
	}
	return slots
}
