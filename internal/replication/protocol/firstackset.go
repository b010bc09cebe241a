package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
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
			r.belongsInAckSet(vote.Member.ID) && vote.IsCloseTo(best)
	})
	var next durability.Configuration
	for _, voters := range slices.Concat([]election.Tally{ready}, r.listSubstitutions(able, ready), []election.Tally{able, c.Votes}) {
		// newConfiguration keeps the first incarnation given for each ID.
		next = r.newConfiguration(r.options.ID, append(voters.ListMembers(), current.AckSet...))
		if r.isViable(r.newConfiguration(r.options.ID, voters.ListMembers())) {
			break
		}
	}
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
	if isKept || outvotesDrained || !r.isViable(reduced) {
		return next
	}
	return reduced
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
