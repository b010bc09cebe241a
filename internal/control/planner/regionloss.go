package planner

import (
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/topology"
)

// AssessRegionLoss returns what the loss of a region at time now would do to a writable shard.
func (s Shard) AssessRegionLoss(now time.Time) adminapi.RegionLoss {
	maxLag := s.getMaxRegionLag()
	loss := adminapi.RegionLoss{Loses: adminapi.LossNothing, MaxRegionLagMs: maxLag.Milliseconds()}
	connected, membership := s.observeMembership()
	serving := connected.listRegionLagHolders()
	for _, region := range listRegions(s.Layout.ListNodes()) {
		isLost := func(node topology.NodeSpec) bool { return node.Region == region }
		lacksOtherRegion := maxLag > 0 && len(listRegions(slices.DeleteFunc(slices.Clone(serving), isLost))) < 2
		if lacksOtherRegion || !connected.canContinue(membership, slices.DeleteFunc(connected.listWorkingVoters(), isLost)) {
			loss.CriticalRegions = append(loss.CriticalRegions, region)
		}
	}
	home := s.Layout.Nodes[s.Record.Primary].Region
	if membership.IsSatisfied(func(member durability.Member) bool { return member.Region == home }) {
		loss.Loses = adminapi.LossEverything
		if lag, found := s.findLowestLagOutside(home, now); found {
			if maxLag > 0 {
				lag = min(lag, maxLag)
			}
			loss.Loses, loss.LossMs = adminapi.LossRecent, lag.Milliseconds()
		}
	}
	loss.Survives = len(loss.CriticalRegions) == 0 && loss.Loses == adminapi.LossNothing
	return loss
}

// findLowestLagOutside returns the age of the most current replica outside region. One that does not answer is as it last reported.
func (s Shard) findLowestLagOutside(region string, now time.Time) (lowest time.Duration, found bool) {
	for _, node := range s.Layout.ListNodes() {
		health := s.Health[node.ID]
		if node.Region == region || health.Status.History.Last().Sequence == 0 || health.Status.Durable.Errant || health.Status.LacksStorage() || health.Status.IsLagUnknown {
			continue
		}
		lag := time.Duration(health.Status.LagMs * float64(time.Millisecond))
		if !health.Reachable {
			lag += now.Sub(health.HeardAt)
		}
		if !found || lag < lowest {
			lowest, found = lag, true
		}
	}
	return lowest, found
}
