package protocol

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/replication/election"
)

func (r *Replica) handlePreVote(from string, preVote election.PreVote) {
	var isValid bool
	if preVote.Ballot, isValid = r.readBallot(from, preVote.Ballot); isValid {
		r.elector.HandlePreVote(r.clock.now, preVote)
	}
}

func (r *Replica) advancePreVote() {
	r.applyElection(r.elector.AdvancePreVote(r.getElectionView()))
	if r.elector.HasPreVoted() && !r.awaitsFork() {
		r.applyElection(r.elector.ConsiderCampaign(r.getElectionView()))
	}
}

// isBestSurvivor reports whether this voter lacks a primary, and has the log that a forced failover chose, or its most
// advanced continuation. The next election may need a voter of the lost branch, which first needs a donor (T6).
func (r *Replica) isBestSurvivor() bool {
	ballots, origin := r.elector.GetPreVotes().ListBallots(), r.getOrigin()
	if !r.elector.HasPreVoted() || len(ballots) == 0 || !r.isActive() || r.needsSnapshot() || origin.Epoch.Generation() == 0 {
		return false
	}
	if last := r.log.Last(); last.Epoch >= origin.Epoch {
		return ballots.FindMostAdvanced().Log.Position() == last
	}
	return slices.ContainsFunc(origin.Configuration.AckSet, r.getVoter().AnswersFor)
}

func (r *Replica) describeFailover() string {
	ballots := r.elector.GetPreVotes().ListBallots()
	switch c := r.elector.GetCampaign(); {
	case r.followsRelative() && r.getOrigin().SharedEnd.Sequence > 0:
		return fmt.Sprintf("waiting for the transactions up to gtid=%s from the other shard of a split, which needs a primary", r.getOrigin().SharedEnd)
	case r.followsRelative():
		return ""
	case c != nil && len(c.Comparison.Excluded) > 0:
		return fmt.Sprintf("the primary is lost; failover cannot count voters %v, whose logs conflict or are unreadable", c.Comparison.Excluded)
	case c != nil:
		ballots = c.Votes
	case r.isVoter() && r.hasUnsealedStorage():
		return fmt.Sprintf("another program wrote the transactions from sequence=%d; this voter counts once a primary has checked or replaced them", r.state.UnsealedFrom)
	case !r.elector.HasPreVoted() || !r.isVoter() || !r.elector.IsSuspecting():
		return ""
	case r.getElectionView().IsFailoverPaused():
		return "the primary is lost and automatic failover is paused"
	}
	counted := slices.DeleteFunc(slices.Clone(r.membership.ListMembers()), func(member durability.Member) bool { return !ballots.Includes(member) })
	return fmt.Sprintf("the primary is lost; failover is missing ack set members %v%s", r.listMissingMembers(counted), r.incarnation.DescribeInheritance(r.getIncarnationView()))
}
