package simulator

import (
	"fmt"
	"io"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// splitDuration is the part of a seed in which splits start.
	splitDuration = 12 * time.Second
	maxShardCount = 5
	// splitCallTimeout and splitPollInterval are those of a node's handler.
	splitCallTimeout  = 5 * time.Second
	splitPollInterval = 2 * time.Millisecond
)

// splitter does the I/O of a controller for one split, and leaves the decisions to package planner.
type splitter struct {
	*cluster
	source, child *simulation
	request       split.Split
	// endReason is that of planner.SplitView.
	endReason string
	// Until stoppedUntil no controller runs the split.
	stoppedUntil time.Duration
	// calledAt is the time of the last call to the source.
	calledAt time.Duration
	// injectFault, unless nil, is called at each step.
	injectFault func()
	oracle      forkOracle
	copies      copyOracle
}

// RunSplits is RunCluster for one or two shards that are split, some repeatedly, while both sides and the controller fail.
func RunSplits(seed uint64, trace io.Writer) (Statistics, error) {
	c := newCluster(newEnvironment(newRandom(seed), trace))
	counters := &counters{cluster: c}
	err := c.runSplits(counters.start, counters.checkCounters)
	return c.statistics, err
}

// runSplits calls startLoad once the first shards run, and check once every shard has converged after the splits.
func (c *cluster) runSplits(startLoad, check func()) error {
	shardCount := drawElement(c.random, 1, 1, 2)
	if c.needsSurvivors {
		shardCount = 2
	}
	for range shardCount {
		config := drawConfig(c.random)
		config.relayCount, config.readerCount = min(config.relayCount, 1), min(config.readerCount, 1)
		config.formatVersion, config.hasDistantZones = shard.MaxFormatVersion, true
		if c.drawChance(0.15) {
			config.hasThreeRegions, config.hasRemoteVoter, config.rule = true, false, durability.RegionMajority
		}
		if c.needsSurvivors {
			config.relayCount, config.readerCount, config.hasThreeRegions, config.hasRemoteVoter, config.rule = 1, 2, false, false, durability.Majority
		}
		c.addShard(config).startController()
	}
	hasFaults, hasRecoveries := c.drawChance(0.9), c.drawChance(0.4)
	return c.run(func() {
		startLoad()
		startFaults := func(s *simulation) {
			if hasFaults && c.drawChance(0.7) {
				c.startScript(func() { s.runFaults(s.drawSplitFaults(hasRecoveries), 10*time.Second) })
			}
		}
		c.runUntil(resumeTimeout, func() bool {
			return !slices.ContainsFunc(c.shards, func(s *simulation) bool { return s.clients.lastWriteSentAt == 0 })
		})
		if hasFaults {
			c.links.startFaults()
		}
		for _, s := range c.shards {
			startFaults(s)
		}
		for end := c.now + splitDuration; c.now < end && len(c.shards) < maxShardCount; c.runFor(c.drawSkewedDuration(splitDuration / 2)) {
			if started := c.startSplit(drawElement(c.random, c.shards...)); started != nil {
				if startFaults(started.child); hasFaults {
					started.aimFaults(hasRecoveries)
				}
			}
		}
		c.runFor(c.drawDuration(0, 3*time.Second))
		c.runUntil(time.Hour, func() bool { return len(c.scripts) == 0 })
		c.finishSplits()
		for _, sp := range c.splits {
			sp.checkPause(hasFaults || c.onForkRequest != nil) // A burst lets the child fall behind.
		}
		check()
	})
}

// splitFaults leave out clones, whose copied disks belong to no split.
var splitFaults = slices.DeleteFunc(slices.Clone(machineFaults), func(f fault) bool { return f.name == "running_clone" })

func (s *simulation) drawSplitFaults(hasRecoveries bool) []fault {
	drawn := s.drawFaults(splitFaults)
	if hasRecoveries {
		drawn = append(drawn, fault{"lose_voters", (*node).loseVoters})
	}
	return drawn
}

