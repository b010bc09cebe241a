package election

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// Vote is this node's vote in the promised epoch. The zero value is none.
type Vote struct {
	Candidate string
	Request   VoteRequest
	// IsPending is true while the reply awaits this node's disk.
	IsPending bool
}

// Promise is a vote that the node may cast once it has raised its promise.
type Promise struct {
	Vote Vote
	// campaign is this node's, if it is the candidate.
	campaign *Campaign
}

// HandleVoteRequest votes only by raising the promise, and so once in each epoch (F2).
func (e *Elector) HandleVoteRequest(v *View, candidate string, request VoteRequest) (actions Actions) {
	if request.Epoch.Generation() > v.OriginEpoch.Generation() {
		return actions // Only an operator's recovery starts a generation, and it makes a new origin (S3).
	}
	isRepeated := request.Epoch == e.vote.Request.Epoch && request.Incarnation == e.vote.Request.Incarnation
	// The candidate's pre-votes concerned an older leader than this node's working one. A leader
	// that has yet to commit may have lost its other voters to that candidate, so it counts as none.
	isOutdated := request.ReplacedEpoch < v.LeaderEpoch && v.LeaderEpoch == v.PromisedEpoch && !e.hasPreVoted && !e.IsAwaitingFirstCommit()
	if !isRepeated && (request.Epoch <= v.PromisedEpoch || isOutdated) {
		return actions
	}
	return Actions{Promise: &Promise{Vote: Vote{Candidate: candidate, Request: request, IsPending: !request.IsAnswered}}}
}

// GrantVote takes Actions.Promise once the node has raised its promise.
func (e *Elector) GrantVote(v *View, promise *Promise) {
	if e.vote = promise.Vote; promise.campaign != nil {
		e.campaign = promise.campaign
	}
	e.ObserveCandidate(v)
}

// GetVote returns this node's vote.
func (e *Elector) GetVote() Vote { return e.vote }

// ObserveVoteSent reports that the node has replied to the request of GetVote.
func (e *Elector) ObserveVoteSent() { e.vote.IsPending = false }

// GetCampaign returns this node's campaign for the promised epoch, or nil.
func (e *Elector) GetCampaign() *Campaign { return e.campaign }

// proposeCampaign returns this node's vote for itself, or nil if its generation has no epoch left.
func (e *Elector) proposeCampaign(v *View, rank int, timeoutNow *TimeoutNow) *Promise {
	campaign := NewCampaign(v.Now)
	campaign.TimeoutNow, campaign.preVoters = timeoutNow, durability.ListIDs(e.preVotes.ListBallots().ListMembers())
	campaign.Request = VoteRequest{
		Epoch:       GetNextEpoch(max(e.highestEpoch, v.PromisedEpoch), rank, max(slices.Index(v.ListVoters(), v.getID()), 0)),
		Incarnation: v.Voter.Member.Incarnation, Last: v.GetLast(), ReplacedEpoch: v.LeaderEpoch,
	}
	promise := e.HandleVoteRequest(v, v.getID(), campaign.Request).Promise
	if promise != nil {
		promise.campaign = &campaign
	}
	return promise
}

// AdvanceCampaign asks for votes, or gives up. isCopying is true while the winner adopts the chosen log. Call it while there is a campaign.
func (e *Elector) AdvanceCampaign(v *View, isCopying bool) (actions Actions) {
	c, copiedCount := e.campaign, 0
	if isCopying {
		copiedCount = int(v.GetLast().Sequence)
	}
	if e.isCampaignAwaitingDisks(v, isCopying) {
		c.ResetStall(v.Now)
	}
	timeout := e.backoff.Scale(e.timeouts.CampaignTimeout, e.timeouts.BlockedTimeout) + max(e.delays.GetLinkAllowance(), e.getRegionAllowance(v))
	if c.MeasureStall(v.Now, copiedCount) >= timeout || v.NeedsSnapshot {
		return e.AbandonCampaign(v, fmt.Sprintf("no primary established with votes from %v", durability.ListIDs(c.Votes.ListMembers())))
	}
	if !isCopying && e.needsLaterEpoch(v) {
		return Actions{Promise: e.proposeCampaign(v, 1, nil)}
	}
	if c.resend.TryAcquire(v.Now, e.getVoteRequestInterval()) {
		// It asks the voters of its own log, and those that the logs of others name.
		for _, id := range c.ListVoters(append(v.ListVoters(), c.preVoters...)) {
			request := c.Request
			_, request.IsAnswered = c.Votes.Find(id)
			actions.send(&request, id)
		}
		c.Comparison.Retry()
	}
	return actions
}

// needsLaterEpoch reports whether the campaign would win with voters that have promised a later epoch, and have lost
// that epoch's candidate (F7). A switchover's target keeps its epoch, which the primary must be able to exceed (F10).
func (e *Elector) needsLaterEpoch(v *View) bool {
	later := e.preVotes.ListBallots().Filter(func(ballot Ballot) bool { return ballot.Epoch > v.PromisedEpoch && ballot.Epoch <= e.highestEpoch })
	if len(later) == 0 || e.campaign.TimeoutNow != nil || v.IsFailoverPaused() {
		return false
	}
	ballots := slices.Clone(e.campaign.Votes)
	_, isWon := ballots.FindWinningLog()
	for _, ballot := range later {
		ballots.Add(ballot)
	}
	_, isWinnable := ballots.FindWinningLog()
	return !isWon && isWinnable
}

// getVoteRequestInterval spaces the requests, which are the candidate's heartbeat. A voter may
// know a shorter timeout than the candidate does, so the interval does not depend on lastTimeout.
func (e *Elector) getVoteRequestInterval() time.Duration {
	return min(e.backoff.Scale(e.timeouts.ElectionTimeout/HeartbeatsPerTimeout, requestInterval), requestInterval)
}

// isCampaignAwaitingDisks reports whether a vote that the campaign lacks waits for a slow write (F9).
// A candidate whose own disk is slow first gives the others a turn.
func (e *Elector) isCampaignAwaitingDisks(v *View, isCopying bool) bool {
	if e.campaign.Request.ReplacedEpoch < v.LeaderEpoch {
		return false // The voters ignore it (F1), and their writes are the later leader's, which never end.
	}
	if e.disk.IsInSlowWrite(v.Now) {
		return e.backoff > 1
	}
	return !isCopying && slices.ContainsFunc(v.ListVoters(), func(id string) bool {
		_, hasVoted := e.campaign.Votes.Find(id)
		return !hasVoted && e.delays.IsInSlowWrite(id)
	})
}

// AbandonCampaign gives up, so that another voter runs.
func (e *Elector) AbandonCampaign(v *View, reason string) Actions {
	actions := Actions{EndsCopy: true}
	actions.report(shard.EventAbandoned, v.PromisedEpoch, "%s", reason)
	if e.campaign != nil {
		e.abandonedRequest = e.campaign.TimeoutNow
	}
	e.campaign = nil
	e.health.Penalize(PenaltyFailed, v.Now+penaltyDuration)
	e.detector.Expire()
	return actions
}
