package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// minMovedVoterCount is the number of voters with which a moved shard still survives the failure of one.
const minMovedVoterCount = 3

// regionMoveOperation adds the new voters before it demotes the old ones, so every state in between is an ordinary ack set.
var regionMoveOperation = Operation{
	prepareStep: prepareRegionMove,
	buildStages: buildRegionMove,
	addIntents: func(request adminapi.Request, i *intents) {
		i.setOnShard("primary_region", request.Region)
		if !needsOtherRegion(i.layout.Rule) {
			i.setOnNodes(func(node topology.NodeSpec) bool { return node.Region != request.Region && isVoter(node) }, "role", shard.RoleReader)
		}
	},
}

func needsOtherRegion(rule durability.Rule) bool {
	return rule == durability.RegionMajority || rule == durability.CrossRegion
}

// prepareRegionMove chooses the voters that the shard will have in the region. Under a rule that needs another region, the voters stay.
func prepareRegionMove(request adminapi.Request, s Shard, step *adminapi.Step) error {
	nodes := s.selectNodes(func(node topology.NodeSpec) bool { return node.Region == request.Region })
	switch version := s.GetFormatVersion(); {
	case s.CheckRecord() != nil:
		return s.CheckRecord()
	case len(nodes) == 0:
		return fmt.Errorf("the shard has no node in region=%s; it has regions=%v", request.Region, listRegions(s.Layout.ListNodes()))
	case !version.GetFeatures().HasRegionRules:
		return fmt.Errorf("a move needs format_version=%d, and the shard has format_version=%d", shard.FormatVersion5, version)
	case !s.IsWritable():
		return fmt.Errorf("a move needs a working primary: %s", s.DescribeOutage())
	case needsOtherRegion(s.Layout.Rule):
		return nil
	}
	voters := slices.DeleteFunc(slices.Clone(nodes), func(node topology.NodeSpec) bool { return !belongsInAckSet(node) })
	outsideCount := len(s.selectNodes(func(node topology.NodeSpec) bool { return isVoter(node) && node.Region != request.Region }))
	// An interrupted move has all voters in both regions, and a spread shard some in each.
	targetCount := len(voters)
	if targetCount < outsideCount {
		targetCount = min(len(voters)+outsideCount, max(outsideCount, recoveredVoterCount))
	}
	minCount := min(targetCount, minMovedVoterCount)
	if targetCount = max(targetCount, minMovedVoterCount); s.Record.Epoch.Generation() > 0 {
		targetCount = max(targetCount, recoveredVoterCount) // A forced failover promotes only the nodes that it reaches.
	}
	candidates := slices.DeleteFunc(nodes, func(node topology.NodeSpec) bool { return isVoter(node) || node.Drained || !s.isUsable(node.ID) })
	for len(voters) < targetCount && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b topology.NodeSpec) int {
			return slices.Compare(getMoveCost(a, voters), getMoveCost(b, voters))
		})
		voters, candidates = append(voters, best), slices.DeleteFunc(candidates, matchNode(best.ID))
	}
	moved := s
	moved.Layout = s.Layout.Clone()
	for index, voter := range voters {
		if !isVoter(voter) {
			setRole(moved.Layout, voter, shard.RoleVoter)
			voters[index] = moved.Layout.Nodes[voter.ID]
		}
	}
	if len(voters) < minCount || !moved.canMeetRule(voters) {
		return fmt.Errorf("region=%s has the working nodes=%v, and rule=%s needs at least %d in two zones, one of which may be the primary; add some with `cascade add-host`",
			request.Region, listIDs(voters), s.Layout.Rule, max(minCount, s.MinAckSetSize))
	}
	isRelay := func(id string) bool { return s.Layout.Nodes[id].Role == shard.RoleRelay }
	step.Voters = slices.Concat(slices.DeleteFunc(listIDs(voters), isRelay), slices.DeleteFunc(listIDs(voters), func(id string) bool { return !isRelay(id) }))
	return nil
}

// getMoveCost prefers the zone with the fewest voters, then a host without one, then readers, so that relays keep their job.
func getMoveCost(candidate topology.NodeSpec, voters []topology.NodeSpec) []int {
	cost := make([]int, 3)
	for _, voter := range voters {
		if voter.Zone == candidate.Zone {
			cost[0]++
		}
		if voter.Host == candidate.Host {
			cost[1]++
		}
	}
	if candidate.Role == shard.RoleRelay {
		cost[2]++
	}
	return cost
}

func buildRegionMove(in stageInput) []Stage {
	isOutside := func(node topology.NodeSpec) bool { return node.Region != in.Region }
	switchover := Stage{
		edit: func(shard *Shard) error {
			if shard.Layout.PrimaryRegion = in.Region; shard.Layout.GetPrimaryRegion() != in.Region {
				return fmt.Errorf("region=%s has no voter that may be the primary, and under rule=%s only `cascade set-role` changes the voters", in.Region, shard.Layout.Rule)
			}
			return nil
		},
		chooseSuccessor: replacePrimary(isOutside, in.getCost),
		describePending: func(shard Shard) (string, error) { return shard.DescribeOutage(), nil },
	}
	if len(in.step.Voters) == 0 {
		return []Stage{switchover}
	}
	// A node receives nothing while it changes its role, so one keeps the region current for max_region_lag.
	firstVoters := in.step.Voters[:len(in.step.Voters)-1]
	// With only the primary left outside, the region elects and commits without the long link.
	isOldFollower := func(node topology.NodeSpec) bool { return isOutside(node) && node.ID != in.step.Primary }
	lastDemotion := buildDemotion(isOutside)
	lastDemotion.chooseSuccessor = switchover.chooseSuccessor
	return []Stage{buildPromotion(firstVoters), buildPromotion(in.step.Voters), buildDemotion(isOldFollower), switchover, lastDemotion, buildRebalance()}
}

func buildPromotion(ids []string) Stage {
	isChosen := func(node topology.NodeSpec) bool { return slices.Contains(ids, node.ID) }
	promotion := buildRoleChange(isChosen, shard.RoleVoter)
	promotion.describePending = waitForNodes(isChosen, func(shard Shard, node topology.NodeSpec) string {
		if shard.Health[node.ID].Condition == Down || node.Drained {
			return "" // The demotion is refused if too few others work.
		}
		return shard.describePendingNode(node)
	})
	return promotion
}

// buildDemotion also demotes a primary that a failover has chosen meanwhile. That one hands over by itself, unless the shard is paused.
func buildDemotion(isSelected selector) Stage {
	return Stage{
		edit: editNodes(isSelected, demoteVoter),
		describePending: waitForNodes(isSelected, func(shard Shard, node topology.NodeSpec) string {
			if node.ID != shard.Record.Primary && (shard.isInAckSet(node.ID) || shard.isInQuorum(node.ID)) {
				return node.ID + " has not left the ack set"
			}
			return shard.DescribeOutage()
		}),
	}
}

// demoteVoter makes a voter a relay if its region has too few and its zone has none, and otherwise a reader.
func demoteVoter(s *Shard, node topology.NodeSpec) error {
	if !isVoter(node) {
		return nil
	}
	relays := s.selectNodes(func(other topology.NodeSpec) bool {
		return other.Role == shard.RoleRelay && other.Region == node.Region
	})
	role := shard.RoleReader
	if len(relays) < MaxFeedCount && !node.Drained && !slices.ContainsFunc(relays, func(relay topology.NodeSpec) bool { return relay.Zone == node.Zone }) {
		role = shard.RoleRelay
	}
	setRole(s.Layout, node, role)
	return nil
}
