package storage

import (
	"cmp"
	"slices"
)

const (
	// urgentBacklog suspends the pacing of compactions.
	urgentBacklog = fanOut + 2
	// stallBacklog suspends flushes, which bounds the cost of a lookup.
	stallBacklog = 3 * fanOut
	// timedSpareRunCount further runs may gather in a node of timedFamily, where they
	// cost a lookup little. A leaf is compacted only then, so that each of its runs
	// covers an eighth of the retained time or less, and expires soon after its first key.
	timedSpareRunCount = 7 * fanOut
	// deletionShare bounds the entries that a deletion causes to be rewritten, per level.
	deletionShare = 32
)

// The reasons to compact a node, in rising priority. A full node adds its backlog.
const (
	noPriority = iota
	// parityPriority rewrites the runs of earlier releases.
	parityPriority
	deletionPriority
	fullPriority
)

// schedule is the compaction work that the trees of one diskState need.
type schedule struct {
	// nextNode is nil if no compaction is due. nextInputs are adjacent runs of it, newest first.
	nextNode   *node
	nextInputs []*run
	priority   int
	// backlog is the largest number of runs in a node, without spare ones.
	backlog int
	// debtSize is the size of the runs that are due for compaction.
	debtSize int64
	// maxInputSize bounds what one compaction writes.
	maxInputSize int64
	// minPostponedSize is the least input of the compactions that wait for space, or 0.
	minPostponedSize int64
}

// addNode adds the work in current and its descendants, and returns their number of entries.
func (s *schedule) addNode(current *node, contents *diskContents, splitSize int64) (entryCount int) {
	for _, child := range current.children {
		if child != nil {
			entryCount += s.addNode(child, contents, splitSize)
		}
	}
	priority, deletionCount := noPriority, 0
	for _, member := range current.runs {
		if entryCount, deletionCount = entryCount+member.EntryCount, deletionCount+member.DeletionCount; !member.hasParity() {
			priority = parityPriority
		}
	}
	if slices.Contains(contents.blockedNodes, current.nodeID) {
		return entryCount
	}
	current.hasManyDeletions = deletionCount*deletionShare > entryCount && !contents.awaitsOlderRuns(current.Family)
	if current.hasManyDeletions {
		priority = deletionPriority
	}
	inputs, backlog := current.selectInputs(), current.getBacklog()
	inputSize := sumFileSizes(inputs)
	if backlog >= fanOut || len(current.runs) >= fanOut && !current.isLeaf() {
		priority, s.debtSize = fullPriority+backlog, s.debtSize+inputSize
	}
	s.maxInputSize = max(s.maxInputSize, inputSize)
	// The runs of a postponed node accumulate, but stop no flush: deletions must reach the disk to free space.
	if limit := contents.maxCompactionSize; priority > noPriority && limit > 0 && inputSize > limit {
		var requiredSize int64
		inputs, requiredSize = current.selectPartialInputs(contents, splitSize)
		if s.minPostponedSize = min(cmp.Or(s.minPostponedSize, requiredSize), requiredSize); inputs == nil {
			return entryCount
		}
		backlog = 0
	}
	// Among equals an ancestor comes first, because its runs are on more paths.
	if priority > s.priority || priority == s.priority && priority > noPriority && current.Depth < s.nextNode.Depth {
		s.nextNode, s.nextInputs, s.priority = current, inputs, priority
	}
	s.backlog = max(s.backlog, backlog)
	return entryCount
}

func (n *node) getBacklog() int {
	if n.Family == timedFamily {
		return max(len(n.runs)-timedSpareRunCount, 0)
	}
	return len(n.runs)
}

func sumFileSizes(runs []*run) (size int64) {
	for _, member := range runs {
		size += member.getFileSize()
	}
	return size
}

// selectInputs returns the runs that the node's next compaction merges, newest first.
// They are its oldest, so the result may move to its children.
func (n *node) selectInputs() []*run {
	if n.Family == timedFamily && !n.hasManyDeletions {
		return n.runs[max(len(n.runs)-fanOut, 0):]
	}
	return n.runs
}

// selectPartialInputs returns some of the runs of a node whose compaction exceeds contents.maxCompactionSize, or nil.
// requiredSize is the least limit above that at which the node should be considered again.
//
// It prefers the oldest runs, if they are large enough to move to the children. The node thereby
// drains, and overwrites meet the values that they replace in nodes whose runs are smaller.
// Otherwise it merges fanOut or more runs in place, which drops what they overwrite in each other.
func (n *node) selectPartialInputs(contents *diskContents, splitSize int64) (inputs []*run, requiredSize int64) {
	limit := contents.maxCompactionSize
	if requiredSize = sumFileSizes(n.selectInputs()); n.Family == timedFamily {
		return nil, requiredSize // Its keys are written once, and its runs must each cover a short time.
	}
	canFit := func(candidates []*run) bool {
		size := sumFileSizes(candidates)
		if size > limit {
			requiredSize = min(requiredSize, size)
		}
		return size <= limit
	}
	var entriesSize int64
	for first := len(n.runs) - 1; first >= 0 && n.Depth < contents.getMaxDepth(n.Family); first-- {
		if entriesSize += n.runs[first].SummaryOffset; entriesSize < splitSize {
			continue
		}
		if canFit(n.runs[first:]) {
			return n.runs[first:], requiredSize
		}
		break
	}
	for first := 0; first+fanOut <= len(n.runs); first++ {
		if canFit(n.runs[first : first+fanOut]) {
			return n.runs[first : first+fanOut], requiredSize
		}
	}
	return nil, requiredSize
}