// aimFaults makes each step of the split, and each arrival of its fork, the possible time of a fault.
func (sp *splitter) aimFaults(hasRecoveries bool) {
	choices := []fault{
		{"split_power_loss", (*node).losePower},
		{"split_pause", (*node).pause},
		{"split_isolate", (*node).isolate},
		{"split_zone_loss", sp.loseZone},
		{"split_power_loss_everywhere", (*node).losePowerEverywhere},
		{"split_controller_loss", func(_ *node, duration time.Duration) { sp.stoppedUntil = sp.now + duration }},
		{"split_cancel", func(*node, time.Duration) { sp.endReason = "an operator has canceled it" }},
	}
	if hasRecoveries {
		choices = append(choices, fault{"split_lose_voters", (*node).loseVoters}, fault{"split_region_loss", sp.loseHomeRegion})
	}
	probability := drawElement(sp.random, 0, 0.1, 0.3)
	sp.injectFault = func() {
		if !sp.drawChance(probability) {
			return
		}
		sp.schedule(sp.drawSkewedDuration(8*sp.source.config.syncLatency), func() {
			if s := drawElement(sp.random, sp.source, sp.child); sp.injectFault != nil && !s.isCanceledChild() {
				chosen, n, duration := drawElement(sp.random, choices...), s.drawNode(), sp.drawSkewedDuration(maxFaultDuration)
				s.tracef("FAULT", "%s node=%s duration=%s", chosen.name, n.id, duration)
				sp.statistics["fault_"+chosen.name]++
				chosen.inject(n, duration)
			}
		})
	}
}

// observeSplitEvent makes an event of the shard a step of its unfinished splits.
func (s *simulation) observeSplitEvent() {
	if !s.hasSplits() {
		return
	}
	for _, sp := range s.clusterShard.cluster.splits {
		if (sp.source == s || sp.child == s) && sp.getState().IsUnfinished() && sp.calledAt > 0 && s.now-sp.calledAt < time.Second {
			sp.observeStep()
		}
	}
}

func (sp *splitter) observeStep() {
	if sp.injectFault != nil {
		sp.injectFault()
	}
}

func (sp *splitter) loseZone(n *node, duration time.Duration) {
	for _, other := range slices.Concat(sp.source.nodes, sp.child.nodes) {
		if other.region == n.region && other.controller.specs[other.index].Zone == n.controller.specs[n.index].Zone {
			other.losePower(duration)
		}
	}
}

func (sp *splitter) loseHomeRegion(_ *node, duration time.Duration) {
	sp.source.loseRegion(3*time.Second + duration)
	sp.child.loseRegion(3*time.Second + duration)
}

// observeOwnShard is observeShard with the shard's number.
func (s *simulation) observeOwnShard() planner.Shard {
	view := s.controller.observeShard()
	view.ID = s.clusterShard.shardIndex
	return view
}

func (s *simulation) isCanceledChild() bool {
	return s.controller != nil && s.controller.layout.Split.IsCanceled()
}

// startSplit gives a new shard some of the slots of source. It returns nil if a controller would refuse.
func (c *cluster) startSplit(source *simulation) *splitter {
	sourceView := source.observeOwnShard()
	if !sourceView.Layout.HasSlots() || !sourceView.IsWritable() || slices.ContainsFunc(c.splits, func(sp *splitter) bool {
		return sp.source == source && sp.getState().AwaitsFork()
	}) {
		return nil
	}
	owned, stride := c.slots.ListRanges(sourceView.ID), drawElement(c.random, 300, 1000, 3000)
	slots := hashslot.CollectRanges(func(slot int) bool { return owned.Contains(slot) && slot/stride%2 == 0 })
	if len(slots) == 0 || len(slots) > split.MaxRangeCount || slots.Count() == owned.Count() {
		return nil
	}
	config := source.config
	config.idPrefix = fmt.Sprintf("c%d", len(c.shards))
	sp := &splitter{cluster: c, source: source, child: c.addShard(config)}
	child := sp.child
	child.clusterShard.creation, c.splits = sp, append(c.splits, sp)
	child.startController()
	id := fmt.Sprintf("split%d", child.clusterShard.shardIndex)
	stored := planner.StartSplit(sourceView, child.observeOwnShard(), slots, id, id, id)
	// This stands for gtid.DrawOriginOffset, which has no seed.
	stored.Record.Epoch = stored.Record.Epoch.PreviousGeneration().ComputeForkEpoch(gtid.Epoch(c.random.Uint32()))
	stored.Layout.Split.ChildEpoch = stored.Record.Epoch
	sp.request = stored.Layout.Split.Split
	sp.startOracle()
	child.controller.generation, child.checker.highestRecoveryEpoch = stored.Record.Epoch.Generation(), stored.Record.Epoch
	child.store.signedRecovery = mustSign(signer.SignRecovery(0, stored.Record))
	child.store.writeRecord(stored.Record)
	child.controller.writeLayout(stored.Layout)
	child.tracef("split", "start %+v", sp.request)
	c.statistics["started_split"]++
	if sourceView.ID >= c.slots.InitialShardCount {
		c.statistics["started_split_of_child"]++
	}
	for _, n := range child.nodes {
		c.schedule(c.drawSkewedDuration(time.Second), n.start)
	}
	child.clients.sendRequests()
	c.schedule(monitorInterval, sp.runStep)
	return sp
}

func (sp *splitter) getState() *topology.SplitState { return sp.child.controller.layout.Split }

