package storage

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/writeset"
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
	if err := e.options.SyncLog(source.frozenCheckpoint.Position().Sequence); err != nil {
		return err
	}
	e.flushMutex.Lock()
	defer e.flushMutex.Unlock()
	firstAddress := e.records.nextAddress
	flushed, deletedHashes, err := e.writeMemtable(source)
	if err != nil {
		return err
	}
	if flushed != nil {
		defer flushed.release()
	}
	deletions, err := e.sampleDeletions(deletedHashes)
	if err != nil {
		return err
	}
	var records *recordFile
	if e.records.nextAddress > firstAddress {
		if records, err = e.records.sync(); err != nil {
			return err
		}
		defer records.file.release()
	}
	err = e.changeDisk(func(next *diskContents, batch *pebble.Batch) error {
		next.checkpoint, next.horizon = source.frozenCheckpoint, source.frozenHorizon
		next.hasExpiry = next.hasExpiry || source.frozen.hasExpiry
		if flushed != nil {
			next.runs = append(next.runs, flushed)
		}
		if last := len(next.recordFiles) - 1; records != nil && last >= 0 && next.recordFiles[last].Number == records.Number {
			next.recordFiles[last].Size = records.Size
		} else if records != nil {
			next.recordFiles = append(next.recordFiles, *records)
		}
		next.recordFiles.addDeletions(deletions)
		mark := source.frozen.mark
		mark.EndAddress = e.records.nextAddress
		return errors.Join(addOverlay(batch, source.frozen.elements), addMark(batch, mark))
	})
	if err == nil && records != nil && records.Size >= e.options.tuning.recordFileSize {
		err = e.records.seal()
	}
	return err
}

// writeMemtable appends the records of the frozen memtable to the record file,
// and writes a run of pointers to them and of its other writes.
func (e *Engine) writeMemtable(source *view) (flushed *run, deletedHashes []uint64, err error) {
	// The last hash written measures the flush's progress. If the load rises,
	// the flush speeds up so as to end before the next memtable is 5/8 full.
	var lastHash uint64
	pacer := e.newPacer(func(current *view) bool {
		size := e.options.tuning.memtableSize
		return e.flushWaiterCount.Load() > 0 || current.active.memorySize > size/8+scaleHash(lastHash, size/2)
	})
	table := source.frozen.table
	plan := runPlan{sequence: source.frozenCheckpoint.Position().Sequence, estimatedEntryCount: table.keyCount, estimatedSize: table.inlineSize}
	var entries merger
	entries.addCursor(&memtableCursor{view: &source.frozen, hasher: source.hasher, remaining: allHashes})
	flushed, err = e.files.writeRun(plan, pacer, func(add func(entry) error) error {
		var buffer []byte
		return entries.visitEntries(func(next entry) error {
			lastHash = next.hash
			if next.hasKind(writeset.PutRecord) {
				location, err := e.records.appendRecord(next.encoded, pacer)
				if err != nil {
					return err
				}
				buffer = appendPointer(buffer[:0], next.hash, location)
				next.encoded = buffer
			} else if next.hasKind(writeset.ExpireRecord) {
				var write writeset.Write
				next.decodeWrite(&write)
				deletedHashes = append(deletedHashes, next.hash)
				buffer = appendDigest(buffer[:0], next.hash, getFingerprint(&write))
				next.encoded = buffer
			}
			return add(next)
		})
	})
	return flushed, deletedHashes, err
}
