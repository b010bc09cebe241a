package planner

import (
	"slices"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// PlanSuccessors returns the Layout.Successor of each shard in which that should change. The shards of one host
// fail over at the same moment and know nothing of each other, so only a plan spreads them evenly.
// A successor is replaced only by a better one, so that a change of primary rewrites few layouts.
func PlanSuccessors(shards []Shard) map[int]string {
	load, voterCounts := countShardPrimaries(shards), make(map[string]int)
	// takeovers counts the primaries that move to the second host if the first fails.
	takeovers := make(map[[2]string]int)
	getHosts := func(s Shard, successor string) [2]string {
		return [2]string{s.getPrimary().Host, s.Layout.Nodes[successor].Host}
	}
	for _, s := range shards {
		takeovers[getHosts(s, s.Layout.Successor)]++
		for _, node := range s.Layout.Nodes {
			if node.Promotable {
				voterCounts[node.Host]++
			}
		}
	}
	changes := make(map[int]string)
	for _, s := range shards {
		primary, planned := s.getPrimary(), s.Layout.Successor
		if !s.IsWritable() || s.Layout.FormatVersion < shard.FormatVersion5 {
			continue
		}
		candidates := s.listSuccessors()
		takeovers[getHosts(s, planned)]--
		getCost := func(voter topology.NodeSpec) int {
			return takeovers[getHosts(s, voter.ID)]*(len(shards)+1) + load.byHost[voter.Host]
		}
		best, _ := s.chooseSuccessor(func(voter topology.NodeSpec) bool { return voter.Host == primary.Host }, getCost)
		isShared := func(voter topology.NodeSpec) bool { return voterCounts[voter.Host] > 1 }
		switch current, next := s.Layout.Nodes[planned], s.Layout.Nodes[best]; {
		case !slices.ContainsFunc(candidates, isShared):
			best = "" // No other shard competes for these hosts.
		case slices.Contains(candidates, current) && current.Host != primary.Host && getCost(current) <= getCost(next) &&
			s.isInPrimaryRegion(current) == s.isInPrimaryRegion(next) && (current.Zone != primary.Zone || next.Zone == primary.Zone):
			best = planned
		}
		takeovers[getHosts(s, best)]++
		if best != planned {
			changes[s.ID] = best
		}
	}
	return changes
}
