package simulator

import (
	"io"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
)

// RunSplitPayments is RunSplits with the payments and checks of RunCluster. A burst of requests meets each fork.
func RunSplitPayments(seed uint64, trace io.Writer) (Statistics, error) {
	return newCluster(newEnvironment(newRandom(seed), trace)).runSplitPayments()
}

// RunImposedForks is RunSplitPayments with two first shards, in which the first split always loses its fork and its home region.
func RunImposedForks(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	c.needsSurvivors = true
	return c.runSplitPayments()
}

func (c *cluster) runSplitPayments() (Statistics, error) {
	c.payers.tagCount, c.payers.atomicShare, c.links.addedLatency = 4, 0.5, drawMilliseconds(c.random, 5, 20, 60)
	// A blocked amount, which is likely beside such accounts, prevents a split.
	c.payers.hasFullAccounts = c.drawChance(0.3)
	c.payers.retention, c.payers.keepsJournals = drawMilliseconds(c.random, 0, 0, 0, 5000), true
	remainingLossCount, losses := drawElement(c.random, 0, 1, 2), []func(*splitter){c.loseWritesAtFork, (*splitter).loseFork}
	if c.needsSurvivors {
		remainingLossCount, losses = 1, losses[1:]
	}
	c.onForkRequest = func(sp *splitter) (delay time.Duration) {
		if remainingLossCount > 0 && c.needsSurvivors { // The burst then precedes the fork, and is lost with it.
			delay = c.drawDuration(0, 8*c.links.addedLatency)
			sp.stoppedUntil = max(sp.stoppedUntil, c.now+delay)
		}
		if remainingLossCount > 0 {
			remainingLossCount--
			loseWrites := drawElement(c.random, losses...)
			c.startScript(func() { loseWrites(sp) })
		}
		for range min(20, 2*maxPaymentCount-len(c.payers.payments)) {
			c.schedule(c.drawDuration(0, c.links.addedLatency), func() { c.payers.sendPayment(c.payers.drawPayment(), retryCount) })
		}
		return delay
	}
	err := c.runSplits(func() {
		c.payers.start()
		if c.drawChance(0.5) {
			c.startScript(func() { c.reconcileDuringFaults(true) })
		}
	}, c.checkPayments)
	return c.statistics, err
}

// loseWritesAtFork is a script in which some shard loses the writes that follow a fork, or that surround it.
func (c *cluster) loseWritesAtFork(*splitter) {
	c.runFor(c.drawDuration(0, 4*c.links.addedLatency))
	if primary := drawElement(c.random, c.shards...).findPrimary(); primary != nil && primary.hasSlots() {
		primary.loseLeadingVoters()
	}
}

// loseFork is a script in which both sides of a split lose their home region, whose last writes have not left it.
func (sp *splitter) loseFork() {
	lag := sp.drawDuration(500*time.Millisecond, 1500*time.Millisecond)
	sp.tracef("FAULT", "lose_fork split=%s lag=%s", sp.request.ID, lag)
	for _, s := range []*simulation{sp.source, sp.child} {
		for _, home := range s.nodes {
			for _, distant := range s.nodes {
				if home.region == homeRegion && distant.region != homeRegion {
					s.network.cutBothWays(home.index, distant.index, lag+time.Second)
					s.network.cutBothWays(s.network.getStoreIndex(), distant.index, lag) // That is the way to the other side.
				}
			}
		}
	}
	sp.runFor(lag)
	sides := []*simulation{sp.source, sp.child}
	var lostSide *simulation // No node of it survives, so only the operator's consent to a gap recovers the other.
	if sp.needsSurvivors && sp.drawChance(0.3) {
		lostSide = drawElement(sp.random, sp.source, sp.child, sp.child, sp.child)
	}
	for _, n := range slices.Concat(sp.source.nodes, sp.child.nodes) {
		if n.region == homeRegion || n.simulation == lostSide {
			n.losePower(8 * time.Second)
		}
	}
	sp.runFor(2500 * time.Millisecond)
	request := adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true}
	for attempt := range 3 {
		request.AllowUnshared = lostSide != nil && attempt > 0
		for _, s := range sides {
			if !s.isCanceledChild() {
				s.controller.submitRecovery(request)
			}
			sp.runFor(time.Second)
		}
	}
	if sp.needsSurvivors && lostSide == nil && sp.source.hasForcedFailover() && sp.child.hasForcedFailover() {
		sp.loseRepair(drawElement(sp.random, sides[1:], sides[1:], sides[:1], sides))
	}
}

