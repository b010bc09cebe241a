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
	// nextNode is nil if no compaction is due.
	nextNode *node
	priority int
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
func (s *schedule) addNode(current *node, contents *diskContents) (entryCount int) {
	for _, child := range current.children {
		if child != nil {
			entryCount += s.addNode(child, contents)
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
	inputSize, backlog := current.getInputSize(), current.getBacklog()
	if backlog >= fanOut || len(current.runs) >= fanOut && !current.isLeaf() {
		priority, s.debtSize = fullPriority+backlog, s.debtSize+inputSize
	}
	s.maxInputSize = max(s.maxInputSize, inputSize)
	// The runs of a postponed node accumulate, but stop no flush: deletions must reach the disk to free space.
	if limit := contents.maxCompactionSize; priority > noPriority && limit > 0 && inputSize > limit {
		s.minPostponedSize = min(cmp.Or(s.minPostponedSize, inputSize), inputSize)
		return entryCount
	}
	// Among equals an ancestor comes first, because its runs are on more paths.
	if priority > s.priority || priority == s.priority && priority > noPriority && current.Depth < s.nextNode.Depth {
		s.nextNode, s.priority = current, priority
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

func (n *node) getInputSize() (size int64) {
	for _, input := range n.selectInputs() {
		size += input.getFileSize()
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