func (sp *splitter) observe() planner.SplitView {
	view := planner.SplitView{Source: sp.source.observeOwnShard(), Child: sp.child.observeOwnShard(), EndReason: sp.endReason}
	sp.addRoutedSplit(view.Source)
	return view
}

func (sp *splitter) runStep() {
	sp.schedule(sp.drawDuration(monitorInterval/10, monitorInterval), sp.runStep)
	if !sp.child.controller.layout.HasSplitSteps() {
		return
	}
	if sp.checkLossOfStore(); sp.now < sp.stoppedUntil {
		return
	}
	view := sp.observe()
	switch action := view.Advance(); {
	case action.IsFork:
		sp.callSource(view, (*protocol.Replica).RequestFork)
	case action.IsAbort:
		sp.callSource(view, (*protocol.Replica).RequestSplitAbort)
	case action.Layout != nil:
		sp.swapLayout(view.Child.Layout.Revision, *action.Layout)
	}
}

// callSource sends the request to the primary of view. It may arrive late or twice, and its controller may be gone before the result.
func (sp *splitter) callSource(view planner.SplitView, call func(*protocol.Replica, split.Split) (*split.Result, error)) {
	primary := sp.source.findNode(view.Source.Record.Primary)
	if sp.calledAt = sp.now; sp.onForkRequest != nil {
		if delay := sp.onForkRequest(sp); delay > 0 {
			sp.schedule(delay, func() { sp.callSource(view, call) })
			return
		}
	}
	sp.observeStep()
	sp.links.transmit(clientSide, sp.request.Source, func() {
		p, deadline := primary.getRunningProcess(), sp.now+splitCallTimeout
		var poll func()
		poll = func() {
			switch result, err := call(p.replica, sp.request); {
			case result != nil:
				p.tracef(p.id, "  split=%s: fork=%+v reason=%q", sp.request.ID, result.Fork, result.Reason)
				sp.recordResult(p, *result)
				sp.links.transmit(sp.request.Source, clientSide, func() {
					if sp.now >= sp.stoppedUntil {
						sp.swapLayout(view.Child.Layout.Revision, *view.ApplyResult(*result).Layout)
					}
				})
			case err == nil && sp.now < deadline:
				p.schedule(splitPollInterval, poll)
			default:
				p.tracef(p.id, "  split=%s: error=%v", sp.request.ID, err)
			}
		}
		if p != nil {
			p.step(poll)
		}
	})
}

func (sp *splitter) swapLayout(revision int64, layout topology.Layout) {
	sp.child.controller.requestStore(func() {
		if sp.child.controller.layout.Revision == revision {
			sp.writeLayout(layout)
		}
	})
}

func (sp *splitter) writeLayout(layout topology.Layout) {
	sp.child.tracef("split", "phase=%s fork=%+v", layout.Split.Phase, layout.Split.Fork)
	sp.statistics["split_"+string(layout.Split.Phase)]++
	sp.child.controller.writeLayout(layout)
	sp.observeStep()
	switch {
	case layout.Split.IsCanceled():
		sp.recordCancellation()
		sp.stopChild()
	case layout.Split.Fork != nil:
		sp.recordPublication(*layout.Split.Fork)
	}
}

func (sp *splitter) stopChild() {
	sp.child.clients.isStopped = true
	for _, n := range sp.child.nodes {
		n.powerOffIndefinitely()
	}
}

// observeForks returns what a recovery knows about the splits of the cluster.
func (c *cluster) observeForks() planner.ForkView {
	var views []planner.Shard
	for _, s := range c.shards {
		views = append(views, s.observeOwnShard())
	}
	return planner.NewForkView(views, c.slots.InitialShardCount).ImposeLostSplits()
}

func (s *simulation) hasSplits() bool {
	return s.clusterShard != nil && len(s.clusterShard.cluster.splits) > 0
}

// lacksSlots reports whether a controller would refuse request, a recovery of the shard.
func (s *simulation) lacksSlots(request adminapi.Request) bool {
	return s.hasSplits() && s.clusterShard.cluster.observeForks().LacksSlots(s.clusterShard.shardIndex, request)
}

// listKnownForks returns those from and to the shard that a controller finds now.
func (s *simulation) listKnownForks() []split.Fork {
	if !s.hasSplits() {
		return nil
	}
	return s.clusterShard.cluster.observeForks().ListForksOf(s.clusterShard.shardIndex)
}

