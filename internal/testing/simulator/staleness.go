package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/replication/tree"
)

// convertToClock gives each node's monotonic clock another origin, and a rate within 0.04% of the true one.
func (n *node) convertToClock(at time.Duration) time.Duration {
	return time.Duration(n.clockIndex)*time.Hour + at + at/2500*time.Duration(n.clockIndex%3-1)
}

// recordCommitTimes notes when the sequences that have just joined the history were committed.
func (b *branch) recordCommitTimes(now time.Duration) {
	for len(b.commitTimes) < len(b.history) {
		b.commitTimes = append(b.commitTimes, now)
	}
}

// checkCurrentAt checks that a node lacks no frame that was committed before it claims to have been current (T7).
func (c *checker) checkCurrentAt(p *process, state *tree.ParentState) {
	next, claimedAt := int(state.Commit)+1, time.Duration(state.CurrentAt-tree.ClockOrigin)
	getExcess := func(b *branch) time.Duration {
		if next >= len(b.commitTimes) {
			return 0
		}
		return claimedAt - p.convertToClock(b.commitTimes[next])
	}
	position := c.findAncestor(p.log.Last(), state.Commit)
	own := c.findBranch(max(state.Stamp.Epoch, p.getOriginEpoch()))
	excess := getExcess(own)
	if index := slices.IndexFunc(c.branches, func(b *branch) bool { return b.contains(position) }); index >= 0 && !own.contains(position) {
		excess = max(excess, getExcess(c.branches[index]))
	}
	// A node that is catching up may not know yet that its parent is on a later branch.
	isCurrentWith := func(b *branch) bool {
		return b.firstEpoch > own.firstEpoch && b.contains(position) && getExcess(b) <= 0
	}
	if excess > 0 && !slices.ContainsFunc(c.branches, isCurrentWith) {
		c.failf("T7", "node=%s lacks sequence=%d, and claims to have been current %v after its commit", p.id, next, excess)
	}
}
