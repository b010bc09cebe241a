package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
)

// rankSuccessors returns the nodes that could lead with voters, the best first (F7).
// describe adds what the caller has heard from each, or returns false to leave it out.
func rankSuccessors(v *View, voters []durability.Member, describe func(*Successor) bool) []Successor {
	childCounts := map[string]int{}
	for _, peer := range v.Plan.Peers {
		if peer.Role != shard.RoleVoter {
			childCounts[peer.Parent]++
		}
	}
	var successors []Successor
	for _, peer := range v.Plan.Peers {
		successor := Successor{Peer: peer, IsMember: v.isMember(peer.ID), ChildCount: childCounts[peer.ID]}
		member := durability.Member{ID: peer.ID, Zone: peer.Zone, Region: peer.Region}
		if v.CanLead(peer.ID, append(slices.Clip(voters), member)) && describe(&successor) {
			successors = append(successors, successor)
		}
	}
	Succession{Previous: v.findPeer(v.Leader), Epoch: v.LeaderEpoch, Preferred: v.Plan.PreferredPrimary, PrimaryRegion: v.Plan.PrimaryRegion}.RankSuccessors(successors)
	return successors
}

// rankFollowers ranks the selected followers by their acknowledgements. Lag
// counts against the most current one, since a slow primary makes all of them lag.
func (e *Elector) rankFollowers(v *View, leadership Leadership, isSelected func(Follower) bool) []Successor {
	var currentAt time.Duration
	for _, f := range leadership.Followers {
		currentAt = max(currentAt, f.CurrentAt)
	}
	return rankSuccessors(v, leadership.listMembers(v.Voter, isReachable), func(successor *Successor) bool {
		f := leadership.findFollower(successor.ID)
		if f == nil || !f.IsReachable || !isSelected(*f) {
			return false
		}
		successor.Penalty, successor.Condition = f.Penalty, f.Condition
		successor.IsBehind = f.Synced < v.Commit && currentAt-f.CurrentAt > e.timeouts.ElectionTimeout
		return true
	})
}

// rankPreVoters ranks the voters by their pre-votes, and includes those whose pre-votes may be on the way.
func (e *Elector) rankPreVoters(v *View) []Successor {
	ballots := e.preVotes.ListBallots()
	best := ballots.FindMostAdvanced()
	return rankSuccessors(v, e.listUsableVoters(v, ballots), func(successor *Successor) bool {
		ballot, found := ballots.Find(successor.ID)
		if !found {
			successor.IsSilent = true
			return successor.ID != v.Leader
		}
		successor.Penalty, successor.Condition, successor.Last = ballot.Penalty, ballot.Condition, ballot.Log.Position().Sequence
		successor.Condition.IsCold = ballot.Condition.IsCold || ballot.IsRestarted
		// A failed candidate may have failed at even a brief copy.
		successor.IsBehind = !ballot.IsCloseTo(best) || ballot.Penalty >= PenaltyFailed && ballot.Log.Position() != best.Log.Position()
		return ballot.Penalty != PenaltyRebuilding
	})
}

// listUsableVoters returns the suspecting voters with which a successor could commit.
// While the primary still leads, a far-behind non-member would block a successor just as long (T5).
func (e *Elector) listUsableVoters(v *View, ballots Tally) []durability.Member {
	primary, found := ballots.Find(v.Leader)
	isPrimaryLeading := found && primary.Epoch == v.LeaderEpoch && !primary.IsRestarted
	return ballots.Filter(func(ballot Ballot) bool {
		isFarBehind := ballot.Penalty == PenaltyRebuilding || ballot.Log.Position().Sequence+e.maxTailBacklog < v.Commit
		return !isPrimaryLeading || !isFarBehind || slices.ContainsFunc(v.Membership.ListMembers(), ballot.AnswersFor)
	}).ListMembers()
}
