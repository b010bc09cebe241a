package planner

import (
	"maps"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/ackset"
)

// predictOutcome returns the shard once its nodes have followed the changes since before.
func (s Shard) predictOutcome(before Shard) Shard {
	s.Health = maps.Clone(s.Health)
	for id := range s.Layout.Nodes {
		if _, wasMember := before.Layout.Nodes[id]; !wasMember {
			s.Health[id] = Health{Reachable: true, Condition: Recovering}
		}
	}
	if s.Record.Primary != before.Record.Primary {
		primary := Health{Reachable: true, Condition: Recovering}
		primary.Status.State, primary.Status.PrimaryEpoch = shard.StateLeading, s.Record.PrimaryEpoch
		s.Health[s.Record.Primary] = primary
	}
	if chosen, found := ackset.Choose(s.buildAckSetView(before)); found {
		s.Record.AckSet = chosen.AckSet
	}
	return s
}

// buildAckSetView returns what the primary will see once the voters that are new since before have caught up.
func (s Shard) buildAckSetView(before Shard) ackset.View {
	view := ackset.View{Requirements: s.getRequirements()}
	for _, node := range s.Layout.ListNodes() {
		voter := ackset.Voter{Member: convertToMember(node), IsMember: before.isAcknowledging(node.ID), IsDrained: !belongsInAckSet(node)}
		isJoining := !belongsInAckSet(before.Layout.Nodes[node.ID]) && !voter.IsDrained
		switch {
		case node.ID == s.Record.Primary:
			view.Primary = voter.Member
			continue
		case node.Role != shard.RoleVoter:
			continue
		case s.isUsable(node.ID) && (voter.IsMember || isJoining):
			voter.State = ackset.StateWorking
		case voter.IsMember && !voter.IsDrained:
			voter.State = ackset.StateSilent // Only the primary knows whether it has failed.
		default:
			voter.State = ackset.StateFailed
		}
		view.Voters = append(view.Voters, voter)
	}
	return view
}

func (s Shard) getRequirements() ackset.Requirements {
	return ackset.Requirements{Rule: s.Layout.Rule, MinSize: s.MinAckSetSize}
}

// buildConfiguration applies the layout's rule to voters.
func (s Shard) buildConfiguration(primary string, voters []topology.NodeSpec) durability.Configuration {
	members := make([]durability.Member, len(voters))
	for index, voter := range voters {
		members[index] = convertToMember(voter)
	}
	return s.getRequirements().BuildConfiguration(primary, members)
}

// convertToMember returns a member without an incarnation, for which any process of the node answers.
func convertToMember(voter topology.NodeSpec) durability.Member {
	return durability.Member{ID: voter.ID, Zone: voter.Zone, Region: voter.Region}
}
