package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/ackset"
	"example.com/cascade/internal/replication/election"
)

// This file describes the voters to ackset.Choose: a winner by their votes, and a primary by their acknowledgements.

// chooseFirstConfiguration returns the configuration with which a winner starts its epoch (F5).
func (r *Replica) chooseFirstConfiguration() durability.Configuration {
	c, current := r.elector.GetCampaign(), r.membership.Current
	best := c.Votes.FindMostAdvanced()
	var observed []ackset.Voter
	for _, vote := range c.Votes {
		voter := ackset.Voter{Member: vote.Member, IsMember: slices.ContainsFunc(current.AckSet, vote.AnswersFor)}
		// A voter whose next frame this node has purged may not know yet that it needs a snapshot.
		needsSnapshot := vote.Penalty == election.PenaltyRebuilding || vote.Log.Position().Sequence < r.log.Base()
		switch {
		case voter.IsMember && needsSnapshot:
			voter.State = ackset.StateRebuilding
		case !voter.IsMember && (needsSnapshot || !vote.IsCloseTo(best)):
			voter.State = ackset.StateFailed
		}
		observed = append(observed, voter)
	}
	view := r.buildAckSetView(observed, func(member durability.Member) ackset.State {
		if member.ID == current.Primary && c.TimeoutNow == nil {
			return ackset.StateFailed
		}
		return ackset.StateSilent // Its vote may only be late.
	})
	view.IsNewEpoch = true
	first, _ := ackset.Choose(view)
	return c.Votes.KeepIncarnations(first, r.membership.ListMembers())
}

// planChange returns the change to the best configuration that the followers
// allow (A1), or nil. Its quorums must be caught up, since commits wait for them (A4).
func (r *Replica) planChange() *durability.Membership {
	chosen, found := r.primary.ackSetCache.Choose(r.buildAckSetView(r.classifyFollowers(), func(durability.Member) ackset.State { return ackset.StateFailed }))
	_, source := r.chooseRule()
	if !found || chosen.Equal(r.membership.Current) && source.StoreID == r.membership.RuleSource.StoreID {
		return nil
	}
	if next := r.changeMembership(chosen); next.IsSatisfied(r.selectFollowers(r.isCaughtUp)) {
		return &next
	}
	return nil
}

func (r *Replica) classifyFollowers() []ackset.Voter {
	l := r.leadership
	health, voters := make([]ackset.FollowerHealth, len(l.followers)), make([]ackset.Voter, len(l.followers))
	for index, f := range l.followers {
		health[index] = ackset.FollowerHealth{
			IsMember:   slices.ContainsFunc(r.membership.Current.AckSet, f.AnswersFor),
			IsCaughtUp: r.isCaughtUp(f) && r.downstreams.HasVoterStream(f.Member),
			IsAwaited:  f.synced < l.roundSample.last && r.log.Synced() >= l.roundSample.last,
			Silence:    r.clock.now - f.heardAt,
			Stall:      r.clock.now - f.syncedAt,
		}
	}
	for index, state := range l.monitor.ClassifyFollowers(r.clock.now, r.getBlockedDuration(), health) {
		voters[index] = ackset.Voter{Member: l.followers[index].Member, State: state, IsMember: health[index].IsMember, IsUnreachable: !r.isReachable(l.followers[index])}
	}
	return voters
}

// buildAckSetView names each node by the first of these that exists: an observed process that has not failed,
// its member of the ack set, any observed process, and the last incarnation that the marks know (D9).
// classifyMember returns the state of a member for which no observed process answers.
func (r *Replica) buildAckSetView(observed []ackset.Voter, classifyMember func(durability.Member) ackset.State) ackset.View {
	view := ackset.View{Requirements: r.getRequirements(), Primary: r.getMember()}
	add := func(voter ackset.Voter) {
		id := voter.Member.ID
		if id != r.options.ID && !slices.ContainsFunc(view.Voters, func(other ackset.Voter) bool { return other.Member.ID == id }) {
			voter.IsDrained = !r.belongsInAckSet(id)
			view.Voters = append(view.Voters, voter)
		}
	}
	for _, voter := range observed {
		if voter.State != ackset.StateFailed {
			add(voter)
		}
	}
	for _, member := range r.membership.Current.AckSet {
		add(ackset.Voter{Member: member, State: classifyMember(member), IsMember: true})
	}
	for _, voter := range observed {
		add(voter)
	}
	for _, mark := range *r.incarnation.GetWatermarks() {
		if peer, _ := r.findPeer(mark.Node); peer.Role == shard.RoleVoter {
			add(ackset.Voter{Member: durability.Member{ID: peer.ID, Incarnation: mark.Incarnation, Zone: peer.Zone, Region: peer.Region}, State: ackset.StateFailed})
		}
	}
	return view
}
