package storage

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
)

// Flush makes everything that was applied before the call durable.
func (e *Engine) Flush() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	sequence := e.AppliedSequence()
	for {
		if err := e.waitForFlush(func(current *view) bool { return current.frozen.table == nil || e.Durable() >= sequence }); err != nil {
			return fmt.Errorf("flush storage to sequence=%d: %w", sequence, err)
		}
		if e.Durable() >= sequence {
			return nil
		}
		e.rotateMemtable(0)
	}
}

// waitForFlush is waitUntil, with flushes running at full speed meanwhile.
func (e *Engine) waitForFlush(isReady func(*view) bool) error {
	e.flushWaiterCount.Add(1)
	defer e.flushWaiterCount.Add(-1)
	return e.waitUntil(isReady)
}

// newPacer returns a pacer that writes twice as fast as Apply fills memtables.
func (e *Engine) newPacer(isUrgent func(*view) bool) *pacer {
	return &pacer{
		ctx:            e.ctx,
		bytesPerSecond: float64(max(2*e.applyRate.Load(), minWriteRate)),
		isUrgent:       func() bool { return isUrgent(e.current.Load()) },
		deadline:       time.Now(),
	}
}

// runFlushes flushes frozen memtables until the engine stops.
func (e *Engine) runFlushes() error {
	for {
		e.mutex.Lock()
		err := e.waitUntil(func(current *view) bool {
			return current.frozen.table != nil && current.disk.schedule.backlog < stallBacklog
		})
		current := e.current.Load()
		e.mutex.Unlock()
		if err != nil {
			return err
		}
		for e.IsReclaimUrgent() && !e.isClosed.Load() {
			if !wakeup.Sleep(e.ctx, fsutil.SpaceRetryInterval) {
				return context.Cause(e.ctx)
			}
		}
		if err := e.flushMemtable(current); err != nil {
			return fmt.Errorf("flush storage to position=%s: %w", current.frozenCheckpoint.Position(), err)
		}
	}
}

// flushMemtable writes the frozen memtable of source, which stays alive until
// the commit here replaces it.
func (e *Engine) flushMemtable(source *view) error {
	if err := e.options.SyncLog(source.frozenCheckpoint.Position().Sequence); err != nil {
		return err
	}
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	disk := e.acquireDisk()
	defer disk.release()
	job := e.newFlush(source, disk)
	defer job.release()
	// The commit may remove the open file, which then must take no more records.
	if timed := &e.records[timedFamily]; timed.info.isRemoved(source.frozenHorizons.Time) {
		if err := timed.seal(); err != nil {
			return err
		}
	}
	for _, step := range []func() error{job.writeRuns, job.syncRecords, job.commit, job.sealFullFiles} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
