package protocol

import (
	"fmt"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/tree"
)

// leader is the newest candidate or primary that this node could follow.
type leader struct {
	id    string
	epoch gtid.Epoch
	// announcedUntil is when its last announcement expires. It sends them only to its voters.
	announcedUntil time.Duration
}

// truncation is a pending discard of the log's suffix. While it exists the
// node has no stream and answers no fence.
type truncation struct {
	sequence  gtid.Sequence
	isRunning bool
}

func (r *Replica) handleAnnouncement(from string, announcement Announcement) {
	r.observeRecord(announcement.Record)
	if announcement.Epoch < r.state.PromisedEpoch {
		return
	}
	r.raisePromise(announcement.Epoch)
	if announcement.History.Last().Epoch != announcement.Epoch {
		r.elector.ObserveCandidate(r.getElectionView()) // The candidate is still copying.
		return
	}
	r.followLeader(from, announcement.Epoch)
	r.leader.announcedUntil = r.clock.now + tree.ParentTimeout
	if !r.upstream.IsFollowingLeader() || announcement.RequestsFailover {
		r.elector.ObserveAnnouncement(r.getElectionView(), election.Heartbeat{Timeout: announcement.Timeout, RequestsFailover: announcement.RequestsFailover})
	}
	// If the suffix cannot be discarded, the leader's refusal says what to do.
	r.discardSuffix(announcement.Epoch, announcement.History)
}

func (r *Replica) followLeader(id string, epoch gtid.Epoch) {
	if epoch > r.leader.epoch {
		r.leader = leader{id: id, epoch: epoch}
		r.elector.ObserveCandidate(r.getElectionView())
		if r.isVoter() {
			r.upstream.ReturnToPlan() // During a slow election the voter may have begun to search.
		}
	}
}

// discardSuffix schedules the discard of the frames that history, the log of
// the promised epoch, certainly lacks (F6). It returns false if that is not allowed:
// history may be out of date about epoch's own frames, and a committed frame
// is never discarded.
func (r *Replica) discardSuffix(epoch gtid.Epoch, history gtid.Set) bool {
	return r.discardAfter(epoch, r.log.History().MaxCommonPrefix(history))
}

func (r *Replica) discardAfter(epoch gtid.Epoch, common gtid.Sequence) bool {
	own := r.log.History()
	if r.logTasks.truncation != nil || common == own.Last().Sequence {
		return true
	}
	if own.Last().Epoch >= epoch || common < r.commit {
		return false
	}
	r.upstream.CloseAllStreams()
	r.downstreams.CloseUncommitted()
	r.logTasks.truncation = &truncation{sequence: common}
	r.state.SnapshotFrom = min(r.state.SnapshotFrom, common+1) // Otherwise the shorter log would pass for a loss (D2).
	return true
}

func (r *Replica) advanceTruncation() {
	if t := r.logTasks.truncation; t != nil && !t.isRunning && r.isPromiseSaved() && r.stateWriter.saved.SnapshotFrom == r.state.SnapshotFrom {
		if t.sequence < r.commit {
			panic(fmt.Sprintf("truncate the log after sequence=%d, below commit=%d", t.sequence, r.commit))
		}
		t.isRunning = true
		r.report(shard.EventDiscarded, r.state.PromisedEpoch, "sequences %d-%d of gtid_set=%s", t.sequence+1, r.log.Last().Sequence, r.log.History())
		r.effects.TruncateLog(t.sequence)
	}
}

// HandleTruncated reports that TruncateLog has finished.
func (r *Replica) HandleTruncated() {
	r.logTasks.truncation, r.logTasks.fork = nil, forkSearch{}
	r.loadMembership()
	r.upstream.RetryNow()
	r.advance()
}

