package protocol

import (
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// This file says who this node is, and who the shard's voters are.

func (r *Replica) getMember() durability.Member {
	return durability.Member{ID: r.options.ID, Incarnation: r.state.Incarnation, Zone: r.store.self.Zone, Region: r.store.self.Region}
}

func (r *Replica) getVoter() election.Voter {
	return election.Voter{Member: r.getMember(), Inherited: r.ListInherited()}
}

func (r *Replica) buildBallot() election.Ballot {
	ballot := election.Ballot{
		Voter: r.getVoter(), Epoch: r.state.PromisedEpoch, Log: r.log.Checkpoint(),
		IsRestarted: !r.verification.HasFollowedPrimary() || r.awaitsFork(), Penalty: r.getPenalty(), Condition: r.elector.GetCondition(),
	}
	ballot.KnownCommit = r.incarnation.GetMinElectedEnd(r.getIncarnationView())
	ballot.TornEnd = r.incarnation.GetTornEnd(r.getIncarnationView())
	return ballot
}

func (r *Replica) getPenalty() election.CandidatePenalty {
	return r.elector.GetPenalty(r.clock.now, r.needsSnapshot(), r.commit, r.options.GetApplied())
}

// isVoter also holds for a former voter that is still a member, by its own log or by its leader's word.
func (r *Replica) isVoter() bool {
	return r.store.self.Role == shard.RoleVoter || r.isMember(r.options.ID) || r.clock.now < r.leader.announcedUntil
}

// isMember reports whether some incarnation of node id counts in commits or elections.
func (r *Replica) isMember(id string) bool {
	return slices.ContainsFunc(r.membership.ListMembers(), func(member durability.Member) bool { return member.ID == id })
}

// listMissingMembers returns the IDs of the members that are not present.
func (r *Replica) listMissingMembers(present []durability.Member) []string {
	return election.ListMissingMembers(r.membership, present)
}

// listVoters returns the planned voters and the members, this node included.
func (r *Replica) listVoters() []string {
	var ids []string
	for _, peer := range r.store.plan.Peers {
		if peer.Role == shard.RoleVoter || r.isMember(peer.ID) {
			ids = append(ids, peer.ID)
		}
	}
	return ids
}

func (r *Replica) findPeer(id string) (shard.Peer, bool) {
	index := slices.IndexFunc(r.store.plan.Peers, func(peer shard.Peer) bool { return peer.ID == id })
	if index < 0 {
		return shard.Peer{}, false
	}
	return r.store.plan.Peers[index], true
}

func (r *Replica) isPlannedVoter(id string) bool {
	peer, _ := r.findPeer(id)
	return peer.Role == shard.RoleVoter
}

// ListMemberIDs returns the nodes of the membership in force, which the store's record may not show yet.
func (r *Replica) ListMemberIDs() []string {
	return durability.ListIDs(r.membership.ListMembers())
}
