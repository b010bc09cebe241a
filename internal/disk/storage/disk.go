package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// summaryLoadSize bounds the summaries that one step loads, and so the time
// for which Open blocks.
const summaryLoadSize = 256 << 20

// diskState is an immutable view of everything that has been flushed.
type diskState struct {
	resource
	diskContents
	tree     *tree
	elements pebbleReader
}

// newDiskState pairs contents with Pebble's current elements. The caller holds
// e.commitLock.
func (e *Engine) newDiskState(contents diskContents) *diskState {
	var members []*resource
	for _, live := range contents.runs {
		members = live.appendResources(members)
	}
	for _, live := range contents.recordFiles {
		members = append(members, &live.file.resource)
	}
	snapshot, releaseMembers := e.catalog.db.NewSnapshot(), retainAll(members)
	disk := &diskState{diskContents: contents, tree: newTree(contents.runs, contents.blockedNodes), elements: pebbleReader{snapshot}}
	disk.initialize(func() {
		_ = snapshot.Close() // Never fails.
		releaseMembers()
	})
	return disk
}

// acquireDisk returns the current diskState to a background job, which
// releases it. Unlike a view, it keeps no memtable alive.
func (e *Engine) acquireDisk() *diskState {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	disk := e.current.Load().disk
	disk.retain()
	return disk
}

// useDisk is acquireDisk for a caller outside the engine. Close waits for use.
func (e *Engine) useDisk(use func(*diskState) error) error {
	current, err := e.acquireView()
	if err != nil {
		return err
	}
	disk := current.disk
	e.versions.Add(1)
	defer e.versions.Done()
	disk.retain()
	defer disk.release()
	current.release()
	return use(disk)
}

// changeDisk lets edit modify a copy of the current contents, commits the
// result together with what edit has added to the batch, and shows it to readers.
func (e *Engine) changeDisk(edit func(*diskContents, *pebble.Batch) error) error {
	e.commitLock <- struct{}{}
	defer func() { <-e.commitLock }()
	if err := context.Cause(e.ctx); err != nil {
		return err // After a failed commit, Pebble may be ahead of the current state.
	}
	previous := e.acquireDisk()
	defer previous.release()
	next, batch := previous.diskContents, e.catalog.db.NewBatch()
	defer batch.Close()
	next.runs, next.recordFiles = slices.Clone(next.runs), slices.Clone(next.recordFiles)
	if err := edit(&next, batch); err != nil {
		return err
	}
	if err := e.catalog.commit(e.ctx, &previous.diskContents, &next, batch); err != nil {
		e.fail(err)
		return err
	}
	markObsolete(previous.listFiles(), next.listFiles())
	disk := e.newDiskState(next)
	defer disk.release()

	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.replaceVersion(func(next *view) {
		if next.disk = disk; disk.checkpoint.Position() == next.frozenCheckpoint.Position() {
			next.frozen = memtableView{}
		}
	})
	return nil
}

func markObsolete(previous, next []*dataFile) {
	isLive := make(map[*dataFile]bool, len(next))
	for _, file := range next {
		isLive[file] = true
	}
	for _, file := range previous {
		if !isLive[file] {
			file.isObsolete.Store(true)
		}
	}
}

// adjustSummaries keeps as many summaries in memory as the budget allows,
// nearest the root first: those runs are on the most paths. It reports whether
// it changed anything, in which case more may remain to be loaded.
func (e *Engine) adjustSummaries() (isChanged bool, err error) {
	disk := e.acquireDisk()
	defer disk.release()
	tuning := e.options.tuning
	availableSize := int(e.options.MemoryBudget-tuning.elementCacheSize) - 2*tuning.memtableSize - e.current.Load().cache.getSize()
	replacements, loadedSize := map[*run]*run{}, 0
	for _, live := range disk.runs {
		replacement := run{runInfo: live.runInfo, file: live.file}
		switch availableSize -= live.getSummarySize(); {
		case availableSize < 0 && live.summary != nil:
			replacements[live] = &replacement
		case availableSize >= 0 && live.summary == nil && loadedSize < summaryLoadSize && live.file.getDamage() == nil:
			if replacement.summary, err = live.getBuckets().loadSummary(); errors.Is(err, ErrCorrupt) {
				continue // Lookups work without it.
			} else if err != nil {
				return false, err
			}
			defer replacement.summary.release()
			replacements[live] = &replacement
			loadedSize += live.getSummarySize()
		}
	}
	if len(replacements) == 0 {
		return false, nil
	}
	return true, e.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		for index, live := range next.runs {
			if replacement := replacements[live]; replacement != nil {
				next.runs[index] = replacement
			}
		}
		return nil
	})
}
