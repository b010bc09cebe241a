package planner

import (
	"fmt"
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
		checkRequest: func(_, after Shard) error {
			if after.Layout.MaxRegionLag > 0 && after.countServingRegions() < 2 {
				return fmt.Errorf("writes would stop: max_region_lag=%s needs a working node in a second region", text)
			}
			return nil
		},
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

func (s Shard) countServingRegions() int {
	return len(listRegions(s.selectNodes(func(node topology.NodeSpec) bool { return !node.Drained && s.Health[node.ID].Reachable })))
}

// checkRegionLag refuses to take the last other region out of service while max_region_lag makes replies depend on one (R1).
func checkRegionLag(before, after Shard) error {
	if before.getMaxRegionLag() > 0 && after.countServingRegions() < min(before.countServingRegions(), 2) {
		return fmt.Errorf("writes would stop: max_region_lag=%s needs a node in a second region; `cascade set-region-lag off` lifts it", before.getMaxRegionLag())
	}
	return nil
}

// describeLostRegionLag warns of a recovery from node sourceID after which no second region can hold the writes.
func describeLostRegionLag(s Shard, sourceID string) []string {
	if maxLag := s.Health[sourceID].Status.MaxRegionLag; maxLag > 0 && s.countServingRegions() < 2 {
		return []string{fmt.Sprintf("warning: only one region works, so max_region_lag=%s refuses writes until `cascade set-region-lag off`", maxLag)}
	}
	return nil
}