// handleConflict acts on a parent's finding that its history lacks the
// subscribed log. Only a leader of the promised epoch or later can tell which
// side is wrong (F6, T4).
func (r *Replica) handleConflict(request tree.Request, refusal tree.Refusal) {
	// Without a recovery, a later epoch has frames only once this leader is revoked, and so cannot be confirmed.
	last := request.Start.Epoch
	isSameHistory := r.getOrigin().Epoch <= refusal.Epoch && last.Generation() == refusal.Epoch.Generation() && !last.IsForeignTo(refusal.Epoch)
	if refusal.IsConfirmed && last > refusal.Epoch && isSameHistory {
		r.declareErrant(request, refusal)
		return
	}
	if refusal.Epoch == 0 || refusal.Epoch < r.state.PromisedEpoch || refusal.Epoch.IsForeignTo(r.state.PromisedEpoch) ||
		!r.lineage.MayYieldTo(refusal.Epoch, *r.getOrigin()) {
		r.report(shard.EventDivergence, r.state.PromisedEpoch, "the log of parent=%s conflicts with %s", request.Parent, request.Start)
		r.upstream.RecordConflict()
		return
	}
	r.raisePromise(refusal.Epoch)
	r.logTasks.fork.recordConflict(request.Parent, refusal, request.Start.Sequence, r.log.History(), r.commit)
	r.logTasks.fork.isAdmittedAsVoter = request.Mode != tree.ModeCommitted
	// Every leader of an origin has its source's log, and may need this node in order to be confirmed.
	precedesOrigin := last.Generation() < r.getOrigin().Epoch.Generation() && refusal.Epoch >= r.getOrigin().Epoch
	if !r.continueForkSearch() && (refusal.IsConfirmed || precedesOrigin) {
		r.declareErrant(request, refusal)
	}
}

func (r *Replica) declareErrant(request tree.Request, refusal tree.Refusal) {
	r.report(shard.EventErrant, refusal.Epoch, "the log ends at %s with gtid_set=%s, outside gtid_set=%s of primary=%s",
		request.Start, r.log.History(), refusal.History, request.Parent)
	r.state.Errant, r.state.ErrantEpoch = true, refusal.Epoch
	r.stopServing()
}

// handleForkMatch ends stream id, a step of the fork search in which the leader found no conflict.
func (r *Replica) handleForkMatch(id tree.StreamID, request tree.Request) {
	r.upstream.Close(id)
	r.logTasks.fork.RecordMatch(request.TestedSequence)
	r.continueForkSearch()
	r.advance()
}

// continueForkSearch schedules the discard once the fork point is known. It returns false if none can repair the log.
func (r *Replica) continueForkSearch() bool {
	return r.logTasks.fork.IsOpen() || !r.logTasks.fork.IsContradictory() && r.discardAfter(r.logTasks.fork.epoch, r.logTasks.fork.High)
}

// needsSnapshot reports whether the node has fallen behind every retained log
// (T6). Until the snapshot is installed its log does not grow, and it still
// answers fences, since a failover may need its incarnation.
func (r *Replica) needsSnapshot() bool { return r.state.SnapshotFrom > 0 }

// advanceRebuild replaces the node's data once the reason is durable (T4, T6).
func (r *Replica) advanceRebuild() {
	saved := r.stateWriter.saved
	if !r.incarnation.IsBooted() || r.logTasks.isRebuilding || len(r.store.plan.Peers) == 0 || !saved.Errant && saved.SnapshotFrom == 0 {
		return
	}
	if saved.Errant {
		r.report(shard.EventRebuild, r.state.PromisedEpoch, "the node is errant")
	} else {
		r.report(shard.EventRebuild, r.state.PromisedEpoch, "no reachable node has the frame after gtid=%s", r.log.Last().GTID)
	}
	r.logTasks.isRebuilding = true
	r.effects.Rebuild(r.upstream.RankDonors(r.buildUpstreamView()))
}

// stopServing stops streams and reads before a rebuild. advanceDownstreams closes its downstreams.
func (r *Replica) stopServing() {
	r.upstream.CloseAllStreams()
	r.verification.StopServing()
}
