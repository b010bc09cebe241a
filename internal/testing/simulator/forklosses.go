package simulator

import (
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

// RunForkLosses is RunSplits for one split whose source, child or both lose their home region within moments of the fork.
// The survivors of each side have fallen behind at a time of their own.
func RunForkLosses(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	counters := &counters{cluster: c}
	err := c.runForkLoss(counters.start, counters.checkCounters)
	return c.statistics, err
}

// runForkLoss takes the arguments of runSplits.
func (c *cluster) runForkLoss(startLoad, check func()) error {
	config := drawConfig(c.random)
	config.voterCount, config.relayCount, config.readerCount, config.minAckSetSize = 3, 1, 1, 2
	config.rule, config.hasRemoteVoter, config.hasDistantZones, config.formatVersion = durability.Majority, false, true, shard.MaxFormatVersion
	config.retentionSize = max(config.retentionSize, 16384)
	source := c.addShard(config)
	source.startController()
	return c.run(func() {
		startLoad()
		sp := c.startReadySplit(source)
		// The call follows at most this much later, and the fork soon after it.
		delay := c.drawDuration(0, 4*config.regionLatency)
		sp.stoppedUntil = c.now + delay + monitorInterval
		c.schedule(delay, func() { sp.callSource(sp.observe(), (*protocol.Replica).RequestFork) })
		sp.calledAt = c.now
		lossAt := delay + c.drawSkewedDuration(200*time.Millisecond)
		for _, s := range drawElement(c.random, []*simulation{source}, []*simulation{sp.child}, []*simulation{source, sp.child}, []*simulation{source, sp.child}) {
			c.schedule(c.drawDuration(0, lossAt), func() { s.cutOffDistantRegion(lossAt) })
			c.schedule(lossAt, func() { s.loseRegion(c.drawDuration(6*time.Second, 12*time.Second)) })
		}
		if c.drawChance(0.5) { // Otherwise the child's survivors take what they lack before their forced failover.
			c.schedule(c.drawDuration(delay, lossAt), func() { c.links.cutUntil[[2]int{sp.request.Source, sp.request.Child}] = c.now + 4*time.Second })
		}
		if c.drawChance(0.5) {
			sp.stoppedUntil += 3 * time.Second
		}
		c.runFor(8 * time.Second)
		c.finishSplits()
		check()
	})
}

func (s *simulation) cutOffDistantRegion(duration time.Duration) {
	for _, distant := range slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.region == homeRegion }) {
		for _, other := range s.listVoters() {
			s.network.cutBothWays(distant.index, other.index, duration+time.Second)
		}
	}
}

// loseRegion switches off the home region for duration, and forces a failover meanwhile.
func (s *simulation) loseRegion(duration time.Duration) {
	s.tracef("FAULT", "lose the home region duration=%s", duration)
	for _, n := range s.nodes {
		if n.region == homeRegion {
			n.losePower(duration)
		}
	}
	s.schedule(s.drawDuration(2500*time.Millisecond, 3*time.Second), s.forceFailover) // It is refused while a survivor has recently streamed commits.
}

// startReadySplit returns a split of source whose controller is about to ask for the fork.
func (c *cluster) startReadySplit(source *simulation) *splitter {
	var sp *splitter
	c.runUntil(resumeTimeout, func() bool {
		sp = c.startSplit(source)
		return sp != nil
	})
	for deadline := c.now + resumeTimeout; sp.getState().Phase == topology.SplitCopying; c.runFor(time.Millisecond) {
		if c.now > deadline {
			source.failf("convergence", "the split has not forked: %s", sp.observe().Advance().Pending)
		}
	}
	return sp
}