// loseRepair repairs the channels while the readers of each of sides are cut off from its voters, and then forces failovers to those readers.
func (sp *splitter) loseRepair(sides []*simulation) {
	const duration = 15 * time.Second
	isHealthy := func(s *simulation) bool {
		view := s.observeOwnShard()
		return view.IsWritable() && !slices.ContainsFunc(s.nodes, func(n *node) bool { return view.Health[n.id].Status.History.Last().Epoch < view.Record.Epoch })
	}
	if !sp.runUntil(duration, func() bool { return isHealthy(sp.source) && isHealthy(sp.child) }) {
		return
	}
	sp.tracef("FAULT", "lose_repair split=%s side_count=%d", sp.request.ID, len(sides))
	var voters []*node
	for _, s := range sides {
		isVoter := func(n *node) bool { return s.controller.layout.Nodes[n.id].Role == shard.RoleVoter }
		for _, voter := range slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return !isVoter(n) }) {
			voters = append(voters, voter)
			for _, reader := range slices.DeleteFunc(slices.Clone(s.nodes), isVoter) {
				s.network.cutBothWays(voter.index, reader.index, duration)
			}
		}
	}
	for range 2 {
		_, _ = sp.reconcileChannels(true) // reconcileAfterFaults meets a lasting error again.
		sp.runFor(time.Second)
	}
	for _, voter := range voters {
		voter.losePower(8 * time.Second)
	}
	sp.runFor(2500 * time.Millisecond)
	for _, s := range sides {
		s.controller.submitRecovery(adminapi.Request{Kind: adminapi.KindForceFailover, Shard: new(0), AcceptDataLoss: true})
		s.clusterShard.hasLostRepair = true
	}
	sp.runFor(3 * time.Second)
}

// hasSlots is false for the child of a split that has not forked.
func (s *simulation) hasSlots() bool {
	return s.clusterShard.creation == nil || s.clusterShard.creation.oracle.hasMovedSlots()
}

// isInherited reports whether an ancestor of the shard has built the frame at position.
func (s *simulation) isInherited(position gtid.Position) bool {
	sp := s.clusterShard.creation
	return sp != nil && position.Epoch.Generation() < sp.request.ChildEpoch.Generation()
}

// findForkSequence returns the sequence of the first frame in the source's present history that names the split.
func (sp *splitter) findForkSequence() gtid.Sequence {
	checker := &sp.source.checker
	index := slices.IndexFunc(checker.history, func(position gtid.Position) bool {
		return strings.Contains(checker.configurations[position], `"`+sp.request.ID+`"`)
	})
	if index < 0 {
		return gtid.Sequence(len(checker.history))
	}
	return gtid.Sequence(index)
}

// mayRefuseFork reports whether the cluster has had a recovery or has a blocked payment, without which no payment forbids a fork (X14).
func (c *cluster) mayRefuseFork() bool {
	return slices.ContainsFunc(c.shards, func(s *simulation) bool { return s.controller.recoveryCount > 0 }) || len(c.readLedger().findBlockedPayments()) > 0
}

// isOwner reports whether the shard of t has owned key at that transaction.
func (l *ledger) isOwner(t transaction, key string) bool {
	owners := l.slots.ListOwners(hashslot.Compute([]byte(key)))
	index := slices.Index(owners, t.shardIndex)
	if index < 0 || index == len(owners)-1 {
		return index >= 0
	}
	child, position := owners[index+1], t.frame.Position()
	isInGap := l.shards[child].checker.contains(position) && !l.shards[t.shardIndex].checker.contains(position)
	return t.id.Sequence < l.forkSequences[child] || isInGap
}

// listOwners returns the shards that have owned key.
func (l *ledger) listOwners(key string) []int {
	return l.slots.ListOwners(hashslot.Compute([]byte(key)))
}

// hasOwnerLostWrites reports whether some owner of key has lost committed writes.
func (l *ledger) hasOwnerLostWrites(key string) bool {
	return slices.ContainsFunc(l.listOwners(key), func(shardIndex int) bool { return l.hasLostWrites[shardIndex] })
}

// countSplitLegs counts the legs that were in transit at the fork of their payer or payee.
func (l *ledger) countSplitLegs() {
	for _, moved := range l.payers.legs {
		m := l.getMovements(moved)
		for _, effect := range slices.Concat(m.credits, m.refunds) {
			for name, key := range map[string]string{"payer": moved.from.key, "payee": moved.to.key} {
				if slices.ContainsFunc(l.listOwners(key)[1:], func(child int) bool {
					return isWithin(l.shards[child].clusterShard.creation.oracle.forkedAt, m.debits[0].committedAt, effect.committedAt)
				}) {
					l.statistics["leg_across_fork_of_"+name]++
				}
			}
		}
	}
}

func isWithin(instant, start, end time.Duration) bool { return instant >= start && instant <= end }
