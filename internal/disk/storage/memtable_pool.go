package storage

import "sync/atomic"

// memtablePool keeps one unused memtable. Faulting in fresh pages costs more
// than inserting into them.
type memtablePool struct {
	arenaCapacity int
	spare         atomic.Pointer[memtable]
}

// acquire returns an empty memtable that can hold a payload of payloadSize.
// The caller releases it.
func (p *memtablePool) acquire(payloadSize int) *memtable {
	var table *memtable
	arenaCapacity := max(p.arenaCapacity, maxArenaExpansion*payloadSize)
	if arenaCapacity == p.arenaCapacity {
		table = p.spare.Swap(nil)
	}
	if table == nil {
		table = newMemtable(arenaCapacity)
	}
	table.initialize(func() {
		table.populators.Wait()
		if len(table.arena) == p.arenaCapacity && table.indexSize <= p.arenaCapacity/2 {
			p.replaceSpare(table.recycle())
		} else {
			table.freeMemory()
		}
	})
	return table
}

// replaceSpare frees the spare memtable and keeps next, which may be nil.
func (p *memtablePool) replaceSpare(next *memtable) {
	if previous := p.spare.Swap(next); previous != nil {
		previous.freeMemory()
	}
}