// finishSplits ends the faults, and follows the runbook until every split has ended and every shard has converged.
func (c *cluster) finishSplits() {
	c.links.heal()
	for _, sp := range c.splits {
		sp.injectFault, sp.stoppedUntil = nil, 0
	}
	for _, s := range c.shards {
		s.repairMachines()
	}
	// A shard that takes shared frames needs a primary on the other side.
	for _, sp := range c.splits {
		if end := sp.source.store.record.SharedEnd; end.Sequence > 0 && !sp.getState().AwaitsFork() {
			sp.waitForFork()
		}
	}
	for _, s := range c.shards {
		sp := s.clusterShard.creation
		if sp != nil {
			sp.waitForFork()
		}
		if s.isCanceledChild() {
			continue
		}
		if s.controller.checkRecovery(); sp != nil && !c.runUntil(resumeTimeout, func() bool { return !sp.getState().IsUnfinished() }) {
			s.failf("convergence", "the split is not done: %s%s", sp.observe().Advance().Pending, s.describeShard())
		}
	}
	for _, sp := range c.splits {
		if sp.checkGap(); sp.child.clusterShard.hasLostRepair {
			c.statistics["second_failover_of_child"]++
		}
	}
}

// waitForFork returns once the split is canceled, or its child can do without a forced failover or has had one.
func (sp *splitter) waitForFork() {
	child, isDecided := sp.child, func() bool { return !sp.getState().AwaitsFork() }
	if !sp.runUntil(resumeTimeout, isDecided) {
		isRefused := sp.now-sp.source.clusterShard.forkRefusedAt < time.Second && sp.mayRefuseFork()
		if !isRefused && !slices.ContainsFunc(child.nodes, func(n *node) bool { return n.hasDiskFault }) {
			child.failf("convergence", "the split has not forked: %s%s", sp.observe().Advance().Pending, child.describeShard())
		}
		sp.endReason = "the child has lost its disks, or a payment of the source is blocked"
		if !sp.runUntil(resumeTimeout, isDecided) {
			child.failf("convergence", "the split is not canceled: %s", sp.observe().Advance().Pending)
		}
	}
	if !child.isCanceledChild() && sp.oracle.mayLackFork() && !sp.runUntil(adoptTimeout, func() bool { return child.observeOwnShard().IsWritable() }) {
		sp.statistics["forced_child_without_fork"]++
		child.controller.checkForcedFailover()
	}
}

// addSplitPlan returns plan with what the node's routes say of the shard's unfinished splits.
func (s *simulation) addSplitPlan(plan shard.Plan) shard.Plan {
	for _, other := range s.listRelatives() {
		if other == s.findSource() {
			plan.SourcePrimary = other.store.record.Primary
		} else {
			plan.Children = append(plan.Children, other.clusterShard.shardIndex)
		}
		for _, peer := range other.store.plan.Peers {
			peer.Parent = ""
			plan.SplitPeers = append(plan.SplitPeers, peer)
		}
	}
	return plan
}

// listRelatives returns the shards on the other side of the shard's unfinished splits.
func (s *simulation) listRelatives() []*simulation {
	if !s.hasSplits() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(s.clusterShard.cluster.shards), func(other *simulation) bool { return s.findSource() != other && other.findSource() != s })
}

// findSource returns the shard that this one follows, or nil.
func (s *simulation) findSource() *simulation {
	if s.controller == nil || s.controller.layout.Source == nil {
		return nil
	}
	return s.clusterShard.creation.source
}

// findParent is findNode for a parent or a donor, which may be a relative.
func (s *simulation) findParent(id string) *node {
	if n := s.findNode(id); n != nil {
		return n
	}
	for _, sp := range s.clusterShard.cluster.splits {
		if n := sp.findOtherSide(s).findNode(id); n != nil {
			return n
		}
	}
	return nil
}

// findOtherSide returns s itself if that has no part in the split.
func (sp *splitter) findOtherSide(s *simulation) *simulation {
	switch s {
	case sp.source:
		return sp.child
	case sp.child:
		return sp.source
	}
	return s
}

// isCutFrom reports whether the packets from sender to n are lost. Those between two shards pass the switches at which their stores are.
func (n *node) isCutFrom(sender *node) bool {
	if n.simulation == sender.simulation {
		return n.network.isCut(sender.index, n.index)
	}
	return n.now < n.clusterShard.cluster.links.cutUntil[[2]int{sender.clusterShard.shardIndex, n.clusterShard.shardIndex}] ||
		sender.network.isCut(sender.index, sender.network.getStoreIndex()) || n.network.isCut(n.network.getStoreIndex(), n.index)
}

func (n *node) drawLatencyTo(receiver *node) time.Duration {
	if n.simulation == receiver.simulation {
		return n.network.drawLatency(n.index, receiver.index)
	}
	return max(n.network.drawLatency(n.index, n.network.getStoreIndex()), receiver.network.drawLatency(receiver.network.getStoreIndex(), receiver.index))
}
