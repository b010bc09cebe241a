package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/election"
)

// This file chooses the ack set with which a winner starts its epoch (E8).

// memberVoteWait is the wait for a member that a rule other than Majority would otherwise drop.
const memberVoteWait = 100 * time.Millisecond

// shouldAwaitMembers reports whether the epoch would start without members of
// current whose votes may still be on the way.
func (e *elector) shouldAwaitMembers(current durability.Configuration) bool {
	c, wait := e.campaign, memberVoteWait
	if current.Rule == durability.Majority {
		wait = rankDelay
	}
	next := e.chooseConfiguration(current)
	return e.now < c.lackedVotesAt+wait && slices.ContainsFunc(current.AckSet, func(member durability.Member) bool {
		_, isKept := next.FindMember(member.ID)
		return !isKept && (c.isSwitchover || member.ID != current.Primary)
	})
}

// chooseConfiguration returns the largest successor of current that the voters
// satisfy. Under Majority a silent member delays nothing, and a later election may need it.
func (e *elector) chooseConfiguration(current durability.Configuration) durability.Configuration {
	votes := e.campaign.votes
	best := votes.FindMostAdvanced()
	isMember := func(vote election.Ballot) bool {
		return vote.Member.ID == e.options.ID || slices.ContainsFunc(current.AckSet, vote.AnswersFor)
	}
	// A voter that is fetching a snapshot cannot acknowledge.
	able := votes.Filter(func(vote election.Ballot) bool { return vote.Penalty != election.PenaltyRebuilding })
	members := able.Filter(isMember)
	ready := able.Filter(func(vote election.Ballot) bool {
		return isMember(vote) || e.getPlacement(vote.Member.ID) != placementExcluded && vote.IsCloseTo(best)
	})
	for _, selected := range []election.Tally{members, ready} {
		// newConfiguration keeps the first incarnation given for each ID.
		next := e.newConfiguration(e.options.ID, append(selected.ListMembers(), current.AckSet...))
		if next.Rule == durability.Majority && next.IsSatisfied(selected.Includes) && e.isViable(next) {
			return next
		}
	}
	for _, selected := range []election.Tally{ready, able} {
		if next := e.newConfiguration(e.options.ID, selected.ListMembers()); e.isViable(next) {
			return next
		}
	}
	return e.newConfiguration(e.options.ID, votes.ListMembers())
}
