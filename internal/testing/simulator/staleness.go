package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/replication/protocol"
)

// convertToClock gives each node's monotonic clock another origin, and a rate within 0.04% of the true one.
func (n *node) convertToClock(at time.Duration) time.Duration {
	return time.Duration(n.index)*time.Hour + at + at/2500*time.Duration(n.index%3-1)
}

// recordCommitTimes notes when the sequences that have just joined the history were committed.
func (b *branch) recordCommitTimes(now time.Duration) {
	for len(b.commitTimes) < len(b.history) {
		b.commitTimes = append(b.commitTimes, now)
	}
}

// checkCurrentAt checks that a node lacks no frame that was committed before it claims to have been current (T7).
func (c *checker) checkCurrentAt(p *process, state *protocol.FeedState) {
	next, epoch := int(state.Commit)+1, state.Stamp.Epoch
	if len(c.branches) > 1 && p.directory.State().Election != nil {
		epoch = max(epoch, p.directory.State().Election.Origin.Epoch)
	}
	// A node that is catching up may not know yet that its parent is on a later branch.
	for _, b := range slices.Backward(c.branches) {
		if next >= len(b.commitTimes) {
			return
		}
		excess := time.Duration(state.CurrentAt-protocol.ClockOrigin) - p.convertToClock(b.commitTimes[next])
		if excess <= 0 {
			return
		}
		if b.firstEpoch <= epoch {
			c.failf("T7", "node=%s lacks sequence=%d, and claims to have been current %v after its commit", p.id, next, excess)
		}
	}
}
