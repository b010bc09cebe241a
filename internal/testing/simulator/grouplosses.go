package simulator

import (
	"io"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// burstDuration spans the five commits of a request with several legs.
const burstDuration = 300 * time.Millisecond

// RunGroupLosses is RunLosses for three shards, of which several lose their last writes at almost the
// same time, during a burst of requests with several legs. Each loss thus cuts some request at each of its steps.
func RunGroupLosses(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.payers.atomicShare, c.links.addedLatency = 0.9, drawMilliseconds(c.random, 0, 20, 60)
	burstAt := c.drawDuration(1500*time.Millisecond, 3*time.Second)
	c.schedule(burstAt, c.payers.sendBurst)
	if c.drawChance(0.5) { // A repair may then precede another shard's forced failover.
		c.startScript(func() { c.reconcileDuringFaults(true) })
	}
	return c.runShards(3, func(config config) func() {
		config.formatVersion = shard.MaxFormatVersion
		if len(c.shards) == 2 && c.drawChance(0.7) {
			return c.addShard(config).stopFaults
		}
		config.voterCount, config.rule, config.minAckSetSize = 5, durability.Majority, 2
		s := c.addShardWithController(config)
		return func() {
			s.runFor(burstAt + s.drawDuration(0, burstDuration))
			if primary := s.findPrimary(); primary != nil {
				primary.loseLeadingVoters()
			}
			s.repairMachines()
			s.controller.checkRecovery()
		}
	})
}

// sendBurst also opens the late accounts, so that a loss can remove a payee that has given its promise.
func (p *payers) sendBurst() {
	const requestCount = 60
	for range requestCount {
		p.schedule(p.drawDuration(0, burstDuration), func() { p.sendPayment(p.drawPayment(), retryCount) })
	}
	for _, a := range p.accounts {
		if !a.isPayer {
			p.schedule(p.drawDuration(0, burstDuration), func() { p.openAccount(a) })
		}
	}
}
