package storage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"example.com/cascade/internal/model/writeset"
)

// Thresholds on the number of runs in one node.
const (
	// urgentRunCount suspends the pacing of compactions.
	urgentRunCount = fanOut + 2
	// stallRunCount suspends flushes, which bounds the cost of a lookup.
	stallRunCount = 3 * fanOut
)

// runCompactions compacts nodes and maintains the summaries until the engine stops.
func (e *Engine) runCompactions() error {
	return e.repeatOnChange(func() (bool, error) {
		hasLoaded, err := e.adjustSummaries()
		if err != nil {
			return false, err
		}
		if !hasLoaded {
			e.isWarm.Store(true)
		}
		hasCompacted, err := e.compactNextNode()
		return hasLoaded || hasCompacted, err
	})
}

// compaction merges the runs of one node.
type compaction struct {
	engine *Engine
	disk   *diskState
	input  *node
	pacer  *pacer

	outputs []*run
	// garbage lists the records whose pointers the merge dropped.
	garbage map[*recordFile]*newGarbage
}

func (e *Engine) newCompactionPacer() *pacer {
	return e.newPacer(func(current *view) bool { return current.disk.tree.getMaxRunCount() >= urgentRunCount })
}

// compactNextNode prefers a full node, which slows lookups, to one whose deletions
// would free space, and that to one that an earlier release wrote.
func (e *Engine) compactNextNode() (hasCompacted bool, err error) {
	e.garbageMutex.Lock()
	defer e.garbageMutex.Unlock()
	disk := e.acquireDisk()
	defer disk.release()
	input := cmp.Or(disk.tree.deletionNode, disk.tree.outdatedNode)
	if disk.tree.getMaxRunCount() >= fanOut {
		input = disk.tree.fullestNode
	}
	if input == nil {
		return false, nil
	}
	job := compaction{engine: e, disk: disk, input: input, pacer: e.newCompactionPacer(), garbage: map[*recordFile]*newGarbage{}}
	if err := job.execute(); err != nil {
		return false, fmt.Errorf("compact storage node at depth=%d first_hash=%016x: %w", input.Depth, input.FirstHash, err)
	}
	return true, nil
}

func (c *compaction) execute() error {
	for _, plan := range c.planOutputs() {
		output, err := c.writeOutput(plan)
		if errors.Is(err, ErrCorrupt) {
			return c.blockInput()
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

// blockInput abandons a compaction that has met damage. The node's runs then
// accumulate, which slows its lookups but never stops Apply.
func (c *compaction) blockInput() error {
	for _, output := range c.outputs {
		output.file.isObsolete.Store(true)
	}
	return c.engine.changeDisk(func(next *diskContents, _ *pebble.Batch) error {
		next.blockedNodes = append(slices.Clip(next.blockedNodes), c.input.hashPrefix)
		return nil
	})
}

// planOutputs keeps a small result in the node, and splits a large one.
// Many deletions move down whatever their size, to meet what they delete.
func (c *compaction) planOutputs() []runPlan {
	whole := runPlan{prefix: c.input.hashPrefix, sequence: c.input.runs[0].Sequence, isOldest: c.input.isLeaf()}
	for _, input := range c.input.runs {
		whole.estimatedEntryCount += input.EntryCount
		whole.estimatedSize += input.SummaryOffset
	}
	isSplit := whole.estimatedSize >= c.engine.options.tuning.splitSize || c.input.hasManyDeletions && !c.input.isLeaf()
	if !isSplit || c.input.Depth == maxDepth {
		return []runPlan{whole}
	}
	plans := make([]runPlan, fanOut)
	for index := range plans {
		plans[index] = runPlan{whole.prefix.getChild(index), whole.sequence, whole.estimatedEntryCount / fanOut, whole.estimatedSize / fanOut, whole.isOldest}
	}
	return plans
}

func (c *compaction) writeOutput(plan runPlan) (*run, error) {
	entries := merger{records: c.disk.recordFiles, visitShadowed: c.addGarbage}
	entries.addRuns(c.input.runs, plan.prefix.getRange(), c.engine.options.tuning.keyHasher)
	return c.engine.files.writeRun(plan, c.pacer, entries.visitEntries)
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
	next.runs = append(slices.DeleteFunc(next.runs, func(live *run) bool { return slices.Contains(c.input.runs, live) }), c.outputs...)
	for source, garbage := range c.garbage {
		file := next.recordFiles.findFile(source.Address)
		file.Garbage.Size += garbage.Size
		file.Garbage.Sum.add(garbage.Sum)
		err = errors.Join(err, garbage.addList(batch, file.Number))
	}
	if len(next.recordFiles) > 0 {
		// The last file stays: a flush may be appending to it.
		lastNumber := next.recordFiles[len(next.recordFiles)-1].Number
		next.recordFiles = slices.DeleteFunc(next.recordFiles, func(file recordFile) bool {
			return file.Garbage.Size+file.Packed.DroppedSize == file.Size && file.Number != lastNumber
		})
	}
	return err
}
