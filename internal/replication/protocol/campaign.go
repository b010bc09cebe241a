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

func (r *Replica) isCampaigning(epoch gtid.Epoch) bool {
	return r.elector.campaign != nil && r.elector.campaign.request.Epoch == epoch
}

func (r *Replica) startCampaign(isSwitchover bool) {
	rank := max(slices.Index(r.orderSuccessors(), r.options.ID), 0)
	request := VoteRequest{
		Epoch:       election.GetNextEpoch(max(r.elector.highestEpoch, r.state.PromisedEpoch), rank),
		Incarnation: r.state.Incarnation, Last: r.log.Last(), ReplacedEpoch: r.leader.epoch,
	}
	preVoters := durability.ListIDs(r.elector.preVote.ballots.ListMembers())
	r.handleVoteRequest(r.options.ID, request)
	r.elector.campaign = &campaign{
		request: request, isSwitchover: isSwitchover, preVoters: preVoters,
		progress: -1, frames: map[string][]frame.Frame{}, lackedVotesAt: r.now,
	}
}

func (r *Replica) handleVote(from string, vote Vote) {
	if !r.isCampaigning(vote.Epoch) || vote.Candidate != r.state.Incarnation {
		return
	}
	// Nobody has written in this epoch yet, so a log that ends in it is errant.
	if ballot, isValid := r.readBallot(from, vote.Ballot); isValid && ballot.Log.History.Last().Epoch < vote.Epoch {
		r.elector.campaign.votes.Add(ballot)
		r.elector.campaign.frames[from] = vote.Frames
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
	progress := len(c.votes)
	if r.copy != nil {
		progress += int(r.log.Last().Sequence)
	}
	if progress != c.progress {
		c.progress, c.deadline = progress, max(c.deadline, r.now+r.backOff(campaignTimeout, maxCampaignTimeout))
	}
	if r.now >= c.deadline || r.needsSnapshot() {
		r.abandonCandidacy(fmt.Sprintf("no primary established with votes from %v", durability.ListIDs(c.votes.ListMembers())))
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
			r.leader.id, durability.ListIDs(c.votes.ListMembers()), chosen.Member.ID, chosen.Log.Position())
		if r.startCopy(chosen.Member.ID, chosen.Log); r.copy == nil {
			return
		}
		r.copyFrames(c.frames[chosen.Member.ID])
	}
	if r.advanceCopy() {
		r.becomePrimary()
	}
}

// requestVotes asks the voters of this log, and those that the logs of others name.
func (r *Replica) requestVotes() {
	c := r.elector.campaign
	ids, voted := append(r.listVoters(), c.preVoters...), durability.ListIDs(c.votes.ListMembers())
	for _, vote := range c.votes {
		ids = append(ids, durability.ListIDs(vote.Membership.ListMembers())...)
	}
	slices.Sort(ids)
	for _, id := range slices.Compact(ids) {
		request := c.request
		request.IsAnswered = slices.Contains(voted, id)
		r.send(id, Message{VoteRequest: &request})
	}
	c.comparison.Retry()
}

// chooseLog returns the log to lead with, once the votes win and could satisfy the rule (E7).
func (r *Replica) chooseLog() (election.Ballot, bool) {
	c := r.elector.campaign
	trusted := c.comparison.ListTrusted(c.votes)
	best, isWon := trusted.FindWinningLog()
	if !isWon || !c.votes.Includes(r.getMember()) || !r.isViable(r.newConfiguration(r.options.ID, c.votes.ListMembers())) {
		c.lackedVotesAt = r.now
		return election.Ballot{}, false
	}
	if r.shouldAwaitMembers(best.Membership.Current) {
		return election.Ballot{}, false
	}
	// No primary has verified the log of a restarted voter, so it is used only if the others do not suffice.
	if verified, found := trusted.Filter(func(vote election.Ballot) bool { return !vote.IsRestarted }).FindWinningLog(); found {
		return verified, true
	}
	if len(r.listMissingMembers(c.votes.ListMembers())) > 0 && r.now < c.lackedVotesAt+unverifiedVoteWait {
		c.deadline = max(c.deadline, r.now+campaignTimeout)
		return election.Ballot{}, false
	}
	if !c.comparison.IsAccepted(best) {
		r.requestLogComparison(&c.comparison, best, c.votes)
	}
	return best, c.comparison.IsAccepted(best)
}

func (r *Replica) abandonCandidacy(reason string) {
	r.report(shard.EventAbandoned, r.state.PromisedEpoch, "%s", reason)
	r.elector.campaign = nil
	r.failCopy()
	r.elector.detector.ObserveLoss()
}
