package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// canMeetRule reports whether voters, with one of them as the primary, form an
// ack set that the layout's rule and A1 allow.
func (s Shard) canMeetRule(voters []topology.NodeSpec) bool {
	return s.hasEnoughRegions(slices.Concat(voters, s.selectNodes(isVoter))) && slices.ContainsFunc(voters, func(primary topology.NodeSpec) bool {
		return primary.Promotable && s.getRequirements().IsViable(s.buildConfiguration(primary.ID, voters))
	})
}

// listAvailableVoters returns the working members of the ack set that the layout keeps in it.
func (s Shard) listAvailableVoters() []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool {
		return belongsInAckSet(node) && s.isAcknowledging(node.ID) && s.isUsable(node.ID)
	})
}

// checkAvailability refuses a change that takes a working voter away, or
// changes the rule, and leaves voters that cannot commit. Other changes are
// allowed even on a shard that is already blocked.
func checkAvailability(before, after Shard) error {
	if !before.IsWritable() && after.Layout.Rule != before.Layout.Rule {
		// Without commits every voter lags, and the ack set cannot follow the voters' health.
		voters := before.selectNodes(func(node topology.NodeSpec) bool { return belongsInAckSet(node) && before.hasUsableLog(node.ID) })
		if after.canMeetRule(voters) || !before.IsStateUnknown() && !before.canMeetRule(voters) && after.hasVotersForRule() && after.canRecover() {
			return nil
		}
	}
	remaining := after.listAvailableVoters()
	if len(remaining) >= len(before.listAvailableVoters()) && after.Layout.Rule == before.Layout.Rule || after.canMeetRule(remaining) {
		return nil
	}
	var locations []string
	for _, voter := range remaining {
		locations = append(locations, fmt.Sprintf("%s(%s/%s)", voter.ID, voter.Region, voter.Zone))
	}
	err := fmt.Errorf("writes would stop: the working voters=%v cannot meet rule=%s with min_ack_set_size=%d and a promotable primary",
		locations, after.Layout.Rule, after.MinAckSetSize)
	if !before.IsWritable() && after.Layout.Rule != before.Layout.Rule {
		return fmt.Errorf("%w; start the missing voters, or if they are lost, see `cascade force-failover --rule`", err)
	}
	return err
}

// hasVotersForRule reports whether the layout's voters could meet its rule if all of them worked. They elect no primary otherwise.
func (s Shard) hasVotersForRule() bool { return s.canMeetRule(s.selectNodes(belongsInAckSet)) }

// canRecover reports whether a forced failover would find voters for the layout's rule.
func (s Shard) canRecover() bool {
	source, found := s.findMostAdvanced()
	s.Layout = s.Layout.Clone()
	return found && s.replaceVoters(source, "") == nil
}

// checkCopies refuses to release a node whose data no working primary is known to hold.
func checkCopies(before, after Shard) error {
	if before.IsWritable() {
		return nil
	}
	isRecovering := before.isRecoveryUnfinished()
	sourceIDs := durability.ListIDs(before.Record.GetMembership().ListMembers())
	for _, node := range before.Layout.ListNodes() {
		changed, last := after.Layout.Nodes[node.ID], before.Health[node.ID].Status.History.Last()
		hasData := before.hasUsableData(node)
		if isRecovering && belongsInAckSet(node) && !belongsInAckSet(changed) && (hasData || slices.Contains(sourceIDs, node.ID)) {
			return fmt.Errorf("voter=%s holds the data of a recovery that has no primary yet; let that recovery finish", node.ID)
		}
		isReleased := changed.ID == "" || changed.Drained && !node.Drained
		if hasData && isReleased && !slices.ContainsFunc(after.Layout.ListNodes(), func(other topology.NodeSpec) bool {
			// A node that fetches a snapshot may remove its storage to make room.
			status := before.Health[other.ID].Status
			return !other.Drained && before.hasUsableLog(other.ID) && status.State != shard.StateRebuilding && status.History.Last().Compare(last) >= 0
		}) {
			return fmt.Errorf("the shard has no working primary, and no remaining node is known to hold gtid=%s of node=%s", last, node.ID)
		}
	}
	return nil
}
