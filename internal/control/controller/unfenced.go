package controller

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// watchUnfenced makes the leader settle every shard's topology.Layout.Unfenced and FormerVoters, until ctx ends.
// It runs beside the monitor, which removed nodes that never answer must not delay.
func (c *controller) watchUnfenced(ctx context.Context) {
	for wakeup.Sleep(ctx, monitorInterval) {
		var group sync.WaitGroup
		for id, stored := range c.fleet.getLatest() {
			if len(stored.Layout.Unfenced)+len(stored.Layout.FormerVoters) > 0 && c.election.isLeader() {
				group.Go(func() { c.settleUnfenced(ctx, c.observer.observe(ctx, fleet{id: stored}, monitoredHealthAge)[0]) })
			}
		}
		group.Wait()
	}
}

// settleUnfenced fences the removed voters that answer, and deletes the entries that are no longer needed.
func (c *controller) settleUnfenced(ctx context.Context, view planner.Shard) {
	if view.CheckRecord() != nil || view.IsLayoutOutdated() {
		return
	}
	nodes := slices.Collect(maps.Values(view.Layout.Unfenced))
	isSettled := make([]bool, len(nodes))
	var group sync.WaitGroup
	for index, node := range nodes {
		if health, isMember := view.Health[node.ID]; isMember {
			isSettled[index] = health.Status.Durable.StoreID == view.Record.StoreID
		} else {
			group.Go(func() { isSettled[index] = node.Role != shard.RoleVoter || c.fenceRemovedVoter(ctx, view, node) })
		}
	}
	group.Wait()
	layout := planner.SettleFormerVoters(view)
	for index, node := range nodes {
		if isSettled[index] {
			delete(layout.Unfenced, node.ID)
		}
	}
	if !layout.Equal(view.Layout) {
		_ = c.store.SwapLayout(ctx, view.ID, layout) // The next round repeats a failed write.
	}
}

// fenceRemovedVoter reports whether node has adopted the store of view.
func (c *controller) fenceRemovedVoter(ctx context.Context, view planner.Shard, node topology.NodeSpec) bool {
	pollContext, cancel := context.WithTimeout(ctx, firstSilenceTimeout)
	defer cancel()
	status, err := c.nodes.PollStatus(pollContext, node.AdminAddress, time.Now())
	if err != nil || c.observer.checkIdentity(node, status) != nil {
		return false
	}
	if status.ClusterID == "" { // An earlier release names its cluster only in its route.
		if route, err := c.nodes.GetRoute(pollContext, node.AdminAddress); err != nil || route.ClusterID != c.Cluster.ID {
			return false
		}
	}
	view.Layout, view.Health = view.Layout.Clone(), maps.Clone(view.Health)
	view.Layout.Nodes[node.ID], view.Health[node.ID] = node, planner.Health{Reachable: true, Status: status}
	if err := c.fenceReturningNode(ctx, view, node); err != nil {
		c.Logger.Warn("fencing a removed voter failed; the next round retries", "error", err)
	}
	return status.Durable.StoreID == view.Record.StoreID
}
