package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// campaign takes a candidate from its request to its first frame (E5 to E8).
// It exists only while its epoch is the promised one.
type campaign struct {
	election.Campaign
	request VoteRequest
	// takeOver is the primary's request that started the campaign, if any.
	takeOver  *TakeOver
	preVoters []string
	resend    pacer
	// frames holds those of each vote.
	frames map[string][]frame.Frame
}

func (r *Replica) isCampaigning(epoch gtid.Epoch) bool {
	return r.elector.campaign != nil && r.elector.campaign.request.Epoch == epoch
}

func (r *Replica) startCampaign(rank int, takeOver *TakeOver) {
	voterIndex := max(slices.Index(r.listVoters(), r.options.ID), 0)
	request := VoteRequest{
		Epoch:       election.GetNextEpoch(max(r.elector.highestEpoch, r.state.PromisedEpoch), rank, voterIndex),
		Incarnation: r.state.Incarnation, Last: r.log.Last(), ReplacedEpoch: r.leader.epoch,
	}
	preVoters := durability.ListIDs(r.elector.preVotes.ListBallots().ListMembers())
	r.handleVoteRequest(r.options.ID, request)
	r.elector.campaign = &campaign{
		Campaign: election.NewCampaign(r.now), request: request, takeOver: takeOver, preVoters: preVoters, frames: map[string][]frame.Frame{},
	}
}

func (r *Replica) handleVote(from string, vote Vote) {
	if !r.isCampaigning(vote.Epoch) || vote.Candidate != r.state.Incarnation {
		return
	}
	// Nobody has written in this epoch yet, so a log that ends in it is errant.
	if ballot, isValid := r.readBallot(from, vote.Ballot); isValid && ballot.Log.History.Last().Epoch < vote.Epoch {
		r.elector.campaign.AddVote(ballot)
		r.elector.campaign.frames[from] = vote.Frames
		if clock := r.options.ShardClock; clock != nil && vote.SteadyUnixNano != 0 {
			clock.RaiseLatest(time.Unix(0, vote.SteadyUnixNano))
		}
		// The candidate's own vote is marked only if it wins. The mark of an epoch that
		// no voter knows could outlive this disk, and would then disprove its replacement (E12).
		if from != r.options.ID {
			r.observeMarks(shard.Marks{{Node: from, Incarnation: ballot.Member.Incarnation, Reached: gtid.GTID{Epoch: vote.Epoch}}})
		}
	}
}

func (r *Replica) advanceCampaign() {
	c := r.elector.campaign
	if c == nil {
		return
	}
	copiedCount := 0
	if r.copy != nil {
		copiedCount = int(r.log.Last().Sequence)
	}
	if r.isCampaignAwaitingDisks() {
		c.ResetStall(r.now)
	}
	timeout := r.elector.backoff.Scale(campaignTimeout, blockedTimeout) + r.elector.delays.GetLinkAllowance()
	if c.MeasureStall(r.now, copiedCount) >= timeout || r.needsSnapshot() {
		r.abandonCandidacy(fmt.Sprintf("no primary established with votes from %v", durability.ListIDs(c.Votes.ListMembers())))
		return
	}
	if c.resend.tryAcquire(r.now, requestInterval) {
		r.requestVotes()
	}
	if r.copy == nil {
		chosen, found := r.chooseLog()
		if !found {
			return
		}
		r.report(shard.EventRevoked, c.request.Epoch, "primary=%s by %v source=%s last=%s",
			r.leader.id, durability.ListIDs(c.Votes.ListMembers()), chosen.Member.ID, chosen.Log.Position())
		if r.startCopy(chosen.Member.ID, chosen.Log); r.copy == nil {
			return
		}
		r.copyFrames(c.frames[chosen.Member.ID])
	}
	if r.advanceCopy() {
		r.becomePrimary()
	}
}

// isCampaignAwaitingDisks reports whether a vote that the campaign lacks waits for a slow write (E16).
// A candidate whose own disk is slow first gives the others a turn.
func (r *Replica) isCampaignAwaitingDisks() bool {
	e := &r.elector
	if e.disk.IsInSlowWrite(r.now) {
		return e.backoff > 1
	}
	return r.copy == nil && slices.ContainsFunc(r.listVoters(), func(id string) bool {
		_, hasVoted := e.campaign.Votes.Find(id)
		return !hasVoted && e.delays.IsInSlowWrite(id)
	})
}

// requestVotes asks the voters of this log, and those that the logs of others name.
func (r *Replica) requestVotes() {
	c := r.elector.campaign
	for _, id := range c.ListVoters(append(r.listVoters(), c.preVoters...)) {
		request := c.request
		_, request.IsAnswered = c.Votes.Find(id)
		r.send(id, Message{VoteRequest: &request})
	}
	c.Comparison.Retry()
}

// chooseLog returns the log to lead with, once the votes win and could satisfy the rule (E7).
func (r *Replica) chooseLog() (election.Ballot, bool) {
	c := r.elector.campaign
	voters := c.Votes.ListMembers()
	best, verdict := c.ChooseLog(r.now, r.getMember(), r.isViable(r.newConfiguration(r.options.ID, voters)), len(r.listMissingMembers(voters)) == 0)
	if verdict == election.VerdictNeedsComparison {
		r.requestLogComparison(c, best)
	}
	return best, verdict == election.VerdictWon
}

func (r *Replica) abandonCandidacy(reason string) {
	r.report(shard.EventAbandoned, r.state.PromisedEpoch, "%s", reason)
	if c := r.elector.campaign; c != nil {
		r.elector.abandonedTakeOver = c.takeOver
	}
	r.elector.campaign, r.copy = nil, nil
	r.upstream.CloseCopyStreams()
	r.penalize(election.PenaltyFailed, penaltyDuration)
	r.elector.detector.Expire()
}
