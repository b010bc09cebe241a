package simulator

import (
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// forkOracle is the checker's own knowledge of a split. It gives the child's checker the source's committed history up to the
// first frame that has the split's ID in its text, so that the checks of one shard refuse any later frame of the source.
type forkOracle struct {
	// fork is that frame, once it has committed, and forkedAt the time of that.
	fork     gtid.Position
	forkedAt time.Duration
	// firstWriteAt is when the child's first frame of its own committed.
	firstWriteAt time.Duration
	// isImposed is true once a recovery has given the child its slots, and isRefused once the source has said that it never forks.
	isImposed, isRefused bool
	// isPurged is true if the logs, which are tiny here, had left a voter of the child behind when a delayed request forked.
	isPurged          bool
	sourceBranchCount int
	source            *simulation
}

// mayLackFork reports whether the source may have kept the fork from the child.
func (o *forkOracle) mayLackFork() bool {
	return o.isImposed || o.isPurged || len(o.source.checker.branches) > o.sourceBranchCount
}

func (o *forkOracle) hasMovedSlots() bool { return o.fork.Sequence > 0 || o.isImposed }

// startOracle lets both shards share what is known of frames, whose chain hashes identify them.
func (sp *splitter) startOracle() {
	source, child := sp.source, sp.child
	sp.oracle = forkOracle{source: source, sourceBranchCount: len(source.checker.branches)}
	sp.copies = newCopyOracle()
	child.checker.previous, child.checker.configurations, child.checker.isForged = source.checker.previous, source.checker.configurations, source.checker.isForged
	child.clusterShard.frames, child.clusterShard.databases = source.clusterShard.frames, source.clusterShard.databases
	sp.inheritCommit(source.checker.getLastCommitted())
}

// observeSplitCommit follows each commit of the shard, on any branch.
func (s *simulation) observeSplitCommit(position gtid.Position) {
	if !s.hasSplits() {
		return
	}
	for _, sp := range s.clusterShard.cluster.splits {
		if sp.source == s {
			sp.inheritCommit(position)
		} else if sp.child == s && sp.oracle.firstWriteAt == 0 && position.Epoch >= sp.request.ChildEpoch {
			sp.oracle.firstWriteAt = s.now
		}
	}
}

// inheritCommit extends the child's first branch toward position, which the source has committed.
func (sp *splitter) inheritCommit(position gtid.Position) {
	checker, inherited := &sp.child.checker, sp.child.checker.branches[0]
	if sp.oracle.fork.Sequence > 0 || inherited.commitEpoch != 0 {
		return
	}
	if position.Epoch.Generation()+1 < sp.request.ChildEpoch.Generation() && !sp.source.checker.contains(position) {
		return // Voters that were replaced before the split began have committed it. No node of the child may take it.
	}
	for position.Epoch.Generation() >= sp.request.ChildEpoch.Generation() {
		position = checker.previous[position]
	}
	if inherited.contains(position) {
		return
	}
	var fork gtid.Position
	for earlier := position; !inherited.contains(earlier); earlier = checker.previous[earlier] {
		if strings.Contains(checker.configurations[earlier], `"`+sp.request.ID+`"`) {
			fork, position = earlier, earlier
		}
	}
	if last := inherited.getLastCommitted(); checker.findAncestor(position, last.Sequence) != last {
		// A forced failover of the source has committed what its old voters had discarded. checkGap compares the sides' final histories.
		switch isCanceled := sp.getState().CancelReason != "" || sp.child.isCanceledChild(); {
		case isCanceled && fork.Sequence == 0:
			sp.stopChild() // It has no slots, and its checker has only one history to follow.
		case !sp.child.hasForcedFailover() && !sp.isGapAllowed():
			sp.source.failf("H8", "frame=%s replaces frames that the child of split=%s has inherited, without a forced failover of the child or --allow-unshared", position, sp.request.ID)
		}
		return
	}
	checker.commit("source", position)
	if fork.Sequence == 0 {
		return
	}
	if sp.oracle.isRefused && !sp.oracle.isImposed {
		sp.source.failf("H4", "split=%s forks at frame=%s after its source or its controller has ended it", sp.request.ID, fork)
	}
	sp.checkEachRegion(sp.copies.hasCopied, "forks")
	sp.oracle.fork, sp.oracle.forkedAt = fork, sp.now
	sp.oracle.isPurged = slices.ContainsFunc(sp.child.listVoters(), func(n *node) bool {
		return n.lastBooted == nil || n.lastBooted.log.Synced() < sp.source.findPrimary().lastBooted.log.Base()
	})
	sp.statistics["committed_fork"]++
	sp.moveSlots()
}

func (sp *splitter) moveSlots() { sp.slots = sp.slots.Assign(sp.request.Child, sp.request.Slots) }

// recordResult checks the answer of the source's primary p.
func (sp *splitter) recordResult(p *process, result split.Result) {
	switch o := &sp.oracle; {
	case result.Fork != nil && !o.hasMovedSlots():
		p.failf("H4", "primary=%s reports fork=%+v, which has not committed", p.id, *result.Fork)
	case result.Fork == nil && o.hasMovedSlots() && p.checker.findBranch(p.progress.LeaderEpoch) == p.checker.branch && !o.isImposed:
		p.failf("H4", "primary=%s says that split=%s never forks, but it has: %s", p.id, sp.request.ID, result.Reason)
	case result.Fork == nil:
		o.isRefused = true
	}
}

func (sp *splitter) recordCancellation() {
	if sp.oracle.isRefused = true; sp.oracle.hasMovedSlots() {
		sp.child.failf("H4", "split=%s is canceled, and its child erased, after its fork", sp.request.ID)
	}
}

// recordPublication takes the fork that a controller has stored. Only a recovery may store one that has not committed.
func (sp *splitter) recordPublication(fork split.Fork) {
	if sp.oracle.hasMovedSlots() {
		return
	}
	if !slices.ContainsFunc(sp.source.controller.operations, func(o *operation) bool { return o.storeID != "" }) {
		sp.child.failf("H4", "the store has fork=%+v, which has not committed", fork)
	}
	sp.oracle.isImposed = true
	sp.statistics["imposed_fork"]++
	sp.moveSlots()
}

// listSharedEnds returns how far the reachable nodes on the other side of each fork could continue the log that ends at chosen
// with frames that both sides share. A forced failover to that log must keep them (H8). Of a side that is
// recovered with it, fenced has the nodes that have answered the fence. One that starts after that is no survivor of either side.
func (s *simulation) listSharedEnds(chosen gtid.GTID, fenced map[*simulation][]*node) (ends []gtid.Position) {
	if !s.hasSplits() {
		return nil
	}
	for _, sp := range s.clusterShard.cluster.splits {
		other := sp.findOtherSide(s)
		if other == s || !sp.oracle.hasMovedSlots() && sp.getState().Phase != topology.SplitForking {
			continue
		}
		survivors, isFenced := fenced[other]
		if !isFenced {
			survivors = other.nodes
		}
		for _, n := range survivors {
			p := n.getRunningProcess()
			if p == nil || !other.controller.canReach(n) || p.log.Base() > chosen.Sequence || p.directory.State().Errant || p.replica.GetStatus().State == shard.StateRebuilding {
				continue
			}
			end, recovered := p.log.Last(), other.store.record.Epoch
			if !recovered.IsForked() && end.Epoch.Generation() < recovered.Generation() && !other.checker.contains(end) {
				continue // The other side's own forced failover need not keep this log.
			}
			for !sp.child.checker.branches[0].contains(end) || end.Epoch.Generation() >= sp.request.ChildEpoch.Generation() {
				end = s.checker.previous[end]
			}
			if s.checker.findAncestor(end, chosen.Sequence).GTID == chosen {
				ends = append(ends, end)
			}
		}
	}
	return ends
}

// isSharedFrame reports whether p, after a forced failover that has committed nothing yet, may take position from the other
// side of a split: that side has committed it before the fork.
func (c *checker) isSharedFrame(p *process, position gtid.Position) bool {
	origin := p.getOriginEpoch()
	return c.hasSplits() && !origin.IsForked() && c.findBranch(origin).commitEpoch == 0 && slices.ContainsFunc(c.clusterShard.cluster.splits, func(sp *splitter) bool {
		other, generation := sp.findOtherSide(c.simulation), sp.request.ChildEpoch.Generation()
		if other == c.simulation || origin.Generation() < generation || position.Epoch.Generation() >= generation {
			return false
		}
		// The source stays in its generation after the fork.
		return sp.child.checker.branches[0].contains(position) || other.checker.contains(position) && (other == sp.child || position.Sequence <= sp.findForkSequence())
	})
}

// checkSplitProgress checks what a node of a cluster publishes about splits.
func (c *checker) checkSplitProgress(p *process, progress *shard.Progress) {
	if !c.hasSplits() {
		return
	}
	if progress.CommittedOwnership != p.progress.CommittedOwnership {
		for _, fork := range progress.CommittedOwnership.ListForks() {
			if shards := c.clusterShard.cluster.shards; fork.Child >= len(shards) || !shards[fork.Child].clusterShard.creation.oracle.hasMovedSlots() {
				c.failf("H1", "node=%s takes fork=%+v as committed", p.id, fork)
			}
		}
	}
	sp := c.clusterShard.creation
	if sp != nil {
		sp.observeCopy(p)
	}
	if sp == nil || progress.LeaderEpoch == 0 && !progress.Readable || p.getOriginEpoch() > sp.request.ChildEpoch {
		return
	}
	if fork := sp.oracle.fork; (progress.LeaderEpoch != p.progress.LeaderEpoch || !p.progress.Readable) && (fork.Sequence == 0 || c.findAncestor(p.log.Last(), fork.Sequence) != fork) {
		c.failf("H3", "node=%s leads or serves reads with a log that ends at %s, without the fork", p.id, p.log.Last())
	}
}

// checkPause bounds the time in which the moved slots have no primary, if nothing has failed.
func (sp *splitter) checkPause(hasFaults bool) {
	if hasFaults {
		return
	}
	config := sp.source.config
	latency := config.zoneLatency
	if config.hasRemoteVoter || config.hasThreeRegions {
		latency = config.regionLatency
	}
	// The fork, the pre-votes, the votes and the first frame each need a sync and a round trip at most. A sync may rotate a segment.
	limit := 4 * (3*config.syncLatency + 2*latency)
	if pause := sp.oracle.firstWriteAt - sp.oracle.forkedAt; sp.oracle.fork.Sequence == 0 || pause > limit {
		sp.child.failf("P5", "split=%s has fork=%s and pause=%s without any fault, expected at most %s", sp.request.ID, sp.oracle.fork, pause, limit)
	}
	sp.statistics["checked_pause"]++
}
