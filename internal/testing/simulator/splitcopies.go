package simulator

import (
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file checks that the moved slots of a split survive the loss of the home region (H6, H9).

// copyOracle is the checker's own knowledge of where the child has had copies.
type copyOracle struct {
	// hasCopied and hasOwnFrame are true for a region once a node in it has had any frame, and one of the child's own.
	hasCopied, hasOwnFrame map[string]bool
	// hasRoutedFork is true for a node that has reached the store since that has the fork.
	hasRoutedFork map[*node]bool
	// hasRoutedSplit is true for a node of the source that has reached the store since the split's start.
	hasRoutedSplit map[string]bool
}

func newCopyOracle() copyOracle {
	return copyOracle{map[string]bool{}, map[string]bool{}, map[*node]bool{}, map[string]bool{}}
}

// observeCopy follows each progress of p, a process of the child.
func (sp *splitter) observeCopy(p *process) {
	last := p.log.Last()
	sp.copies.hasCopied[p.region] = sp.copies.hasCopied[p.region] || last.Sequence > 0
	sp.copies.hasOwnFrame[p.region] = sp.copies.hasOwnFrame[p.region] || last.Epoch >= sp.request.ChildEpoch
}

func (sp *splitter) checkEachRegion(isMet map[string]bool, action string) {
	for _, n := range sp.child.nodes {
		if !isMet[n.region] {
			sp.source.failf("H9", "the source of split=%s %s, and region=%s has no such copy of the child", sp.request.ID, action, n.region)
		}
	}
}

// checkDeletion follows a step of the source's cleanup. A forced failover may have given up a region.
func (sp *splitter) checkDeletion() {
	if sp.oracle.firstWriteAt == 0 {
		sp.source.failf("H9", "the source of split=%s deletes the moved keys before the child has committed", sp.request.ID)
	}
	if !sp.source.hasForcedFailover() {
		sp.checkEachRegion(sp.copies.hasOwnFrame, "deletes the moved keys")
	}
}

// buildRoutes returns the part of the store's routes that describes the child, without its slots.
func (sp *splitter) buildRoutes() *topology.Routes {
	routes, layout := &topology.Routes{Slots: sp.initialSlots}, sp.child.controller.layout
	*routes.AddShard(sp.request.Child) = topology.ShardRoute{Epoch: sp.child.store.record.PrimaryEpoch, Nodes: layout.ListNodes(), Source: layout.Source}
	return routes
}

// addRoutedSplit completes the last reports of the source's nodes.
func (sp *splitter) addRoutedSplit(source planner.Shard) {
	for id, health := range source.Health {
		if health.Reachable || sp.copies.hasRoutedSplit[id] {
			health.Status.RoutedSplits = []topology.RoutedSplit{{Split: sp.request}}
			source.Health[id], sp.copies.hasRoutedSplit[id] = health, true
		}
	}
}

// checkLossOfStore plans, and does not run, the recovery that would follow if the home region and the store were lost now.
// It must not cancel a split that has forked, since both shards would then own the moved slots.
func (sp *splitter) checkLossOfStore() {
	if sp.oracle.fork.Sequence == 0 || sp.source.hasForcedFailover() || sp.child.hasForcedFailover() {
		return
	}
	source, child := sp.observeWithoutHome(sp.source), sp.observeWithoutHome(sp.child)
	if len(source.Health) == 0 {
		return // No recovery starts without a node of the source.
	}
	view := planner.NewForkView([]planner.Shard{source, child}, sp.slots.InitialShardCount).ImposeLostSplits()
	_, refusal := view.DescribeSplitsOf(source, sp.source.confirmAllRegions(adminapi.Request{Kind: adminapi.KindFailoverRegion, AcceptDataLoss: true}))
	_, isElected := source.FindElectedPrimary()
	switch fork := planner.FindFork(view.ListForks(), child.ID); {
	case fork != nil && fork.IsImposed:
		sp.statistics["fork_imposed_without_store"]++
	case fork == nil && refusal == nil && !isElected:
		sp.source.failf("H6", "a recovery without the store would cancel split=%s, which has forked at frame=%s", sp.request.ID, sp.oracle.fork)
	}
}

// observeWithoutHome returns what a controller without the store would see of s. Each node has routes from after the start of the split.
func (sp *splitter) observeWithoutHome(s *simulation) planner.Shard {
	view := planner.Shard{ID: s.clusterShard.shardIndex, Health: map[string]planner.Health{}, MinAckSetSize: s.config.minAckSetSize}
	view.Layout = topology.NewLayout(s.controller.layout.ListNodes(), s.controller.layout.Rule)
	for _, n := range s.nodes {
		p := n.getRunningProcess()
		if p == nil || n.region == homeRegion {
			continue
		}
		if sp.getState().Fork != nil && s.network.isConnected(n.index, s.network.getStoreIndex()) {
			sp.copies.hasRoutedFork[n] = true
		}
		routes, status := sp.buildRoutes(), p.getNodeStatus()
		if sp.copies.hasRoutedFork[n] {
			routes.MergeSlots(routes.Slots.Assign(sp.request.Child, sp.request.Slots))
		}
		status.RoutedSplits = routes.ListSplits(view.ID)
		view.Health[n.id] = planner.Health{Reachable: true, Status: status}
	}
	return view
}

// listChildSplits returns those of forks that the shard is the source of.
func (s *simulation) listChildSplits(forks []split.Fork) []*splitter {
	return slices.DeleteFunc(slices.Clone(s.clusterShard.cluster.splits), func(sp *splitter) bool {
		return sp.source != s || planner.FindFork(forks, sp.request.Child) == nil
	})
}
