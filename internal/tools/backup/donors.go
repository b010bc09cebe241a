package backup

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

// RankDonors returns the current nodes of a shard whose status was requested at
// requestedAt, best first. Replicas in the primary's region come first, voters
// last among equals, and the primary last of all. The order is stable, because
// successive snapshots of one node share most of their files.
func RankDonors(status adminapi.ShardStatus, requestedAt time.Time, formatURL func(address string) string) []Donor {
	primary, _ := status.FindNode(status.Primary)
	computeCost := func(node adminapi.NodeStatus) (cost int) {
		for _, isCostly := range []bool{node.ID == primary.ID, node.Region != primary.Region, node.Role == shard.RoleVoter} {
			if cost *= 2; isCostly {
				cost++
			}
		}
		return cost
	}
	nodes := slices.Clone(status.Nodes)
	slices.SortStableFunc(nodes, func(a, b adminapi.NodeStatus) int { return cmp.Compare(computeCost(a), computeCost(b)) })
	var donors []Donor
	for _, node := range nodes {
		if node.State == shard.StateStreaming || node.State == shard.StateLeading {
			lag := time.Duration(node.LagMs * float64(time.Millisecond))
			donors = append(donors, Donor{URL: formatURL(node.AdminAddress), CurrentAt: requestedAt.Add(-lag)})
		}
	}
	return donors
}
