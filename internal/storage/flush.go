package storage

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/writeset"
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
			return current.frozen.table != nil && current.disk.tree.getMaxRunCount() < stallRunCount
		})
		current := e.current.Load()
		e.mutex.Unlock()
		if err != nil {
			return err
		}
		if err := e.flushMemtable(current); err != nil {
			return fmt.Errorf("flush storage to position=%s: %w", current.frozenCheckpoint.Position(), err)
		}
	}
}

// flushMemtable writes the frozen memtable of source, which stays alive until
// the commit here replaces it.
func (e *Engine) flushMemtable(source *view) error {
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	firstAddress := e.records.nextAddress
	flushed, err := e.writeMemtable(source)
	if err != nil {
		return err
	}
	if flushed != nil {
		defer flushed.release()
	}
	var records *recordFile
	if e.records.nextAddress > firstAddress {
		if records, err = e.records.sync(); err != nil {
			return err
		}
		defer records.file.release()
	}
	err = e.changeDisk(source.frozen.elements, func(next *diskContents) {
		next.checkpoint = source.frozenCheckpoint
		if flushed != nil {
			next.runs = append(next.runs, flushed)
		}
		if last := len(next.recordFiles) - 1; records != nil && last >= 0 && next.recordFiles[last].Number == records.Number {
			next.recordFiles[last].Size = records.Size
		} else if records != nil {
			next.recordFiles = append(next.recordFiles, *records)
		}
	})
	if err == nil && records != nil && records.Size >= e.options.tuning.recordFileSize {
		err = e.records.seal()
	}
	return err
}

// writeMemtable appends the records of the frozen memtable to the record file,
// and writes a run of pointers to them and of its other writes.
func (e *Engine) writeMemtable(source *view) (*run, error) {
	pacer := e.newPacer(func(current *view) bool {
		return e.flushWaiterCount.Load() > 0 || current.active.memorySize > e.options.tuning.memtableSize*5/8
	})
	table := source.frozen.table
	plan := runPlan{sequence: source.frozenCheckpoint.Position().Sequence, estimatedEntryCount: table.keyCount, estimatedSize: table.inlineSize}
	var entries merger
	entries.addCursor(&memtableCursor{view: &source.frozen, hasher: source.hasher, remaining: allHashes})
	return e.files.writeRun(plan, pacer, func(add func(entry) error) error {
		var pointer []byte
		return entries.visitEntries(func(next entry) error {
			if next.hasKind(writeset.PutRecord) {
				location, err := e.records.appendRecord(next.encoded, pacer)
				if err != nil {
					return err
				}
				pointer = appendPointer(pointer[:0], next.hash, location)
				next.encoded = pointer
			}
			return add(next)
		})
	})
}

// runMaintenance flushes old writes and grows the cache until the engine stops.
func (e *Engine) runMaintenance() error {
	for {
		select {
		case <-e.ctx.Done():
			return context.Cause(e.ctx)
		case <-e.flushTimer.C:
			e.memtables.replaceSpare(nil) // The load is low.
			e.expireMemtable()
		case <-e.cacheUndersized:
			e.growCache()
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
