package storage

import (
	"context"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// diskState is an immutable view of everything that has been flushed.
type diskState struct {
	resource
	diskContents
	// requiredRunCount is the result of sortRuns.
	requiredRunCount int
	trees            [familyCount]*node
	schedule         schedule
	elements         pebbleReader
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
	disk := &diskState{diskContents: contents, trees: newTrees(contents.runs), elements: pebbleReader{snapshot}}
	disk.requiredRunCount = sortRuns(disk.runs, e.options.MemoryBudget/recentSummaryShare)
	for _, root := range disk.trees {
		disk.schedule.addNode(root, &contents, e.options.tuning.splitSize)
	}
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
	for _, file := range listMissing(previous.listFiles(), next.listFiles(), func(file *dataFile) *dataFile { return file }) {
		file.isObsolete.Store(true)
	}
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

// listMissing returns the items whose keys none of others has.
func listMissing[Item any, Key comparable](items, others []Item, getKey func(Item) Key) (missing []Item) {
	isPresent := make(map[Key]bool, len(others))
	for _, other := range others {
		isPresent[getKey(other)] = true
	}
	for _, item := range items {
		if !isPresent[getKey(item)] {
			missing = append(missing, item)
		}
	}
	return missing
}
