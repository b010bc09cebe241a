package storage

import (
	"context"

	"example.com/cascade/internal/disk/storage/offheap"
)

// runMaintenance flushes old writes, sizes and refills the cache, and finds the ranges without elements, until the engine stops.
func (e *Engine) runMaintenance() error {
	e.cacheWorkDue.Notify()
	for {
		select {
		case <-e.ctx.Done():
			return context.Cause(e.ctx)
		case <-e.flushTimer.C:
			if e.current.Load().active.memorySize < offheap.HugePageSize {
				e.memtables.replaceSpare(nil) // The load is low.
			}
			e.expireMemtable()
		case <-e.cacheWorkDue:
			e.resizeCache()
			if err := e.refillCache(); err != nil {
				return err
			}
		case probe := <-e.absenceProbes:
			e.probeAbsence(probe)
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
