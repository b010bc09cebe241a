package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

func (r *Replica) handleSuspicion(from string, suspicion Suspicion) {
	switch ballot, isValid := r.readBallot(from, suspicion.Ballot); {
	case !isValid:
	case suspicion.IsRetracted:
		r.elector.preVotes.Retract(from)
	default:
		r.elector.preVotes.Add(ballot, r.now+preVoteLifetime)
	}
}

func (r *Replica) isSuspecting() bool {
	ballots := r.elector.preVotes.ListBallots()
	switch {
	case r.elector.campaign != nil || r.truncation != nil || r.awaitsAddress() || r.state.IsSuperseded():
		return false
	case r.hasUnsealedStorage():
		// It could not vote (D6), but its promise may keep it from rejoining (F6).
		return r.leader.id != "" && r.state.PromisedEpoch > r.leader.epoch && r.elector.detector.IsSuspecting()
	case r.leadership != nil:
		return r.leadership.requestsFailover && r.log.Synced() == r.log.Last().Sequence // It could vote.
	case !r.isVoter():
		// A former voter's promise may keep it from rejoining (F6) until the primary learns of it.
		// It may also be a member by a frame that it never received.
		return r.state.PromisedEpoch > r.leader.epoch && r.elector.detector.IsSuspecting() ||
			slices.ContainsFunc(ballots, func(ballot election.Ballot) bool {
				return ballot.Log.History.Last().Compare(r.log.Last().GTID) > 0 && slices.ContainsFunc(ballot.Membership.ListMembers(), r.getVoter().AnswersFor)
			})
	}
	// A voter outside the ack set has no say in whether the primary is lost, but the next one may need it.
	return r.elector.detector.IsSuspecting() || !r.isMember(r.options.ID) && slices.ContainsFunc(ballots, func(ballot election.Ballot) bool {
		return ballot.Epoch >= r.state.PromisedEpoch && r.isMember(ballot.Member.ID)
	})
}

// advancePreVote tells the voters whether this node suspects the leader.
func (r *Replica) advancePreVote() {
	e := &r.elector
	e.campaignAt = 0
	if isSuspecting := r.isSuspecting(); isSuspecting != e.hasPreVoted {
		e.hasPreVoted, e.resend = isSuspecting, pacer{}
		if !isSuspecting {
			r.sendToVoters(Message{Suspicion: &Suspicion{Ballot: election.Ballot{Voter: r.getVoter()}, IsRetracted: true}})
		}
	}
	if !e.hasPreVoted {
		return
	}
	if e.resend.tryAcquire(r.now, resendInterval) {
		r.sendToVoters(Message{Suspicion: &Suspicion{Ballot: r.buildBallot()}})
	}
	r.considerCampaign()
}

// considerCampaign runs for election once the pre-votes would win, and better successors have had their turn.
func (r *Replica) considerCampaign() {
	e, now := &r.elector, r.getExactTime()
	best, winnableAt, isWon := e.preVotes.FindWinningLog(now)
	if !isWon || r.isFailoverPaused() && !r.mayRunDuringPause(best, now-winnableAt) || r.hasUnsealedStorage() {
		return
	}
	ballots := e.preVotes.ListBallots()
	if r.isRebuilding && best.Log.Position() == r.log.Last() && (now-winnableAt >= maxTimeout || int(e.backoff) > len(ballots)) {
		r.effects.CancelRebuild() // No other voter can lead, so there may never be a donor (T6).
	}
	successors := r.rankPreVoters()
	rank := slices.IndexFunc(successors, func(successor election.Successor) bool { return successor.ID == r.options.ID })
	if rank < 0 {
		return
	}
	if e.campaignAt = r.scheduleCampaign(winnableAt, successors[rank], successors[:rank]); now >= e.campaignAt {
		if r.leader.id != "" {
			r.report(shard.EventPrimaryLost, r.leader.epoch, "primary=%s suspected_by=%v", r.leader.id, durability.ListIDs(ballots.ListMembers()))
		}
		r.startCampaign(rank, r.getUnfinishedTakeOver())
	}
}

