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

const (
	// requestInterval paces a candidate's requests, and a primary's request to take over.
	requestInterval = 20 * time.Millisecond
	// A campaign ends after campaignTimeout without progress. Failed attempts
	// raise that up to maxCampaignTimeout, so that slow disks and links can finish.
	campaignTimeout    = 150 * time.Millisecond
	maxCampaignTimeout = 4 * time.Second
	// unverifiedVoteWait is the wait for more votes when only those of restarted voters win (F3).
	unverifiedVoteWait = 200 * time.Millisecond
)

// campaign takes a candidate from its request to its first frame (E5 to E8).
// It exists only while its epoch is the promised one.
type campaign struct {
	request      VoteRequest
	isSwitchover bool
	preVoters    []string
	resend       pacer
	// deadline moves whenever progress, the count of votes and copied sequences, changes.
	deadline time.Duration
	progress int

	votes      election.Tally
	frames     map[string][]frame.Frame
	comparison election.Comparison
	// lackedVotesAt is the last time that the votes did not win.
	lackedVotesAt time.Duration
}

func (e *elector) isCampaigning(epoch gtid.Epoch) bool {
	return e.campaign != nil && e.campaign.request.Epoch == epoch
}

func (e *elector) startCampaign(isSwitchover bool) {
	rank := max(slices.Index(e.orderSuccessors(), e.options.ID), 0)
	request := VoteRequest{
		Epoch:       election.GetNextEpoch(max(e.highestEpoch, e.state.PromisedEpoch), rank),
		Incarnation: e.state.Incarnation, Last: e.log.Last(), ReplacedEpoch: e.leader.epoch,
	}
	preVoters := durability.ListIDs(e.preVote.ballots.ListMembers())
	e.handleVoteRequest(e.options.ID, request)
	e.campaign = &campaign{
		request: request, isSwitchover: isSwitchover, preVoters: preVoters,
		progress: -1, frames: map[string][]frame.Frame{}, lackedVotesAt: e.now,
	}
}

func (e *elector) handleVote(from string, vote Vote) {
	if !e.isCampaigning(vote.Epoch) || vote.Candidate != e.state.Incarnation {
		return
	}
	// Nobody has written in this epoch yet, so a log that ends in it is errant.
	if ballot, isValid := e.readBallot(from, vote.Ballot); isValid && ballot.Log.History.Last().Epoch < vote.Epoch {
		e.campaign.votes.Add(ballot)
		e.campaign.frames[from] = vote.Frames
		// The candidate's own vote is marked only if it wins. The mark of an epoch that
		// no voter knows could outlive this disk, and would then disprove its replacement (E12).
		if from != e.options.ID {
			e.witness.observeMarks(shard.Marks{{Node: from, Incarnation: ballot.Member.Incarnation, Reached: gtid.GTID{Epoch: vote.Epoch}}})
		}
	}
}

func (e *elector) advanceCampaign() {
	c := e.campaign
	if c == nil {
		return
	}
	progress := len(c.votes)
	if e.copy != nil {
		progress += int(e.log.Last().Sequence)
	}
	if progress != c.progress {
		c.progress, c.deadline = progress, max(c.deadline, e.now+e.backOff(campaignTimeout, maxCampaignTimeout))
	}
	if e.now >= c.deadline || e.needsSnapshot() {
		e.abandonCandidacy(fmt.Sprintf("no primary established with votes from %v", durability.ListIDs(c.votes.ListMembers())))
		return
	}
	if c.resend.isDue(e.now, requestInterval) {
		e.requestVotes()
	}
	if e.copy == nil {
		chosen, found := e.chooseLog()
		if !found {
			return
		}
		e.report(shard.EventRevoked, c.request.Epoch, "primary=%s by %v source=%s last=%s",
			e.leader.id, durability.ListIDs(c.votes.ListMembers()), chosen.Member.ID, chosen.Log.Position())
		if e.startCopy(chosen.Member.ID, chosen.Log); e.copy == nil {
			return
		}
		e.copyFrames(c.frames[chosen.Member.ID])
	}
	if e.advanceCopy() {
		e.becomePrimary()
	}
}

// requestVotes asks the voters of this log, and those that the logs of others name.
func (e *elector) requestVotes() {
	c := e.campaign
	ids, voted := append(e.listVoters(), c.preVoters...), durability.ListIDs(c.votes.ListMembers())
	for _, vote := range c.votes {
		ids = append(ids, durability.ListIDs(vote.Membership.ListMembers())...)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		request := c.request
		request.IsAnswered = slices.Contains(voted, id)
		e.send(id, Message{VoteRequest: &request})
	}
	c.comparison.Retry()
}

// chooseLog returns the log to lead with, once the votes win and could satisfy the rule (E7).
func (e *elector) chooseLog() (election.Ballot, bool) {
	c := e.campaign
	trusted := c.comparison.ListTrusted(c.votes)
	best, isWon := trusted.FindWinningLog()
	if !isWon || !trusted.Includes(e.getMember()) || !e.isViable(e.newConfiguration(e.options.ID, c.votes.ListMembers())) {
		c.lackedVotesAt = e.now
		return election.Ballot{}, false
	}
	if e.shouldAwaitMembers(best.Membership.Current) {
		return election.Ballot{}, false
	}
	// No primary has verified the log of a restarted voter, so it is used only if the others do not suffice.
	if verified, found := trusted.Filter(func(vote election.Ballot) bool { return !vote.IsRestarted }).FindWinningLog(); found {
		return verified, true
	}
	if len(e.listMissingMembers(c.votes.ListMembers())) > 0 && e.now < c.lackedVotesAt+unverifiedVoteWait {
		c.deadline = max(c.deadline, e.now+campaignTimeout)
		return election.Ballot{}, false
	}
	if !c.comparison.IsAccepted(best) {
		e.requestLogComparison(&c.comparison, best, c.votes)
	}
	return best, c.comparison.IsAccepted(best)
}

func (e *elector) abandonCandidacy(reason string) {
	e.report(shard.EventAbandoned, e.state.PromisedEpoch, "%s", reason)
	e.campaign = nil
	e.failCopy()
	e.detector.ObserveLoss()
}
