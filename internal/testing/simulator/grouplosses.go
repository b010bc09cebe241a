package simulator

import (
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// burstDuration spans the five commits of a request with several legs.
const burstDuration = 300 * time.Millisecond

// RunGroupLosses is RunLosses for three shards, of which several lose their last writes at almost the
// same time, during a burst of requests with several legs. Each loss thus cuts some request at each of its steps.
func RunGroupLosses(seed uint64, trace io.Writer) (Statistics, error) {
	return newCluster(newEnvironment(newRandom(seed), trace)).runGroupLosses()
}

// RunLegRetries is RunGroupLosses with clients that repeat single legs of the lost requests before the repair.
func RunLegRetries(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.payers.hasFullAccounts, c.afterFaults = false, c.retryLostLegs
	return c.runGroupLosses()
}

// retryLostLegs sends legs of half-paid requests as TRANSFERs. Their payees exist and have room, so that none is refunded.
func (c *cluster) retryLostLegs() {
	l := c.readLedger()
	for _, p := range c.payers.payments {
		if !slices.ContainsFunc(p.legs, func(moved *leg) bool { return len(l.getMovements(moved).credits) > len(l.getMovements(moved).debits) }) {
			continue
		}
		for _, moved := range p.legs {
			if moved.isRetriedAlone = len(l.balances[moved.to]) > 0 && c.drawChance(0.7); moved.isRetriedAlone {
				c.payers.sendWithRetries(moved.key, fmt.Sprintf("TRANSFER %s %s %s %d", moved.key, moved.from.key, moved.to.key, moved.amount), retryCount, func(r reply) {
					if hasReply([]reply{r}, "[ok") {
						c.statistics["leg_paid_before_repair"]++
					}
				})
			}
		}
	}
}

func (c *cluster) runGroupLosses() (Statistics, error) {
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
