package storage

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/writeset"
)

// Thresholds on the number of runs in one node.
const (
	// urgentRunCount suspends the pacing of compactions.
	urgentRunCount = fanOut + 2
	// stallRunCount suspends flushes, which bounds the cost of a lookup.
	stallRunCount = 3 * fanOut
)

// runCompactions compacts the fullest node and maintains the summaries until
// the engine stops.
func (e *Engine) runCompactions() error {
	for {
		before := e.current.Load()
		hasLoaded, err := e.adjustSummaries()
		if err != nil {
			return err
		}
		hasCompacted, err := e.compactFullestNode()
		if err != nil {
			return err
		}
		e.mutex.Lock()
		err = e.waitUntil(func(current *view) bool { return hasLoaded || hasCompacted || current.version != before.version })
		e.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// compaction merges the runs of one node.
type compaction struct {
	engine *Engine
	disk   *diskState
	input  *node
	pacer  *pacer

	outputs []*run
	// garbage lists the records whose pointers the merge dropped, by file address.
	garbage map[int64]recordGarbage
}

func (e *Engine) compactFullestNode() (hasCompacted bool, err error) {
	disk := e.acquireDisk()
	defer disk.release()
	if disk.tree.getMaxRunCount() < fanOut {
		return false, nil
	}
	job := compaction{engine: e, disk: disk, input: disk.tree.fullestNode, garbage: map[int64]recordGarbage{}}
	job.pacer = e.newPacer(func(current *view) bool { return current.disk.tree.getMaxRunCount() >= urgentRunCount })
	if err := job.execute(); err != nil {
		return false, fmt.Errorf("compact storage node at depth=%d first_hash=%016x: %w", job.input.Depth, job.input.FirstHash, err)
	}
	return true, nil
}

func (c *compaction) execute() error {
	for _, plan := range c.planOutputs() {
		output, err := c.writeOutput(plan)
		if err != nil {
			return err
		}
		if output != nil {
			defer output.release()
			c.outputs = append(c.outputs, output)
		}
	}
	return c.engine.changeDisk(nil, c.editContents)
}

// planOutputs keeps a small result in the node, and splits a large one.
func (c *compaction) planOutputs() []runPlan {
	whole := runPlan{prefix: c.input.hashPrefix, sequence: c.input.runs[0].Sequence}
	for _, input := range c.input.runs {
		whole.estimatedEntryCount += input.EntryCount
		whole.estimatedSize += input.SummaryOffset
	}
	if whole.estimatedSize < c.engine.options.tuning.splitSize || c.input.Depth == maxDepth {
		return []runPlan{whole}
	}
	plans := make([]runPlan, fanOut)
	for index := range plans {
		plans[index] = runPlan{whole.prefix.getChild(index), whole.sequence, whole.estimatedEntryCount / fanOut, whole.estimatedSize / fanOut}
	}
	return plans
}

func (c *compaction) writeOutput(plan runPlan) (*run, error) {
	entries := merger{records: c.disk.recordFiles, visitShadowed: c.addGarbage}
	entries.addRuns(c.input.runs, plan.prefix.getRange(), c.engine.options.tuning.keyHasher)
	hasOlderRuns := !c.input.isLeaf()
	return c.engine.files.writeRun(plan, c.pacer, func(add func(entry) error) error {
		return entries.visitEntries(func(next entry) error {
			if !hasOlderRuns && next.hasKind(writeset.Delete) {
				return nil
			}
			return add(next)
		})
	})
}

func (c *compaction) addGarbage(location recordLocation, write *writeset.Write) {
	address := c.disk.recordFiles.findFile(location.address).Address
	garbage := c.garbage[address]
	garbage.Size += int64(location.size)
	garbage.Digest.addKey(write.Key, write.Value)
	c.garbage[address] = garbage
}

func (c *compaction) editContents(next *diskContents) {
	next.runs = append(slices.DeleteFunc(next.runs, func(live *run) bool { return slices.Contains(c.input.runs, live) }), c.outputs...)
	for address, garbage := range c.garbage {
		file := next.recordFiles.findFile(address)
		file.Garbage.Size += garbage.Size
		file.Garbage.Digest.add(garbage.Digest)
	}
	if len(next.recordFiles) > 0 {
		// The last file stays: a flush may be appending to it.
		lastNumber := next.recordFiles[len(next.recordFiles)-1].Number
		next.recordFiles = slices.DeleteFunc(next.recordFiles, func(file recordFile) bool {
			return file.Garbage.Size == file.Size && file.Number != lastNumber
		})
	}
}
