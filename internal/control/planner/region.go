package planner

import (
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// minRegionCount is the number of regions that RegionMajority needs.
const minRegionCount = 3

func isVoter(node topology.NodeSpec) bool { return node.Role == shard.RoleVoter }

// listRegions returns the regions of nodes, sorted and each once.
func listRegions(nodes []topology.NodeSpec) []string {
	regions := make([]string, len(nodes))
	for index, node := range nodes {
		regions[index] = node.Region
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

func (s Shard) hasRegionRule() bool { return s.Layout.Rule == durability.RegionMajority }

// hasEnoughRegions reports whether some of voters form an ack set without a region that the rule forbids (A7).
func (s Shard) hasEnoughRegions(voters []topology.NodeSpec) bool {
	return !s.hasRegionRule() || len(listRegions(voters)) >= minRegionCount
}

func (s Shard) checkRegions() error {
	promotable := s.selectNodes(func(node topology.NodeSpec) bool { return node.Promotable })
	return s.buildConfiguration("", s.selectNodes(isVoter)).CheckRegions(listRegions(promotable))
}

// checkRegionRule refuses a request after which a shard under RegionMajority would not survive the loss of each region.
// The states between its stages may have a surplus voter, which stays outside the ack set. So may a shard after a recovery.
func checkRegionRule(before, after Shard) error {
	if !after.hasRegionRule() {
		return nil
	}
	if err := after.checkRegions(); before.hasRegionRule() && (err == nil || before.checkRegions() != nil) {
		return nil
	} else if err != nil {
		return err
	}
	if version := after.GetFormatVersion(); !version.GetFeatures().HasRegionRules {
		return fmt.Errorf("rule=%s needs format_version=%d, and the shard has format_version=%d", after.Layout.Rule, shard.FormatVersion5, version)
	}
	if regions := listRegions(before.selectNodes(func(node topology.NodeSpec) bool { return belongsInAckSet(node) && before.hasUsableLog(node.ID) })); len(regions) < minRegionCount {
		return fmt.Errorf("rule=%s needs working voters in %d regions, and only regions=%v have one", after.Layout.Rule, minRegionCount, regions)
	}
	return nil
}

// isSurplusVoter reports whether the rule keeps node out of the ack set, since its region would have half of it.
func (s Shard) isSurplusVoter(node topology.NodeSpec) bool {
	joined := s.Record.Configuration
	joined.AckSet = append(slices.Clip(joined.AckSet), convertToMember(node))
	region, found := joined.FindCriticalRegion()
	return found && region == node.Region
}

// isPlaceholder reports whether drained node stays in the ack set only because its region
// needs a member there, while the other members can commit and elect without any drained one.
func (s Shard) isPlaceholder(node topology.NodeSpec) bool {
	available := s.listAvailableVoters()
	isAvailable := func(member durability.Member) bool { return slices.ContainsFunc(available, matchNode(member.ID)) }
	return s.Record.Rule == durability.RegionMajority && isVoter(node) && !slices.Contains(listRegions(available), node.Region) &&
		s.IsWritable() && !s.IsChangingAckSet(s.Record.Primary) && s.Record.IsSatisfied(isAvailable)
}

// listRegionWarnings returns those of Step.Changes that concern regions.
func listRegionWarnings(request adminapi.Request, before, after Shard) (warnings []string) {
	if primary := after.Layout.Nodes[after.Record.Primary]; primary.ID != before.Record.Primary && !after.isInPrimaryRegion(primary) {
		warnings = append(warnings, fmt.Sprintf("warning: the primary returns to primary_region=%s once a voter there is in service; `cascade move-region` changes that",
			after.Layout.GetPrimaryRegion()))
	}
	if request.Kind == adminapi.KindMoveRegion {
		if zones := after.predictTolerance().CriticalZones; len(zones) > 0 && before.predictTolerance().Zone {
			warnings = append(warnings, "warning: the shard will not survive the loss of zone "+strings.Join(zones, " or "))
		}
	}
	return warnings
}
