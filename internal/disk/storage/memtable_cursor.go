package storage

import (
	"math"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

// memtableCursor is a cursor over the newest write of each key in a view.
type memtableCursor struct {
	view      *memtableView
	hasher    keyHasher
	remaining hashRange
	isDone    bool
	slots     []uint64
}

func (c *memtableCursor) appendBatch(entries []entry) ([]entry, error) {
	for len(entries) == 0 && !c.isDone && c.view.table != nil {
		slots, batch := *c.view.table.index.Load(), c.remaining
		if width := math.MaxUint64 / uint64(len(slots)) * 2 * prefetchBatchSize; width < batch.last-batch.first {
			batch.last = batch.first + width
		}
		c.slots, batch.last = c.view.table.overflow.appendSlots(c.slots[:0], batch, 2*prefetchBatchSize)
		c.remaining.first, c.isDone = batch.last+1, batch.last == c.remaining.last
		c.collectSlots(slots, batch)
		for _, slot := range c.slots {
			prefetchBytes(c.view.table.arena[uint32(slot):], 2*cacheLineSize)
		}
		for _, slot := range c.slots {
			if offset := c.view.findVisible(int(uint32(slot))); offset > 0 {
				var write writeset.Write
				size := write.Decode(c.view.table.arena[offset:])
				prefetchBytes(write.Value, 4*cacheLineSize)
				if hash := c.hasher.hashKey(write.Key); batch.contains(hash) {
					entries = insertSorted(entries, entry{hash, c.view.table.arena[offset : offset+size]})
				}
			}
		}
	}
	return entries, nil
}

// collectSlots adds the slots whose tags may belong to batch to c.slots. They
// lie between the home of its first hash and the end of a probe for its last.
func (c *memtableCursor) collectSlots(slots slotTable, batch hashRange) {
	tags := hashRange{batch.first & tagMask, batch.last | math.MaxUint32}
	index := slots.getHomeIndex(batch.first)
	homeCount := slots.getHomeIndex(batch.last) - index
	for step := range min(homeCount+c.view.table.getProbeLimit(), len(slots)) {
		slot := slots[index].Load()
		if slot == 0 && step >= homeCount {
			break
		}
		if slot != 0 && tags.contains(slot) {
			c.slots = append(c.slots, slot)
		}
		index = slots.getNextIndex(index)
	}
}

// insertSorted adds next to entries in hash order. It is fast for input that
// is nearly in order.
func insertSorted(entries []entry, next entry) []entry {
	index := len(entries)
	for index > 0 && entries[index-1].hash > next.hash {
		index--
	}
	return slices.Insert(entries, index, next)
}
