package simulator

import (
	"time"

	"example.com/cascade/internal/replication/protocol"
)

// convertToClock gives each node's monotonic clock another origin, and a rate within 0.04% of the true one.
func (n *node) convertToClock(at time.Duration) time.Duration {
	return time.Duration(n.index)*time.Hour + at + at/2500*time.Duration(n.index%3-1)
}

// recordCommitTimes notes when the sequences that have just joined the history were committed.
func (c *checker) recordCommitTimes() {
	for len(c.commitTimes) < len(c.history) {
		c.commitTimes = append(c.commitTimes, c.now)
	}
}

// checkCurrentAt checks that a node lacks no frame that was committed before it claims to have been current (T7).
func (c *checker) checkCurrentAt(p *process, state *protocol.FeedState) {
	next := int(state.Commit) + 1
	if next >= len(c.commitTimes) {
		return
	}
	if excess := time.Duration(state.CurrentAt-protocol.ClockOrigin) - p.convertToClock(c.commitTimes[next]); excess > 0 {
		c.failf("T7", "node=%s lacks sequence=%d, and claims to have been current %v after its commit", p.id, next, excess)
	}
}
