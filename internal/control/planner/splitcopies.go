package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file keeps a split from reducing the copies of the moved slots that survive the loss of a region (H9).

// recoverableNodeCount is the number of current nodes from which a region can continue by itself.
const recoverableNodeCount = 2

func (s Shard) listMemberRegions() (regions []string) {
	for _, node := range s.Layout.Nodes {
		regions = append(regions, node.Region)
	}
	slices.Sort(regions)
	return slices.Compact(regions)
}

func (s Shard) selectInRegion(region string, isSelected selector) []topology.NodeSpec {
	return s.selectNodes(func(node topology.NodeSpec) bool { return node.Region == region && isSelected(node) })
}

// hasReportedCopy reports whether the last status of node, which may be down now, had a log that had caught up.
func (s Shard) hasReportedCopy(node topology.NodeSpec) bool {
	status := s.Health[node.ID].Status
	return status.Durable.StoreID == s.Record.StoreID && status.HasCaughtUp() && status.History.Last().Sequence > 0
}

// checkRegionsCopied refuses the fork until each region has a copy for the child, which is a current one if the source's is.
// A region that has only empty nodes of the child thus proves that there was no fork.
func (v SplitView) checkRegionsCopied() error {
	source, child := v.Source, v.Child
	hasRemoteCopy, primaryRegion := false, source.getPrimary().Region
	for _, region := range child.listMemberRegions() {
		isCurrent := len(child.selectInRegion(region, child.isCopied)) > 0
		if !isCurrent && (len(source.selectInRegion(region, source.isCopied)) > 0 || len(child.selectInRegion(region, child.hasReportedCopy)) == 0) {
			return fmt.Errorf("no node of shard=%d in region=%s has a current copy; start one of them, or cancel the split", child.ID, region)
		}
		hasRemoteCopy = hasRemoteCopy || isCurrent && region != primaryRegion
	}
	if child.Layout.MaxRegionLag > 0 && !hasRemoteCopy {
		return fmt.Errorf("max_region_lag=%v needs a current node of shard=%d outside region=%s", child.Layout.MaxRegionLag, child.ID, primaryRegion)
	}
	return nil
}

// HasReportedSplit reports whether the last status of the source's node id, which may be down now, had the split in its routes.
func (v SplitView) HasReportedSplit(id string) bool {
	return slices.ContainsFunc(v.Source.Health[id].Status.RoutedSplits, func(routed topology.RoutedSplit) bool { return routed.ID == v.Child.Layout.Split.ID })
}

// checkRegionsInformed refuses the fork while a region could fail over with nodes of the source that have never heard of the split.
func (v SplitView) checkRegionsInformed() error {
	source := v.Source
	for _, region := range source.listMemberRegions() {
		uninformed := source.selectInRegion(region, func(node topology.NodeSpec) bool { return !v.HasReportedSplit(node.ID) })
		memberCount := len(source.selectInRegion(region, func(topology.NodeSpec) bool { return true }))
		if region != source.getPrimary().Region && len(uninformed) >= min(recoverableNodeCount, memberCount) {
			return fmt.Errorf("nodes=%v of shard=%d have not learned of the split; if this lasts, start, upgrade or remove them", listIDs(uninformed), source.ID)
		}
	}
	return nil
}

// checkRegionsDetachable refuses while a region could recover the moved slots from the source's nodes, and not from the child's.
// A node of the source that is down may still have its copy, unless a forced failover has replaced it.
func (v SplitView) checkRegionsDetachable() error {
	source, child := v.Source, v.Child
	mayHaveCopy := func(node topology.NodeSpec) bool {
		_, isReplaced := source.Layout.Unfenced[node.ID]
		return !isReplaced
	}
	isActive := func(node topology.NodeSpec) bool {
		return child.isCopied(node) && child.Health[node.ID].Status.SplitPhase == split.PhaseActive
	}
	for _, region := range child.listMemberRegions() {
		pending := child.selectInRegion(region, func(node topology.NodeSpec) bool { return !isActive(node) })
		if len(pending) > 0 && len(child.selectInRegion(region, isActive)) < min(recoverableNodeCount, len(source.selectInRegion(region, mayHaveCopy))) {
			return fmt.Errorf("nodes=%v of shard=%d in region=%s have not caught up; start, replace or remove them", listIDs(pending), child.ID, region)
		}
	}
	return nil
}
