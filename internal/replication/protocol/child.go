package protocol

import (
	"cmp"
	"slices"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/tree"
)

// This file makes the node of a child shard follow the split's source up to the fork, and no further (H2, H3).

// awaitsFork reports whether the log lacks frames of the source without which no primary may start.
func (r *Replica) awaitsFork() bool {
	return r.split.phase == split.PhaseFollowing && r.getOrigin().AwaitsFork(r.split.phase)
}

// mayLeadWith reports whether an epoch may start from log (H3).
func (r *Replica) mayLeadWith(log gtid.Checkpoint) bool {
	phase := r.getOrigin().GetSplitPhase(log)
	return phase != split.PhaseForeign && !r.getOrigin().AwaitsFork(phase)
}

// followsSource reports whether the node lacks the fork, and knows of no leader that has it.
func (r *Replica) followsSource() bool { return r.awaitsFork() && r.getPromisedLeader() == "" }

// isSourceNode reports whether id, a parent of this node, belongs to the source.
func (r *Replica) isSourceNode(id string) bool {
	if r.split.phase == "" || r.split.phase == split.PhaseActive {
		return false
	}
	_, isPeer := r.findPeer(id)
	return !isPeer
}

// addSourcePeers lets a node that lacks the fork choose its parents and donors from both shards.
func (r *Replica) addSourcePeers(view *tree.UpstreamView) {
	view.Peers = slices.Concat(view.Peers, r.store.plan.SourcePeers)
	slices.SortFunc(view.Peers, func(a, b shard.Peer) int { return cmp.Compare(a.ID, b.ID) })
	if r.followsSource() {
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

// stopAtFork removes from a message of parent what the source says of its history after the fork (H2).
// It reports whether the node has no more use for any stream from the source.
func (r *Replica) stopAtFork(parent string, message *tree.AppendMessage) (isEnd bool) {
	phase, log := r.split.phase, r.log.Checkpoint()
	for index, f := range message.Frames {
		if phase == split.PhaseActive || f.Previous() != log.Position() {
			continue
		}
		next := f.Extend(log)
		if phase != split.PhaseFollowing || f.Kind() == frame.KindConfiguration { // Each epoch starts with such a frame.
			phase = r.getOrigin().GetSplitPhase(next)
		}
		if phase == split.PhaseForeign {
			message.Frames = message.Frames[:index]
			break
		}
		log = next
	}
	if isEnd = phase != split.PhaseFollowing; isEnd && r.split.phase == split.PhaseFollowing {
		r.upstream.Freshness.ForgetPending() // From the fork on, the end of the source's history is not the child's.
	}
	if r.isSourceNode(parent) {
		if message.Marks = nil; isEnd {
			message.ParentState = tree.ParentState{Commit: min(message.Commit, log.Position().Sequence), Ancestors: message.Ancestors}
		}
	}
	return isEnd
}

// handleSourceConflict replaces handleConflict for a node of the source, whose epochs are not this shard's. The log may
// stem from a node that had missed an earlier forced failover of the source. After a later one, no snapshot would help.
func (r *Replica) handleSourceConflict(request tree.Request, refusal tree.Refusal) {
	if refusal.IsConfirmed && refusal.Epoch.Generation() == r.getEarliestStampEpoch().Generation() && r.awaitsFork() {
		r.declareErrant(request, refusal)
		return
	}
	r.report(shard.EventDivergence, r.state.PromisedEpoch, "the log of the source's node=%s conflicts with %s", request.Parent, request.Start)
	r.upstream.RecordConflict()
}

// leaveSource follows a message for which stopAtFork has returned true. isVerified is that of its receipt.
func (r *Replica) leaveSource(previous split.Phase, isVerified bool) {
	r.upstream.CloseStreamsFrom(func(id string) bool {
		_, isPeer := r.findPeer(id)
		return !isPeer
	})
	if previous == split.PhaseFollowing && r.split.phase == split.PhaseForked {
		r.report(shard.EventFork, r.state.PromisedEpoch, "split=%s gtid=%s has reached this node of the child", r.getOrigin().SplitID, r.log.Last().GTID)
		if isVerified {
			r.markVerified(true) // Every primary of the child starts from this log, so an election need not compare it (F3).
		}
	}
}
