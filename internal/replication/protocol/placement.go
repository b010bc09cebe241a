package protocol

import (
	"cmp"

	"example.com/cascade/internal/model/gtid"
)

// This file connects the Replica to its upstream, which selects the parent.

func (r *Replica) advanceUpstream() {
	r.acknowledge(r.upstream.current)
	r.acknowledge(r.upstream.standby)
	if r.leadership != nil || r.candidacy != nil || r.truncation != nil || r.needsSnapshot() || r.self.ID == "" {
		r.upstream.suspend(r.now)
	} else if r.upstream.advance(r.now, r.getTreeView()) {
		r.state.SnapshotFrom = r.log.Last().Sequence + 1
		r.stopServing()
	}
}

func (r *Replica) getTreeView() treeView {
	return treeView{
		self: r.self, peers: r.plan.Peers, primary: r.record.Primary, hasHistory: r.record.PrimaryEpoch > 0,
		planned: r.getPlannedSource(), isVoter: r.isVoter(), isVerified: r.isVerified,
	}
}

// getPlannedSource returns where the node should stream from. Its parent is
// empty if there is no such node now (T1).
func (r *Replica) getPlannedSource() source {
	isTailNeeded := r.self.Parent == "" || r.self.Parent == r.leader.id || r.isInAckSet() ||
		r.leader.needsVoters || r.leader.epoch > r.record.PrimaryEpoch
	planned := source{parent: cmp.Or(r.self.Parent, r.record.Primary)}
	if r.isVoter() && isTailNeeded {
		if r.leader.epoch != r.state.PromisedEpoch || !r.isPromiseSaved() {
			return source{}
		}
		planned = source{parent: r.leader.id, mode: ModeTail, epoch: r.leader.epoch}
	}
	if planned.parent == r.options.ID {
		return source{}
	}
	return planned
}

// dialStream implements streamDialer.
func (r *Replica) dialStream(id StreamID, from source) (gtid.Position, Stamp) {
	log := r.getCheckpoint()
	r.effects.OpenStream(id, from.parent, Subscription{
		Child: r.getMember(), Mode: from.mode, Epoch: from.epoch, Log: log, IsStandby: from.isStandby, Clock: r.readClock(),
	})
	return log.Position(), r.stamp
}

// closeStream implements streamDialer.
func (r *Replica) closeStream(id StreamID) { r.effects.CloseStream(id) }