// scheduleCampaign returns when this voter runs, unless one of the better successors has by then.
func (r *Replica) scheduleCampaign(winnableAt time.Duration, self election.Successor, better []election.Successor) time.Duration {
	step := r.elector.backoff.Scale(rankDelay, firstRankDelay)
	if r.membership.Current.Primary == "" {
		step = firstRankDelay
	} else if self.IsBehind || self.Penalty == election.PenaltyUnusable {
		step = max(step, candidateTimeout) // Even a better voter that is stalled would serve sooner.
	}
	var delay time.Duration
	start := winnableAt
	for _, successor := range better {
		if successor.IsSilent {
			start = winnableAt + step/2
		} else {
			delay += step
		}
	}
	if r.elector.detector.IsSuspecting() {
		start = max(start, r.now+r.elector.detector.GetRemaining())
	}
	return start + delay
}

// isBestSurvivor reports whether this voter lacks a primary, and has the log that a forced failover chose, or its most
// advanced continuation. The next election may need a voter of the lost branch, which first needs a donor (T6).
func (r *Replica) isBestSurvivor() bool {
	ballots, origin := r.elector.preVotes.ListBallots(), r.getOrigin()
	if !r.elector.hasPreVoted || len(ballots) == 0 || !r.isActive() || r.needsSnapshot() || origin.Epoch.Generation() == 0 {
		return false
	}
	if last := r.log.Last(); last.Epoch >= origin.Epoch {
		return ballots.FindMostAdvanced().Log.Position() == last
	}
	return slices.ContainsFunc(origin.Configuration.AckSet, r.getVoter().AnswersFor)
}

func (r *Replica) isFailoverPaused() bool {
	return r.plan.FailoverPaused && r.membership.Current.Primary != ""
}

// mayRunDuringPause reports whether this voter must end a switchover that has left no primary. The target
// runs again. Any voter runs if the deposed primary is still there, and no campaign has started for blockedTimeout.
func (r *Replica) mayRunDuringPause(best election.Ballot, idleDuration time.Duration) bool {
	primary, isPresent := r.elector.preVotes.ListBallots().Find(r.leader.id)
	isDeposed := isPresent && primary.Epoch > r.leader.epoch && best.Log.History.Last().Epoch == r.leader.epoch
	return r.getUnfinishedTakeOver() != nil || isDeposed && idleDuration >= blockedTimeout
}

// getUnfinishedTakeOver returns the request of a switchover to this node that may have deposed the primary
// without establishing another, if failover is paused.
func (r *Replica) getUnfinishedTakeOver() *TakeOver {
	if !r.isFailoverPaused() || r.leader.epoch >= r.state.PromisedEpoch {
		return nil
	}
	return r.elector.abandonedTakeOver
}

func (r *Replica) describeFailover() string {
	ballots := r.elector.preVotes.ListBallots()
	switch c := r.elector.campaign; {
	case c != nil && len(c.Comparison.Excluded) > 0:
		return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", c.Comparison.Excluded)
	case c != nil:
		ballots = c.Votes
	case r.isVoter() && r.hasUnsealedStorage():
		return fmt.Sprintf("another program wrote the transactions from sequence=%d; this voter counts once a primary has checked or replaced them", r.state.UnsealedFrom)
	case !r.elector.hasPreVoted || !r.isVoter() || !r.elector.detector.IsSuspecting():
		return ""
	case r.isFailoverPaused():
		return "the primary is lost and automatic failover is paused"
	}
	counted := slices.DeleteFunc(slices.Clone(r.membership.ListMembers()), func(member durability.Member) bool { return !ballots.Includes(member) })
	return fmt.Sprintf("the primary is lost; failover is missing ack set members %v%s", r.listMissingMembers(counted), r.describeInheritance())
}
