package storage

import (
	"context"

	"example.com/cascade/internal/disk/storage/offheap"
)

// runMaintenance flushes old writes and grows the cache until the engine stops.
func (e *Engine) runMaintenance() error {
	for {
		select {
		case <-e.ctx.Done():
			return context.Cause(e.ctx)
		case <-e.flushTimer.C:
			if e.current.Load().active.memorySize < offheap.HugePageSize {
				e.memtables.replaceSpare(nil) // The load is low.
			}
			e.expireMemtable()
		case <-e.cacheUndersized:
			e.growCache()
		case gaps := <-e.gaps:
			for _, gap := range gaps.ranges {
				e.coverGap(gaps.table, gap)
			}
		}
	}
}

func (e *Engine) expireMemtable() {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if current := e.current.Load(); current.frozen.table == nil && current.sequence > e.Durable() {
		e.rotateMemtable(0)
	} else {
		e.flushTimer.Reset(e.options.tuning.flushInterval / 2)
	}
}

// growCache replaces the cache with a larger copy, without blocking Apply.
func (e *Engine) growCache() {
	previous := e.current.Load().cache // Only this goroutine replaces it.
	size := cacheGrowthRatio * previous.getSize()
	if size > e.options.tuning.cacheSize {
		return
	}
	grown := newCache(size, e.cacheUndersized)
	defer grown.release()
	e.mutex.Lock()
	previous.successor = grown
	e.mutex.Unlock()

	previous.copyTo(grown, e.options.tuning.keyHasher)

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.replaceVersion(func(next *view) { next.cache = grown })
}
