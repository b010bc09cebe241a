package executor

import (
	"bytes"
	"sync/atomic"
)

const (
	// maxDiskReadCount bounds the keys that are being read from files. It exceeds those of one group of payments.
	maxDiskReadCount   = 4 * maxGroupRequests
	maxWorkersPerGroup = 16
)

// diskReads loads the keys of a group's payments that are not in memory. The group is already
// queued meanwhile, so that its connection can start the next one's reads, and the overlay keeps the
// writes that follow the values. It may be refused or forwarded first, and so shares no memory with them.
type diskReads struct {
	reads                   []diskRead
	startedCount, doneCount atomic.Int64
}

type diskRead struct {
	// index is that in Group.prefetched.
	index int
	prefetchedValue
}

// startDiskReads takes over the caller's share of diskReadLimit. It queues all reads in
// the kernel first, because a goroutine that waits for a short read holds a processor.
func (e *Executor) startDiskReads(group *Group) {
	started := &diskReads{reads: make([]diskRead, len(group.deferred))}
	for position, index := range group.deferred {
		source := &group.prefetched[index]
		started.reads[position] = diskRead{index, prefetchedValue{key: bytes.Clone(source.key), isPaymentKey: source.isPaymentKey}}
	}
	group.diskReads, group.deferred = started, group.deferred[:0]
	go func() {
		recordCount := 0
		for position := 1; position < len(started.reads); position++ {
			if e.engine.ReadAhead(started.reads[position].key); started.reads[position].isPaymentKey {
				recordCount++
			}
		}
		// The record of an old payment takes a second read, which only other goroutines can overlap.
		for range min(recordCount, maxWorkersPerGroup) {
			go e.readRemaining(started)
		}
		e.readRemaining(started)
	}()
}

func (e *Executor) readRemaining(d *diskReads) {
	total := int64(len(d.reads))
	for count := d.startedCount.Add(1); count <= total; count = d.startedCount.Add(1) {
		target := &d.reads[count-1]
		if value, exists, err := e.engine.Get(target.key, target.balance[:0]); err == nil && len(value) <= maxDeferredValueSize {
			target.entry, target.isLoaded = entry{value, exists}, true
		}
		if e.diskReadLimit.Release(1); d.doneCount.Add(1) == total {
			e.monitor.wake.Notify()
		}
	}
}

// collectDiskReads takes the values of the group's disk reads, or returns false if one is in progress.
func (g *Group) collectDiskReads() bool {
	if g.diskReads == nil {
		return true
	}
	if g.diskReads.doneCount.Load() < int64(len(g.diskReads.reads)) {
		return false
	}
	for _, read := range g.diskReads.reads {
		g.prefetched[read.index].entry, g.prefetched[read.index].isLoaded = read.entry, read.isLoaded
	}
	g.diskReads = nil
	return true
}
