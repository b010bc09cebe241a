package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// HandlePreVote takes a voter's own pre-vote, with the Membership of its ballot.
func (e *Elector) HandlePreVote(now time.Duration, preVote PreVote) {
	if preVote.IsRetracted {
		e.preVotes.Retract(preVote.Member.ID)
	} else {
		e.preVotes.Add(preVote.Ballot, now+preVoteLifetime)
	}
}

// GetPreVotes returns the pre-votes that count. They must not be modified.
func (e *Elector) GetPreVotes() *PreVotes { return &e.preVotes }

// HasPreVoted reports whether this node has told the voters that it has lost the leader.
func (e *Elector) HasPreVoted() bool { return e.hasPreVoted }

func (e *Elector) shouldPreVote(v *View) bool {
	ballots := e.preVotes.ListBallots()
	switch {
	case e.campaign != nil || v.IsSuspended:
		return false
	case v.HasUnsealedStorage:
		// It could not vote (D6), but its promise may keep it from rejoining (F6).
		return v.Leader != "" && v.PromisedEpoch > v.LeaderEpoch && e.detector.IsSuspecting()
	case v.IsLeading:
		return e.leader.requestsFailover && v.GetSynced() == v.GetLast().Sequence // It could vote.
	case !v.IsVoter:
		// A former voter's promise may keep it from rejoining (F6) until the primary learns of it.
		// It may also be a member by a frame that it never received.
		return v.PromisedEpoch > v.LeaderEpoch && e.detector.IsSuspecting() ||
			slices.ContainsFunc(ballots, func(ballot Ballot) bool {
				return ballot.Log.History.Last().Compare(v.GetLast().GTID) > 0 && slices.ContainsFunc(ballot.Membership.ListMembers(), v.Voter.AnswersFor)
			})
	}
	// A voter outside the ack set has no say in whether the primary is lost, but the next one may need it.
	return e.detector.IsSuspecting() || len(ballots) > 0 && !v.isMember(v.getID()) && slices.ContainsFunc(ballots, func(ballot Ballot) bool {
		return ballot.Epoch >= v.PromisedEpoch && v.isMember(ballot.Member.ID)
	})
}

// AdvancePreVote tells the voters, this node included, whether it suspects the leader.
func (e *Elector) AdvancePreVote(v *View) (actions Actions) {
	e.campaignAt = 0
	if shouldPreVote := e.shouldPreVote(v); shouldPreVote != e.hasPreVoted {
		e.hasPreVoted, e.resend = shouldPreVote, pacing.Pacer{}
		if !shouldPreVote {
			actions.send(&PreVote{Ballot: Ballot{Voter: v.Voter}, IsRetracted: true}, v.ListVoters()...)
		}
	}
	if e.hasPreVoted && e.resend.TryAcquire(v.Now, ResendInterval) {
		actions.send(&PreVote{Ballot: v.BuildBallot()}, v.ListVoters()...)
	}
	return actions
}

// ConsiderCampaign runs for election once the pre-votes would win, and better successors have had their turn.
// Call it while HasPreVoted.
func (e *Elector) ConsiderCampaign(v *View) (actions Actions) {
	now := v.getExactTime()
	best, winnableAt, isWon := e.preVotes.FindWinningLog(now)
	if !isWon || v.IsFailoverPaused() && !e.mayRunDuringPause(v, best, now-winnableAt) || v.HasUnsealedStorage {
		return actions
	}
	ballots := e.preVotes.ListBallots()
	// No other voter can lead, so there may never be a donor (T6).
	actions.CancelsRebuild = v.IsRebuilding && best.Log.Position() == v.GetLast() && (now-winnableAt >= e.timeouts.MaxSilenceTimeout || int(e.backoff) > len(ballots))
	successors := e.rankPreVoters(v)
	rank := slices.IndexFunc(successors, func(successor Successor) bool { return successor.ID == v.getID() })
	if rank < 0 {
		return actions
	}
	if e.campaignAt = e.scheduleCampaign(v, winnableAt, successors[rank], successors[:rank]); now >= e.campaignAt {
		if actions.Promise = e.proposeCampaign(v, rank, e.getUnfinishedRequest(v)); actions.Promise != nil && v.Leader != "" {
			actions.report(shard.EventPrimaryLost, v.LeaderEpoch, "primary=%s suspected_by=%v timeout=%s", v.Leader, durability.ListIDs(ballots.ListMembers()), e.detector.timeout)
		}
	}
	return actions
}

// scheduleCampaign returns when this voter runs, unless one of the better successors has by then.
func (e *Elector) scheduleCampaign(v *View, winnableAt time.Duration, self Successor, better []Successor) time.Duration {
	// A better voter in another region may start half a round trip later, and its request takes the other half.
	step := e.backoff.Scale(max(rankDelay, e.getRegionAllowance(v)/delayFactor), firstRankDelay)
	if v.Membership.Current.Primary == "" && !v.OriginEpoch.IsForked() {
		step = firstRankDelay
	} else if self.IsBehind || self.Penalty == PenaltyUnusable {
		step = max(step, lateRankDelay) // Even a better voter that is stalled would serve sooner.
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
	if e.detector.IsSuspecting() {
		start = max(start, v.Now+e.detector.GetRemaining())
	}
	// After its own stall a voter first reads what has arrived, since the election may be over. A campaign
	// on old pre-votes would keep it from following the winner. Endless stalls delay it only by FailureTimeout.
	resumedAt := e.resumedAt
	if v.GetTimeSinceTick() >= e.getHeartbeatInterval(v)+timerResolution+minStall {
		resumedAt = v.getExactTime()
	}
	return max(start+delay, min(resumedAt+rankDelay, winnableAt+e.timeouts.FailureTimeout))
}

// mayRunDuringPause reports whether this voter must end a switchover that has left no primary. The target
// runs again. Any voter runs if the deposed primary is still there, and no campaign has started for BlockedTimeout.
func (e *Elector) mayRunDuringPause(v *View, best Ballot, idleDuration time.Duration) bool {
	primary, isPresent := e.preVotes.ListBallots().Find(v.Leader)
	isDeposed := isPresent && primary.Epoch > v.LeaderEpoch && best.Log.History.Last().Epoch == v.LeaderEpoch
	return e.getUnfinishedRequest(v) != nil || isDeposed && idleDuration >= e.timeouts.BlockedTimeout
}

// getUnfinishedRequest returns that of a switchover to this node that may have deposed the primary
// without establishing another, if failover is paused.
func (e *Elector) getUnfinishedRequest(v *View) *TimeoutNow {
	if !v.IsFailoverPaused() || v.LeaderEpoch >= v.PromisedEpoch {
		return nil
	}
	return e.abandonedRequest
}
