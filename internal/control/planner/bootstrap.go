package planner

import (
	"fmt"
	"strings"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// PlanBootstrap returns the first layout of a shard whose Layout lists only its
// members and rule. It refuses if a node has data, which a record at epoch 0
// would deny (S4). The layout may be stored only once DescribePendingBootstrap returns "".
func PlanBootstrap(shardView Shard, fleet map[int]topology.Shard) (topology.Layout, error) {
	for _, node := range shardView.Layout.ListNodes() {
		health := shardView.Health[node.ID]
		if status := health.Status; health.Reachable && (status.Durable.PromisedEpoch > 0 || status.History.Last().Sequence > 0) {
			return topology.Layout{}, fmt.Errorf("node=%s has gtid_set=%q and promised_epoch=%d, so the shard is not new; run `cascade recover-store`",
				node.ID, status.History, status.Durable.PromisedEpoch)
		}
	}
	shardView.Layout.PreferredPrimary = chooseFirstPrimary(shardView, fleet)
	shardView.Layout.FormatVersion = shardView.chooseFirstFormat()
	return buildTree(shardView, func(string) bool { return true }), nil
}

// DescribePendingBootstrap names the nodes that have not shown their logs, or returns "".
// Any of them may hold the only copy of an earlier history.
func DescribePendingBootstrap(shardView Shard) string {
	ids := listIDs(shardView.selectNodes(func(node topology.NodeSpec) bool {
		health := shardView.Health[node.ID]
		return !health.Reachable || health.Status.Detail == nodeapi.OpeningDetail || health.Status.State == shard.StateRebuilding
	}))
	if len(ids) == 0 {
		return ""
	}
	return "waiting for " + strings.Join(ids, ", ") + " to report an empty log; a shard is created only while all of its nodes run"
}

// chooseFirstPrimary gives the shards of fleet their cheapest voters in the order of their IDs, up to shardView, so that a new fleet starts balanced.
func chooseFirstPrimary(shardView Shard, fleet map[int]topology.Shard) string {
	load := newPrimaryLoad(len(fleet))
	place := func(layout topology.Layout) (best topology.NodeSpec) {
		region := layout.GetPrimaryRegion()
		for _, node := range layout.ListNodes() {
			if node.Promotable && (region == "" || node.Region == region) && (best.ID == "" || load.getCost(node) < load.getCost(best)) {
				best = node
			}
		}
		load.add(best, 1)
		return best
	}
	for id := range shardView.ID {
		place(fleet[id].Layout)
	}
	return place(shardView.Layout).ID
}

// buildTree places every node that has no working parent, for a shard whose
// nodes wait for its record and so cannot report that they serve.
func buildTree(shard Shard, willServe func(id string) bool) topology.Layout {
	shard.Health = make(map[string]Health)
	for id := range shard.Layout.Nodes {
		shard.Health[id] = Health{Condition: Down}
		if willServe(id) {
			shard.Health[id] = Health{Reachable: true, Condition: Stable}
		}
	}
	return Repair(shard)
}
