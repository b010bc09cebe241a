package protocol

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/tree"
)

// This file makes the node of a child shard follow the split's source up to the fork, and no further (H2, H3). After a forced
// failover, either side may follow the other in the same way (H8). A relative is a node of the other side.

// forkTickInterval is about that of a busy shard's voters. A voter's turn to run for election comes only at a tick.
const forkTickInterval = 3 * time.Millisecond

// awaitsFirstPrimary reports whether this is a voter of a child shard whose first election may start at any moment.
func (r *Replica) awaitsFirstPrimary() bool {
	return r.split.phase != "" && r.leader.id == "" && r.isVoter()
}

// awaitsFork reports whether the log lacks frames of a relative without which no primary may start.
func (r *Replica) awaitsFork() bool {
	origin := r.getOrigin()
	return origin != nil && (r.split.phase == split.PhaseFollowing || origin.SharedEnd.Sequence > 0) && origin.AwaitsFork(r.split.phase, r.log.Last().GTID)
}

// mayLeadWith reports whether an epoch may start from log (H3).
func (r *Replica) mayLeadWith(log gtid.Checkpoint) bool {
	phase := r.getOrigin().GetSplitPhase(log)
	return phase != split.PhaseForeign && !r.getOrigin().AwaitsFork(phase, log.History.Last())
}

// followsRelative reports whether the node awaits the fork, and knows of no leader that has it.
func (r *Replica) followsRelative() bool { return r.awaitsFork() && r.getPromisedLeader() == "" }

// mayStreamFromRelative is false once no stream from a relative is left, and no frame of one could continue the log.
func (r *Replica) mayStreamFromRelative() bool {
	return r.split.phase == split.PhaseFollowing || r.split.phase == split.PhaseForked || r.awaitsFork()
}

func (r *Replica) isRelative(id string) bool {
	_, isPeer := r.findPeer(id)
	return !isPeer
}

// removeRelatives deletes them from ids, since they are no part of this shard's tree.
func (r *Replica) removeRelatives(ids []string) []string {
	return slices.DeleteFunc(ids, func(id string) bool {
		return slices.ContainsFunc(r.store.plan.SplitPeers, func(peer shard.Peer) bool { return peer.ID == id })
	})
}

// addSplitPeers lets a node that awaits the fork choose its parents and donors from both sides.
func (r *Replica) addSplitPeers(view *tree.UpstreamView) {
	view.Peers = slices.Concat(view.Peers, r.store.plan.SplitPeers)
	slices.SortFunc(view.Peers, func(a, b shard.Peer) int { return cmp.Compare(a.ID, b.ID) })
	if r.followsRelative() {
		view.Primary, view.IsVoter = r.store.plan.SourcePrimary, false
	}
}

// getEarliestStampEpoch returns an epoch of the oldest generation whose primaries may make this log current. For a child that is the source's.
func (r *Replica) getEarliestStampEpoch() gtid.Epoch {
	epoch := r.getOrigin().Epoch
	if epoch.IsForked() {
		return epoch.PreviousGeneration()
	}
	return epoch
}

// stopAtFork removes from a message of parent what a relative says of its history after the shared frames (H2).
// It reports whether the node has no more use for its streams from relatives.
func (r *Replica) stopAtFork(parent string, message *tree.AppendMessage) (isEnd bool) {
	origin, isRelative := r.getOrigin(), r.isRelative(parent)
	phase, log := r.split.phase, r.log.Checkpoint()
	isRecovering := isRelative && origin.SharedEnd.Sequence > 0
	for index, f := range message.Frames {
		if f.Previous() != log.Position() {
			continue
		}
		next := f.Extend(log)
		if phase == split.PhaseForked || f.Kind() == frame.KindConfiguration { // Each epoch starts with such a frame.
			phase = origin.GetSplitPhase(next)
		}
		if isEnd = phase == split.PhaseForeign || isRecovering && f.Position().Compare(origin.SharedEnd) > 0; isEnd {
			message.Frames = message.Frames[:index]
			break
		}
		log = next
	}
	if isEnd = isEnd || !origin.AwaitsFork(phase, log.History.Last()); isEnd && r.awaitsFork() {
		r.upstream.Freshness.ForgetPending() // From the fork on, the end of the source's history is not the child's.
	}
	if isRelative {
		if message.Marks = nil; isEnd || isRecovering {
			message.ParentState = tree.ParentState{Commit: message.Commit, Ancestors: message.Ancestors}
		}
	}
	return isEnd
}

// handleRelativeConflict replaces handleConflict for a relative, whose epochs are not this shard's. A child's log may stem
// from a node that had missed an earlier forced failover of the source. After a later one, no snapshot would help.
func (r *Replica) handleRelativeConflict(request tree.Request, refusal tree.Refusal) {
	if refusal.IsConfirmed && r.getOrigin().Epoch.IsForked() && refusal.Epoch.Generation() == r.getEarliestStampEpoch().Generation() && r.awaitsFork() {
		r.declareErrant(request, refusal)
		return
	}
	r.report(shard.EventDivergence, r.state.PromisedEpoch, "the log of node=%s, on the other side of a split, conflicts with %s", request.Parent, request.Start)
	r.upstream.RecordConflict()
}

// leaveRelatives follows a message for which stopAtFork has returned true. wasAwaiting is awaitsFork before it, and isVerified is that of its receipt.
func (r *Replica) leaveRelatives(wasAwaiting, isVerified bool) {
	r.upstream.CloseStreamsFrom(r.isRelative)
	if wasAwaiting && !r.awaitsFork() && r.getPromisedLeader() == "" {
		r.elector.ObserveLeaderLost() // There has been none, and clients wait from now on.
	}
	if wasAwaiting && r.split.phase == split.PhaseForked {
		r.report(shard.EventFork, r.state.PromisedEpoch, "split=%s gtid=%s has reached this node of the child", r.getOrigin().SplitID, r.log.Last().GTID)
		if isVerified {
			r.markVerified(true) // Every primary of the child starts from this log, so an election need not compare it (F3).
		}
	}
}
