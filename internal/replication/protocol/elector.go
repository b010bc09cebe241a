package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/tree"
)

// This file connects the Elector to the node's ticks, log and heartbeats.

func (r *Replica) newElector() election.Elector {
	return election.NewElector(election.Options{Timeouts: r.options.Timeouts, MaxTailBacklog: r.options.MaxTailBacklog})
}

// startElector starts afresh from the origin in the node's state.
func (r *Replica) startElector() {
	r.elector = r.newElector()
	r.primary = primaryState{}
	r.loadMembership()
	if r.membership.Current.Primary != "" {
		r.elector.AwaitKnownLeader()
	}
}

// loadMembership follows each change of the log's last configuration frame (A3).
func (r *Replica) loadMembership() {
	log := r.log.Checkpoint()
	membership, err := r.getOrigin().GetMembership(log)
	if err != nil {
		panic(fmt.Sprintf("read the configuration of the log at %s: %v", log.Position(), err))
	}
	r.membership, r.membershipFrame.end, r.membershipFrame.payload = membership, log.Position().Sequence, log.Configuration
	r.loadOwnership(log)
	r.followLeader(membership.Current.Primary, membership.Epoch)
}

// isMembershipFinal reports whether the last change is complete and committed (A6).
func (r *Replica) isMembershipFinal() bool {
	return len(r.membership.Previous) == 0 && r.commit >= r.membershipFrame.end
}

func (r *Replica) tickElection(elapsed time.Duration) {
	r.skipSharedEpochs()
	if r.leadership != nil {
		r.tickPrimary()
	}
	r.applyElection(r.elector.Tick(r.getElectionView(), elapsed, r.options.GetService()))
	receivers, interval := r.elector.PlanHeartbeats(r.getElectionView())
	r.effects.SetHeartbeat(receivers, Message{StoreID: r.state.StoreID, Origin: r.getOrigin(), Heartbeat: &Heartbeat{Epoch: r.state.PromisedEpoch}}, interval)
}

// handleHeartbeat ignores a heartbeat that the end of the leader's stream has overtaken.
func (r *Replica) handleHeartbeat(heartbeat Heartbeat) {
	if state, isFollowing := r.upstream.GetLeaderState(); isFollowing && state.LeaderEpoch == heartbeat.Epoch {
		r.observeHeartbeat(state)
	} else if heartbeat.Epoch == r.state.PromisedEpoch && r.elector.IsAwaitingFirstCommit() {
		r.elector.ObserveCandidate(r.getElectionView())
	}
}

func (r *Replica) observeHeartbeat(state tree.ParentState) {
	heartbeat := election.Heartbeat{RequestsFailover: state.RequestsFailover, IsCommitted: state.LeaderEpoch != 0 && state.Stamp.Epoch == state.LeaderEpoch}
	if heartbeat.IsCommitted && !heartbeat.RequestsFailover {
		r.clock.primaryHeardAt = r.readClock()
	}
	r.elector.ObserveHeartbeat(r.getElectionView(), heartbeat)
}

// measureLags follows every input, so that a lag is not rounded to ticks.
func (r *Replica) measureLags() {
	now, last, synced := r.getExactTime(), r.log.Last().Sequence, r.log.Synced()
	r.elector.ObserveDisk(now, last, election.DiskProgress{
		Synced: synced, PromisedEpoch: r.stateWriter.saved.PromisedEpoch, IsWriting: synced < last || !r.isPromiseSaved() || r.logTasks.truncation != nil,
	})
	if l := r.leadership; l != nil {
		r.elector.ObserveQuorum(now, last, r.commit, l.round, l.confirmedRound)
	}
}

func (r *Replica) advanceElection() {
	r.advanceIncarnation()
	// In the order of a failover, so that one pass takes it as far as it can go.
	if r.leadership != nil {
		r.advancePrimary()
	}
	r.recordVerifiedCommit()
	r.advancePreVote()
	r.state.HasUnverifiedBase = r.state.HasUnverifiedBase && !r.verification.IsVerified()
	r.advanceUnsealedSuffix()
	r.advanceVote()
	r.advanceCampaign()
	r.measureLags()
}

// readBallot completes a received ballot, and reports whether it is a voter's own.
func (r *Replica) readBallot(from string, ballot election.Ballot) (election.Ballot, bool) {
	if ballot.Epoch.Generation() == r.state.PromisedEpoch.Generation() && r.isCrediblePromise(from, ballot.Epoch) {
		r.elector.ObserveEpoch(ballot.Epoch)
	}
	var err error
	if ballot.Membership = r.membership; ballot.Log.Configuration != r.membershipFrame.payload {
		ballot.Membership, err = r.getOrigin().GetMembership(ballot.Log)
	}
	isVoter := r.isPlannedVoter(from) || r.isMember(from) || slices.ContainsFunc(ballot.Membership.ListMembers(), ballot.AnswersFor)
	return ballot, err == nil && ballot.Member.ID == from && isVoter
}

// isCrediblePromise keeps a relay or reader from using up the generation's epochs. A former
// voter's promise stems from failed elections, each of which adds little.
func (r *Replica) isCrediblePromise(from string, epoch gtid.Epoch) bool {
	const maxEpochLead = 1 << 12
	return r.isPlannedVoter(from) || r.isMember(from) || epoch <= r.state.PromisedEpoch+maxEpochLead
}

func (r *Replica) getPromisedLeader() string {
	if r.leader.epoch == r.state.PromisedEpoch {
		return r.leader.id
	}
	return r.elector.GetVote().Candidate
}

func (r *Replica) annotate(progress shard.Progress, state tree.ParentState) (shard.Progress, tree.ParentState) {
	state.Marks = r.incarnation.GetWatermarks()
	if r.leadership != nil {
		progress.NeedsControlFrame, progress.NeedsFork = r.needsControlFrame(), r.needsFork()
		heartbeat := r.elector.GetHeartbeat()
		state.Timeout, state.RequestsFailover = heartbeat.Timeout, heartbeat.RequestsFailover
	} else if progress.IsVoter && (r.getOrigin() == nil || r.state.PromisedEpoch > r.leader.epoch || r.elector.IsSuspecting()) {
		progress.PrimaryLost = true
	}
	// Clients would leave a later primary for a candidate that its voters ignore (F1).
	campaign := r.elector.GetCampaign()
	progress.IsCandidate = campaign != nil && campaign.Request.ReplacedEpoch == r.leader.epoch
	progress.IsVoter = progress.IsVoter || r.elector.GetVote().IsPending
	return progress, state
}
