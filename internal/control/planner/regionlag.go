package planner

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// regionLagOperation lets an operator lift the bound during a region's outage, without restarting a node.
var regionLagOperation = Operation{
	buildStages: func(in stageInput) []Stage { return []Stage{buildRegionLagChange(in.MaxRegionLag)} },
	addIntents:  func(request adminapi.Request, i *intents) { i.setOnShard("max_region_lag", request.MaxRegionLag) },
}

func buildRegionLagChange(text string) Stage {
	return Stage{
		edit: func(s *Shard) (err error) {
			if version := s.GetFormatVersion(); !version.GetFeatures().HasRegionRules {
				return fmt.Errorf("max_region_lag needs format_version=%d, and the shard has format_version=%d", shard.FormatVersion5, version)
			}
			s.Layout.MaxRegionLag, err = adminapi.ParseRegionLag(text)
			return err
		},
		checkRequest: func(_, after Shard) error { return after.checkPlannedRegionLag() },
		// A voter with the old value would enforce that after a failover.
		describePending: waitForNodes(isVoter, func(s Shard, node topology.NodeSpec) string {
			if health := s.Health[node.ID]; health.Reachable && health.Status.PlannedRegionLag != s.Layout.MaxRegionLag {
				return node.ID + " has not read the new value"
			}
			return s.DescribeOutage()
		}),
	}
}

func (s Shard) getMaxRegionLag() time.Duration { return s.Health[s.Record.Primary].Status.MaxRegionLag }

// getStrictestRegionLag is positive if the primary enforces a bound, or is about to.
func (s Shard) getStrictestRegionLag() time.Duration {
	if enforced, planned := s.getMaxRegionLag(), s.Layout.MaxRegionLag; planned <= 0 || enforced > 0 && enforced < planned {
		return enforced
	}
	return s.Layout.MaxRegionLag
}

// countServingRegions counts the regions with a node that answers and has a log. It needs no primary.
func (s Shard) countServingRegions() int {
	return len(listRegions(s.selectNodes(func(node topology.NodeSpec) bool { return !node.Drained && s.hasUsableLog(node.ID) })))
}

// minLagResolution is the lag that a node may report only because heartbeats are rare.
const minLagResolution = time.Second

// isWithinRegionLag reports whether id follows the primary closely enough to hold its writes for max_region_lag.
func (s Shard) isWithinRegionLag(id string) bool {
	status := s.Health[id].Status
	// A node that is only planned has no state.
	hasStream := slices.Contains([]shard.State{"", shard.StateLeading, shard.StateStreaming, shard.StateCatchingUp}, status.State)
	return s.hasUsableLog(id) && hasStream && !status.IsSyncStalled && status.LagMs <= float64(max(s.getStrictestRegionLag(), minLagResolution).Milliseconds())
}

// listRegionLagHolders returns the nodes that max_region_lag can rely on.
func (s Shard) listRegionLagHolders() []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool { return !node.Drained && s.isWithinRegionLag(node.ID) })
}

func (s Shard) countCurrentRegions() int { return len(listRegions(s.listRegionLagHolders())) }

func (s Shard) checkPlannedRegionLag() error {
	if s.Layout.MaxRegionLag > 0 && (s.countServingRegions() < 2 || s.IsWritable() && s.countCurrentRegions() < 2) {
		return fmt.Errorf("writes would stop: max_region_lag=%s needs a working node in a second region", s.Layout.MaxRegionLag)
	}
	return nil
}

// checkRegionLag refuses to take the last other region out of service while max_region_lag makes replies depend on one (R1).
func checkRegionLag(before, after Shard) error {
	if before.Layout.MaxRegionLag != after.Layout.MaxRegionLag {
		return after.checkPlannedRegionLag()
	}
	maxLag := before.getStrictestRegionLag()
	if maxLag > 0 && (after.countServingRegions() < min(before.countServingRegions(), 2) || after.countCurrentRegions() < min(before.countCurrentRegions(), 2)) {
		return fmt.Errorf("writes would stop: max_region_lag=%s needs a node in a second region, and no other one is current; `cascade set-region-lag off` lifts it", maxLag)
	}
	return nil
}

// isNeededForRegionLag reports whether replies depend on node, because no other region has a current node that is not drained.
func (s Shard) isNeededForRegionLag(node topology.NodeSpec) bool {
	home := s.Layout.Nodes[s.Record.Primary].Region
	return s.getStrictestRegionLag() > 0 && node.Region != home && s.isWithinRegionLag(node.ID) &&
		!slices.ContainsFunc(s.listRegionLagHolders(), func(holder topology.NodeSpec) bool { return holder.Region != home })
}

// describeLostRegionLag warns of a recovery from node sourceID after which no second region can hold the writes.
func describeLostRegionLag(s Shard, sourceID string) []string {
	if maxLag := s.Health[sourceID].Status.MaxRegionLag; maxLag > 0 && s.countServingRegions() < 2 {
		return []string{fmt.Sprintf("warning: only one region works, so max_region_lag=%s refuses writes until `cascade set-region-lag off`", maxLag)}
	}
	return nil
}
