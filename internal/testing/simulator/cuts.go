package simulator

import (
	"time"

	"example.com/cascade/internal/model/shardclock"
)

func (c *cluster) recordClockOffset(n *node) {
	c.minClockOffset, c.maxClockOffset = min(c.minClockOffset, n.clockOffset), max(c.maxClockOffset, n.clockOffset)
}

// hasBoundedClocks reports whether no two clocks have differed by so much that cuts by time promise nothing.
func (c *cluster) hasBoundedClocks() bool {
	return c.maxClockOffset-c.minClockOffset < shardclock.MaxHybridLead
}

// checkFrameTimes checks that the frames up to any time are a prefix of their shard's history.
func (l *ledger) checkFrameTimes() {
	if !l.hasBoundedClocks() {
		return
	}
	for shardIndex, s := range l.shards {
		var previous time.Time
		for _, position := range s.checker.history {
			f := s.clusterShard.frames[position].Frame
			if f == nil {
				continue
			}
			if f.Time().Before(previous) && s.checker.adoptedFrameCount == 0 {
				l.failf("time-cut", "frame=%s of shard=%d is %s older than its predecessor", position, shardIndex, previous.Sub(f.Time()))
			}
			previous = f.Time()
		}
	}
}
