package protocol

import (
	"cmp"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// This file connects the Replica to its upstream, which selects the parent.

func (r *Replica) advanceUpstream() {
	if r.leadership != nil || r.copy != nil || r.truncation != nil || r.needsSnapshot() || r.self.ID == "" {
		r.upstream.suspend(r.now)
	} else if r.upstream.advance(r.now, r.getTreeView()) {
		r.state.SnapshotFrom = r.log.Synced() + 1 // A crash may remove the rest, which nobody has counted.
		r.stopServing()
	}
	r.acknowledge(r.upstream.current)
	r.acknowledge(r.upstream.secondary)
}

func (r *Replica) getTreeView() treeView {
	return treeView{
		self: r.self, peers: r.plan.Peers, primary: r.leader.id, hasHistory: r.leader.epoch > 0,
		planned: r.getPlannedSource(), isVoter: r.isVoter(), isVerified: r.isVerified,
		staleness: r.getStaleness(),
		canChain:  r.savedState.FormatVersion >= shard.FormatVersion3, linkAllowance: r.elector.delays.GetLinkAllowance(),
	}
}

// getPlannedSource returns where the node should stream from, which for a voter is
// always the leader. Its parent is empty if there is no such node now (T1).
func (r *Replica) getPlannedSource() source {
	planned := source{parent: cmp.Or(r.self.Parent, r.leader.id)}
	switch {
	case r.awaitsAddress():
		return source{}
	case r.fork.isRunning():
		planned = source{parent: r.fork.leader, testedSequence: r.fork.getMiddle()}
		// A former voter may be one only by its own log and saved plan, and the leader then permits it only committed frames.
		if r.fork.isAdmittedAsVoter || r.now < r.leader.announcedUntil {
			planned.mode, planned.epoch = ModeCopy, r.fork.epoch // The leader may not have committed anything yet.
		}
	case r.isVoter():
		planned = source{parent: r.getPromisedLeader(), mode: ModeTail, epoch: r.state.PromisedEpoch}
	}
	if planned.parent == r.options.ID || planned.parent == "" {
		return source{}
	}
	return planned
}

// dialStream implements streamDialer.
func (r *Replica) dialStream(id StreamID, from source) (gtid.Position, Stamp) {
	log := gtid.Checkpoint{History: r.log.History(), Hash: r.log.Last().Hash}
	if from.testedSequence > 0 {
		// After a read error the leader refuses the whole log again, until the damage is repaired.
		if middle, err := r.log.FindPosition(from.testedSequence); err == nil {
			log = gtid.Checkpoint{History: log.History.Truncate(middle.GTID), Hash: middle.Hash}
		}
	}
	r.effects.OpenStream(id, from.parent, Subscription{
		Child: r.getMember(), Mode: from.mode, Epoch: from.epoch, Log: log, IsStandby: from.isStandby, Clock: r.readClock(),
		Predecessors: r.state.Election.ListPredecessors(),
	})
	return log.Position(), r.stamp
}

// closeStream implements streamDialer.
func (r *Replica) closeStream(id StreamID) { r.effects.CloseStream(id) }
