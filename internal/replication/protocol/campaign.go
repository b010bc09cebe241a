package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// This file takes a candidate from its votes to its first frame (F4, F5).

func (r *Replica) isCampaigning(epoch gtid.Epoch) bool {
	c := r.elector.GetCampaign()
	return c != nil && c.Request.Epoch == epoch
}

func (r *Replica) handleVote(from string, vote Vote) {
	if !r.isCampaigning(vote.Epoch) || vote.Candidate != r.state.Incarnation {
		return
	}
	// Nobody has written in this epoch yet, so a log that ends in it is errant.
	if ballot, isValid := r.readBallot(from, vote.Ballot); isValid && ballot.Log.History.Last().Epoch < vote.Epoch {
		r.elector.GetCampaign().AddVote(ballot)
		r.elector.GetCampaign().Frames[from] = vote.Frames
		if clock := r.options.ShardClock; clock != nil && vote.SteadyUnixNano != 0 {
			clock.RaiseLatest(time.Unix(0, vote.SteadyUnixNano))
		}
		// The candidate's own vote is marked only if it wins. The mark of an epoch that
		// no voter knows could outlive this disk, and would then disprove its replacement (D10).
		if from != r.options.ID {
			r.observeWatermarks(shard.Marks{{Node: from, Incarnation: ballot.Member.Incarnation, Reached: gtid.GTID{Epoch: vote.Epoch}}})
		}
	}
}

func (r *Replica) advanceCampaign() {
	if r.elector.GetCampaign() != nil {
		r.applyElection(r.elector.AdvanceCampaign(r.getElectionView(), r.logTasks.copy != nil))
	}
	c := r.elector.GetCampaign()
	if c == nil {
		return
	}
	if r.logTasks.copy == nil {
		chosen, found := r.chooseLog(c)
		if !found {
			return
		}
		r.report(shard.EventRevoked, c.Request.Epoch, "primary=%s by %v source=%s last=%s",
			r.leader.id, durability.ListIDs(c.Votes.ListMembers()), chosen.Member.ID, chosen.Log.Position())
		if end := c.Votes.FindDroppedEnd(chosen); end.Sequence > 0 {
			r.report(shard.EventTornBatch, c.Request.Epoch, "no member has the frames after gtid=%s up to gtid=%s, whose write was torn", chosen.Log.Position().GTID, end)
		}
		if r.startCopy(chosen.Member.ID, chosen.Log); r.logTasks.copy == nil {
			return
		}
		r.copyFrames(c.Frames[chosen.Member.ID])
	}
	if r.shortenCopy(c); r.logTasks.copy != nil && r.advanceCopy() {
		r.becomePrimary()
	}
}

// chooseLog returns the log to lead with, once the votes win and could satisfy the rule (F4).
func (r *Replica) chooseLog(c *election.Campaign) (election.Ballot, bool) {
	voters := c.Votes.ListMembers()
	best, verdict := c.ChooseLog(r.clock.now, r.getMember(), r.isViable(r.newConfiguration(r.options.ID, voters)), len(r.listMissingMembers(voters)) == 0)
	if verdict >= election.VerdictNeedsComparison && !r.mayLeadWith(best.Log) {
		return best, false
	}
	if verdict == election.VerdictNeedsComparison {
		r.requestLogComparison(c, best)
	}
	return best, verdict == election.VerdictWon
}

func (r *Replica) abandonCandidacy(reason string) {
	r.applyElection(r.elector.AbandonCampaign(r.getElectionView(), reason))
}
