package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// rankSuccessors returns the nodes that could lead with voters, the best first (E9).
// describe adds what the caller has heard from each, or returns false to leave it out.
func (r *Replica) rankSuccessors(voters []durability.Member, describe func(*election.Successor) bool) []election.Successor {
	childCounts := map[string]int{}
	for _, peer := range r.plan.Peers {
		if peer.Role != shard.RoleVoter {
			childCounts[peer.Parent]++
		}
	}
	var successors []election.Successor
	for _, peer := range r.plan.Peers {
		successor := election.Successor{Peer: peer, IsMember: r.isMember(peer.ID), ChildCount: childCounts[peer.ID]}
		member := durability.Member{ID: peer.ID, Zone: peer.Zone, Region: peer.Region}
		if r.canLead(peer.ID, append(slices.Clip(voters), member)) && describe(&successor) {
			successors = append(successors, successor)
		}
	}
	previous, _ := r.findPeer(r.leader.id)
	election.Succession{Previous: previous, Epoch: r.leader.epoch, Preferred: r.plan.PreferredPrimary}.RankSuccessors(successors)
	return successors
}

// rankFollowers ranks the selected followers by their acknowledgements. Lag
// counts against the most current one, since a slow primary makes all of them lag.
func (r *Replica) rankFollowers(isSelected func(*follower) bool) []election.Successor {
	var currentAt time.Duration
	for _, f := range r.leadership.followers {
		currentAt = max(currentAt, f.currentAt)
	}
	return r.rankSuccessors(r.selectConfiguration(r.isReachable).AckSet, func(successor *election.Successor) bool {
		f := r.leadership.followers.findNode(successor.ID)
		if f == nil || !r.isReachable(f) || !isSelected(f) {
			return false
		}
		successor.Penalty, successor.Condition = f.penalty, f.condition
		successor.IsBehind = f.synced < r.commit && currentAt-f.currentAt > r.options.ElectionTimeout
		return true
	})
}

// rankPreVoters ranks the voters by their pre-votes, and includes those whose pre-votes may be on the way.
func (r *Replica) rankPreVoters() []election.Successor {
	ballots := r.elector.preVotes.ListBallots()
	best := ballots.FindMostAdvanced()
	return r.rankSuccessors(r.listUsableVoters(ballots), func(successor *election.Successor) bool {
		ballot, found := ballots.Find(successor.ID)
		if !found {
			successor.IsSilent = true
			return successor.ID != r.leader.id
		}
		successor.Penalty, successor.Condition, successor.Last = ballot.Penalty, ballot.Condition, ballot.Log.Position().Sequence
		successor.Condition.IsCold = ballot.Condition.IsCold || ballot.IsRestarted
		// A failed candidate may have failed at even a brief copy.
		successor.IsBehind = !ballot.IsCloseTo(best) || ballot.Penalty >= election.PenaltyFailed && ballot.Log.Position() != best.Log.Position()
		return ballot.Penalty != election.PenaltyRebuilding
	})
}

// listUsableVoters returns the suspecting voters with which a successor could commit.
// While the primary still leads, a far-behind non-member would block a successor just as long (T5).
func (r *Replica) listUsableVoters(ballots election.Tally) []durability.Member {
	primary, found := ballots.Find(r.leader.id)
	isPrimaryLeading := found && primary.Epoch == r.leader.epoch && !primary.IsRestarted
	return ballots.Filter(func(ballot election.Ballot) bool {
		isFarBehind := ballot.Penalty == election.PenaltyRebuilding || ballot.Log.Position().Sequence+r.options.MaxTailBacklog < r.commit
		return !isPrimaryLeading || !isFarBehind || slices.ContainsFunc(r.membership.ListMembers(), ballot.AnswersFor)
	}).ListMembers()
}
