package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/writeset"
)

// runCompactions compacts nodes until the engine stops.
func (e *Engine) runCompactions() error {
	return e.repeatOnChange(func() (hasProgress bool, err error) {
		if hasProgress, err = e.compactNextNode(); err == nil && !hasProgress && e.current.Load().disk.schedule.minPostponedSize > 0 {
			return wakeup.Sleep(e.ctx, fsutil.SpaceRetryInterval), nil
		}
		return hasProgress, err
	})
}

// compaction merges adjacent runs of one node.
type compaction struct {
	engine *Engine
	disk   *diskState
	node   *node
	inputs []*run
	pacer  *pacer

	outputs []*run
	// garbage lists the records whose pointers the merge dropped.
	garbage map[*recordFile]*newGarbage
}

func (e *Engine) newCompactionPacer() *pacer {
	return e.newPacer(func(current *view) bool { return current.disk.schedule.backlog >= urgentBacklog || e.IsReclaimUrgent() })
}

func (e *Engine) compactNextNode() (hasCompacted bool, err error) {
	e.garbageMutex.Lock()
	defer e.garbageMutex.Unlock()
	disk := e.acquireDisk()
	defer disk.release()
	next := disk.schedule.nextNode
	if limit, isChanged := e.findCompactionLimit(disk.schedule); isChanged {
		return true, e.changeDisk(func(contents *diskContents, _ *pebble.Batch) error {
			contents.maxCompactionSize = limit
			return nil
		})
	}
	if next == nil {
		return false, nil
	}
	job := compaction{engine: e, disk: disk, node: next, inputs: disk.schedule.nextInputs, pacer: e.newCompactionPacer(), garbage: map[*recordFile]*newGarbage{}}
	if err := job.execute(); err != nil {
		return false, fmt.Errorf("compact storage node of family=%d at depth=%d first_hash=%016x: %w", next.Family, next.Depth, next.FirstHash, err)
	}
	return true, nil
}

func (c *compaction) execute() error {
	for _, plan := range c.planOutputs() {
		output, err := c.writeOutput(plan)
		if errors.Is(err, ErrCorrupt) {
			return c.blockNode()
		} else if err != nil {
			return err
		}
		if output != nil {
			defer output.release()
			c.outputs = append(c.outputs, output)
		}
	}
	return c.engine.changeDisk(c.editContents)
}

// blockNode abandons a compaction that has met damage. The node's runs then
// accumulate, which slows its lookups but never stops Apply.
func (c *compaction) blockNode() error {
	for _, output := range c.outputs {
		output.file.isObsolete.Store(true)
	}
	return c.engine.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		if c.engine.Damage() != nil { // Otherwise a repair has come first.
			next.blockedNodes = append(slices.Clip(next.blockedNodes), c.node.nodeID)
		}
		return nil
	})
}

// planOutputs keeps a small result in the node, and splits a large one.
// Many deletions move down whatever their size, to meet what they delete.
func (c *compaction) planOutputs() []runPlan {
	whole := runPlan{nodeID: c.node.nodeID, sequence: c.inputs[0].Sequence}
	for _, input := range c.inputs {
		whole.keys.add(input.Keys)
		whole.estimate.add(input.EntryCount, input.SummaryOffset)
	}
	if c.inputs[len(c.inputs)-1] != c.node.runs[len(c.node.runs)-1] {
		return []runPlan{whole} // The result must stay above the node's older runs, and keep its deletions for them.
	}
	whole.isOldest = c.node.isLeaf() && !c.disk.awaitsOlderRuns(whole.Family)
	isSplit := whole.estimate.size >= c.engine.options.tuning.splitSize || c.node.hasManyDeletions && !c.node.isLeaf()
	if !isSplit || whole.Depth == c.disk.getMaxDepth(whole.Family) {
		return []runPlan{whole}
	}
	whole.estimate = runEstimate{whole.estimate.entryCount / fanOut, whole.estimate.size / fanOut}
	plans := slices.Repeat([]runPlan{whole}, fanOut)
	for index := range plans {
		plans[index].hashPrefix = whole.getChild(index)
	}
	return plans
}

func (c *compaction) writeOutput(plan runPlan) (*run, error) {
	entries := merger{records: c.disk.recordFiles, timeHorizon: c.disk.horizons.Time, visitShadowed: c.addGarbage}
	entries.addRuns(c.inputs, plan.getRange(), c.engine.options.tuning.keyHasher)
	writer := runWriter{runPlan: plan, store: c.engine.files, pacer: c.pacer}
	return writer.finish(entries.visitEntries(func(next entry) error {
		isOnlyHiding := next.hasKind(writeset.Delete) || c.disk.areValuesSeparate() && c.disk.getOwner(next) != plan.Family
		if plan.isOldest && isOnlyHiding || next.isRemoved(entries.timeHorizon) {
			return nil
		}
		return writer.add(next)
	}))
}

func (c *compaction) addGarbage(location recordLocation, write *writeset.Write) {
	file := c.disk.recordFiles.findFile(location.address)
	garbage := c.garbage[file]
	if garbage == nil {
		garbage = &newGarbage{}
		c.garbage[file] = garbage
	}
	garbage.Size += int64(location.size)
	garbage.Sum.addStored(write)
	garbage.addresses = append(garbage.addresses, location.address)
}

func (c *compaction) editContents(next *diskContents, batch *pebble.Batch) (err error) {
	next.runs = append(listMissing(next.runs, c.inputs, (*run).getNumber), c.outputs...)
	for source, garbage := range c.garbage {
		file := next.recordFiles.findFile(source.Address)
		if file == nil {
			continue // It has expired meanwhile.
		}
		file.Garbage.Size += garbage.Size
		file.Garbage.Sum.add(garbage.Sum)
		if file.Garbage.Size+file.Packed.DroppedSize == file.Size && !next.recordFiles.isLast(file) {
			next.recordFiles = slices.DeleteFunc(next.recordFiles, func(live recordFile) bool { return live.Address == source.Address })
		} else {
			err = errors.Join(err, garbage.addList(batch, file.Number))
		}
	}
	return err
}
