package protocol

import (
	"cmp"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/tree"
)

// This file tells the upstream where to stream from, and what to acknowledge.

func (r *Replica) advanceUpstream() {
	if r.leadership != nil || r.logTasks.copy != nil || r.logTasks.truncation != nil || r.needsSnapshot() || r.store.self.ID == "" {
		r.upstream.Suspend(r.clock.now)
	} else if r.upstream.Advance(r.clock.now, r.buildUpstreamView()) {
		r.state.SnapshotFrom = r.log.Synced() + 1 // A crash may remove the rest, which nobody has counted.
		r.stopServing()
	}
	r.acknowledge()
}

func (r *Replica) buildUpstreamView() tree.UpstreamView {
	view := tree.UpstreamView{
		Self: r.store.self, Peers: r.store.plan.Peers, Primary: r.leader.id, HasHistory: r.leader.epoch > 0,
		Planned: r.getPlannedSource(), IsVoter: r.isVoter(), IsVerified: r.verification.IsVerified(),
		CanChain: r.stateWriter.saved.FormatVersion >= shard.FormatVersion3, TickClock: r.clock.lastTick.Instant, LinkAllowance: r.elector.GetLinkAllowance(),
		ForwardsSnapshots: r.store.plan.FormatVersion >= shard.FormatVersion5, HasRegionLag: r.getMaxRegionLag() > 0,
	}
	if r.awaitsFork() {
		r.addSplitPeers(&view)
	}
	return view
}

// getPlannedSource returns where the node should stream from, which for a voter is
// always the leader. Its parent is empty if there is no such node now (T1).
func (r *Replica) getPlannedSource() tree.Source {
	planned := tree.Source{Parent: cmp.Or(r.store.self.Parent, r.leader.id)}
	switch {
	case r.followsRelative() && (r.isVoter() || r.store.self.Parent == ""):
		planned.Parent = r.store.plan.SourcePrimary
	case r.awaitsAddress(), r.awaitsAddressInEpoch():
		return tree.Source{}
	case r.logTasks.fork.isRunning():
		planned = tree.Source{Parent: r.logTasks.fork.leader, TestedSequence: r.logTasks.fork.getMiddle()}
		// A former voter may be one only by its own log and saved plan, and the leader then permits it only committed frames.
		if r.logTasks.fork.isAdmittedAsVoter || r.clock.now < r.leader.announcedUntil {
			planned.Mode, planned.Epoch = tree.ModeCopy, r.logTasks.fork.epoch // The leader may not have committed anything yet.
		}
	case r.isVoter():
		planned = tree.Source{Parent: r.getPromisedLeader(), Mode: tree.ModeTail, Epoch: r.state.PromisedEpoch}
	}
	if planned.Parent == r.options.ID || planned.Parent == "" {
		return tree.Source{}
	}
	return planned
}

// acknowledge reports the synced log to the leader once the promise is durable too (C3).
func (r *Replica) acknowledge() {
	switch {
	case !r.isLogSealed():
	case r.upstream.IsFollowingLeader() && r.isPromiseSaved():
		progress := tree.Ack{Synced: r.log.Synced(), InheritedCount: len(r.ListInherited()), Penalty: r.getPenalty(), Condition: r.elector.GetCondition()}
		r.saveLocalWatermark()
		r.upstream.Acknowledge(r.clock.now, r.getExactTime(), &progress)
	default:
		r.upstream.Acknowledge(r.clock.now, r.clock.now, nil)
	}
}

// IsChaining reports whether this node is either end of a ModeChained stream.
func (r *Replica) IsChaining() bool { return r.upstream.IsChaining() || r.downstreams.IsChaining() }
