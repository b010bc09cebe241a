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

// elector is the state with which a node detects the loss of a primary, votes and runs (E5 to E9, E14).
type elector struct {
	// highestEpoch is the highest promise known of any node.
	highestEpoch gtid.Epoch
	backoff      election.Backoff

	detector   election.Detector
	health     election.Health
	roundTrips election.RoundTrips
	ping       pacer
	disk       election.DiskMonitor
	delays     election.Delays
	// delayPing paces the pings of a voter that has lacked a leader's stream since followedAt.
	delayPing  pacer
	followedAt time.Duration
	// readerReport and writerReport limit ReportUnreachable.
	readerReport, writerReport pacer

	preVotes election.PreVotes
	// hasPreVoted is true if this node's last Suspicion was not a retraction.
	hasPreVoted bool
	resend      pacer
	// campaignAt is when this node will run unless another does, or 0.
	campaignAt time.Duration

	vote     vote
	campaign *campaign // non-nil while this node is a candidate
	// abandonedTakeOver is the request behind this node's campaign in the promised epoch, once that has failed.
	abandonedTakeOver *TakeOver
}

// startElector starts afresh from the origin in the node's state.
func (r *Replica) startElector() {
	r.elector = elector{}
	r.markStore, r.inheritance = markStore{marks: &r.state.Election.Marks, verifiedCommit: r.state.Election.VerifiedCommit}, inheritance{}
	r.primary, r.inherited = primaryState{}, nil
	r.state.PromisedEpoch = max(r.state.PromisedEpoch, r.getOrigin().Epoch)
	r.loadMembership()
	if r.membership.Current.Primary != "" {
		r.elector.detector.Restart(r.options.FailureTimeout, 0)
	}
}

// loadMembership follows each change of the log's last configuration frame (E1).
func (r *Replica) loadMembership() {
	log := r.log.Checkpoint()
	membership, err := r.getOrigin().GetMembership(log)
	if err != nil {
		panic(fmt.Sprintf("read the configuration of the log at %s: %v", log.Position(), err))
	}
	r.membership, r.membershipEnd, r.membershipPayload = membership, log.Position().Sequence, log.Configuration
	r.followLeader(membership.Current.Primary, membership.Epoch)
}

// isMembershipFinal reports whether the last change is complete and committed (E4).
func (r *Replica) isMembershipFinal() bool {
	return len(r.membership.Previous) == 0 && r.commit >= r.membershipEnd
}

func (r *Replica) tickElection(elapsed time.Duration) {
	e, service := &r.elector, r.options.GetService()
	// A late tick counts for little, so that this node's own stall is not another's silence.
	running := min(elapsed, r.getHeartbeatInterval()*3/2)
	r.tickDetector(running)
	r.skipSharedEpochs()
	e.preVotes.Expire(r.now)
	e.roundTrips.Expire(r.now, preVoteLifetime)
	r.measureDelays()

	stalled := max(elapsed-r.getHeartbeatInterval()-timerResolution, 0)
	e.health.Tick(elapsed, stalled)
	// A client that cannot connect is alone in that while others write.
	service.IsUnusable = service.IsUnusable || r.primary.busyUntil <= r.now && r.now < r.primary.unreachableUntil
	e.health.ObserveStorage(r.now, r.commit, r.options.GetApplied(), service)
	if service.IsUnusable {
		r.penalize(election.PenaltyUnusable, election.RecoveryDuration)
	} else if max(stalled, e.health.GetLatency(r.now, 0, false).GetMax()) > r.options.ElectionTimeout {
		r.penalize(election.PenaltyUnhealthy, election.RecoveryDuration)
	}
	e.health.ObservePenalty(r.now, r.getPenalty())
	if r.leadership != nil {
		r.tickPrimary()
		r.reviewLeadership(running, service)
	}
	r.renewHeartbeat()
}

func (r *Replica) advanceElection() {
	r.advanceMarks(r.isVoter() || r.elector.preVotes.HasMember(r.options.ID))
	// In the order of a failover, so that one pass takes it as far as it can go.
	if r.leadership != nil {
		r.advancePrimary()
	}
	r.recordVerifiedCommit()
	r.advancePreVote()
	r.state.HasUnverifiedBase = r.state.HasUnverifiedBase && !r.isVerified
	r.advanceUnsealedSuffix()
	r.advanceVote()
	r.advanceCampaign()
	r.measureLags()
}

// readBallot completes a received ballot, and reports whether it is a voter's own.
func (r *Replica) readBallot(from string, ballot election.Ballot) (election.Ballot, bool) {
	if ballot.Epoch.Generation() == r.state.PromisedEpoch.Generation() && r.isCrediblePromise(from, ballot.Epoch) {
		r.elector.highestEpoch = max(r.elector.highestEpoch, ballot.Epoch)
	}
	var err error
	if ballot.Membership = r.membership; ballot.Log.Configuration != r.membershipPayload {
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

func (r *Replica) observePromise() {
	r.elector.campaign, r.elector.vote, r.primary = nil, vote{}, primaryState{}
	r.elector.preVotes, r.elector.abandonedTakeOver = election.PreVotes{}, nil
	r.elector.backoff++
	r.elector.detector.Expire()
	r.observeCandidate()
}

func (r *Replica) getPromisedLeader() string {
	if r.leader.epoch == r.state.PromisedEpoch {
		return r.leader.id
	}
	return r.elector.vote.candidate
}

func (r *Replica) annotate(progress shard.Progress, state tree.ParentState) (shard.Progress, tree.ParentState) {
	state.Marks = r.markStore.marks
	if r.leadership != nil {
		progress.NeedsControlFrame = r.needsControlFrame()
		state.Timeout = r.primary.timeout
	} else if progress.IsVoter && (r.getOrigin() == nil || r.state.PromisedEpoch > r.leader.epoch || r.elector.detector.IsSuspecting()) {
		progress.PrimaryLost = true
	}
	progress.IsCandidate = r.elector.campaign != nil
	progress.IsVoter = progress.IsVoter || r.elector.vote.isPending
	return progress, state
}
