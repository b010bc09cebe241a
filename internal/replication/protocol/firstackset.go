package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// chooseConfiguration returns the successor of current with which a winner starts its epoch (E8).
//
// A missing vote may only be late, so its member stays until A1 removes it. Only
// the lost primary is known to be silent. It leaves if that helps commits.
func (r *Replica) chooseConfiguration(current durability.Configuration) durability.Configuration {
	c := r.elector.campaign
	// A voter that is fetching a snapshot cannot acknowledge.
	able := c.Votes.Filter(func(vote election.Ballot) bool { return vote.Penalty != election.PenaltyRebuilding })
	best := c.Votes.FindMostAdvanced()
	ready := able.Filter(func(vote election.Ballot) bool {
		return vote.Member.ID == r.options.ID || slices.ContainsFunc(current.AckSet, vote.AnswersFor) ||
			r.belongsInAckSet(vote.Member.ID) && !r.isFarBehind(vote, best)
	})
	extend := func(voters election.Tally) durability.Configuration {
		// newConfiguration keeps the first incarnation given for each ID.
		return r.newConfiguration(r.options.ID, append(voters.ListMembers(), current.AckSet...))
	}
	// Every later epoch needs a quorum of these electors, until one commits (E2, E3).
	lagging := c.Votes.Filter(func(vote election.Ballot) bool {
		return vote.Penalty == election.PenaltyRebuilding || !ready.Includes(vote.Member) && r.isFarBehind(vote, best)
	})
	needsLagging := func(configuration durability.Configuration) bool {
		return !configuration.ListElectors().HasQuorum(func(member durability.Member) bool { return !lagging.Includes(member) })
	}
	isViable := func(voters election.Tally) bool {
		return r.isViable(r.newConfiguration(r.options.ID, voters.ListMembers()))
	}
	chooseVoters := func() election.Tally {
		for _, voters := range slices.Concat([]election.Tally{ready}, r.listSubstitutions(able, ready), []election.Tally{able}) {
			if isViable(voters) {
				return voters
			}
		}
		// A voter that is fetching a snapshot joins now only if A1 would need a silent member to add it later.
		if kept := extend(able); !needsLagging(kept) && r.isViable(kept) && kept.ListElectors().HasQuorum(c.Votes.Includes) {
			return able
		}
		for _, vote := range c.Votes {
			if voters := append(slices.Clip(able), vote); isViable(voters) && !needsLagging(extend(voters)) {
				return voters
			}
		}
		return c.Votes
	}
	next := extend(chooseVoters())
	reduced := r.newConfiguration(r.options.ID, slices.DeleteFunc(slices.Clone(next.AckSet), func(member durability.Member) bool {
		return member.ID == current.Primary && c.takeOver == nil && !c.Votes.Includes(member)
	}))
	// Waiting for a voter that is not ready helps only if the votes can satisfy next at all.
	helpsCommits := func(voters election.Tally) bool {
		return !next.IsSatisfied(voters.Includes) && reduced.IsSatisfied(voters.Includes)
	}
	isKept := next.Rule == durability.Majority && !helpsCommits(ready) && !helpsCommits(c.Votes)
	// Drained voters may be switched off at any time, so the lost primary stays if they would otherwise decide elections.
	isPlanned := func(member durability.Member) bool { return r.belongsInAckSet(member.ID) }
	outvotesDrained := next.ListElectors().HasQuorum(isPlanned) && !reduced.ListElectors().HasQuorum(isPlanned) && next.IsSatisfied(able.Includes)
	// It may also return long before a lagging voter has its snapshot.
	outvotesLagging := needsLagging(reduced) && !needsLagging(next)
	if isKept || outvotesDrained || outvotesLagging || !r.isViable(reduced) {
		return next
	}
	return reduced
}

// isFarBehind reports whether a voter needs more than a brief copy to reach best. One whose
// next frame this node has purged may not know yet that it needs a snapshot.
func (r *Replica) isFarBehind(vote, best election.Ballot) bool {
	return vote.Penalty == election.PenaltyRebuilding || !vote.IsCloseTo(best) || vote.Log.Position().Sequence < r.log.Base()
}

// awaitsCurrentVoters reports whether a winner with the log of best should wait for more votes (E8). The present ones
// would make it add a voter that is far behind, without which no later epoch could commit either (E2, E3).
// The wait is limited for each lost leader, so that competing campaigns cannot prolong it.
func (r *Replica) awaitsCurrentVoters(best election.Ballot) bool {
	e, current := &r.elector, best.Membership.Current
	votes, next := e.campaign.Votes, r.chooseConfiguration(current)
	addsLaggingVoter := slices.ContainsFunc(votes, func(vote election.Ballot) bool {
		isAdded := slices.Contains(next.AckSet, vote.Member) && !slices.ContainsFunc(current.AckSet, vote.AnswersFor)
		return isAdded && vote.Member.ID != r.options.ID && r.isFarBehind(vote, best)
	})
	lacksVote := slices.ContainsFunc(r.plan.Peers, func(peer shard.Peer) bool {
		_, hasVoted := votes.Find(peer.ID)
		return !hasVoted && r.belongsInAckSet(peer.ID) && peer.ID != r.leader.id
	})
	if !addsLaggingVoter || !lacksVote {
		return false
	}
	if e.voteWaitUntil == 0 || e.voteWaitEpoch != r.leader.epoch {
		e.voteWaitUntil, e.voteWaitEpoch = r.now+currentVoterWait, r.leader.epoch
	}
	return r.now < e.voteWaitUntil
}

// listSubstitutions returns able without the drained voters that are not ready, and then with each one of them (A1).
func (r *Replica) listSubstitutions(able, ready election.Tally) []election.Tally {
	preferred := able.Filter(func(vote election.Ballot) bool {
		return ready.Includes(vote.Member) || r.belongsInAckSet(vote.Member.ID)
	})
	substitutions := []election.Tally{preferred}
	for _, vote := range able {
		if !preferred.Includes(vote.Member) && vote.IsCloseTo(able.FindMostAdvanced()) {
			substitutions = append(substitutions, append(slices.Clip(preferred), vote))
		}
	}
	return substitutions
}
