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
func (r *Replica) shouldAwaitMembers(current durability.Configuration) bool {
	c, wait := r.elector.campaign, memberVoteWait
	if current.Rule == durability.Majority {
		wait = rankDelay
	}
	next := r.chooseConfiguration(current)
	return r.now < c.lackedVotesAt+wait && slices.ContainsFunc(current.AckSet, func(member durability.Member) bool {
		_, isKept := next.FindMember(member.ID)
		return !isKept && (c.isSwitchover || member.ID != current.Primary)
	})
}

// chooseConfiguration returns the largest successor of current that the voters
// satisfy. Under Majority a silent member delays nothing, and a later election may need it.
func (r *Replica) chooseConfiguration(current durability.Configuration) durability.Configuration {
	votes := r.elector.campaign.votes
	best := votes.FindMostAdvanced()
	isMember := func(vote election.Ballot) bool {
		return vote.Member.ID == r.options.ID || slices.ContainsFunc(current.AckSet, vote.AnswersFor)
	}
	// A voter that is fetching a snapshot cannot acknowledge.
	able := votes.Filter(func(vote election.Ballot) bool { return vote.Penalty != election.PenaltyRebuilding })
	members := able.Filter(isMember)
	ready := able.Filter(func(vote election.Ballot) bool {
		return isMember(vote) || r.belongsInAckSet(vote.Member.ID) && vote.IsCloseTo(best)
	})
	for _, selected := range []election.Tally{members, ready} {
		// newConfiguration keeps the first incarnation given for each ID.
		next := r.newConfiguration(r.options.ID, append(selected.ListMembers(), current.AckSet...))
		if next.Rule == durability.Majority && next.IsSatisfied(selected.Includes) && r.isViable(next) {
			return next
		}
	}
	for _, selected := range []election.Tally{ready, able} {
		if next := r.newConfiguration(r.options.ID, selected.ListMembers()); r.isViable(next) {
			return next
		}
	}
	return r.newConfiguration(r.options.ID, votes.ListMembers())
}
