package planner

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file decides what a forced failover does with a split that the store has lost, and that no reachable log shows as forked (H6).
// Slot maps only merge, so a fork that the lost voters may have committed cannot be undone. The split is canceled only
// on evidence that it has not forked. Otherwise its fork is imposed, which needs its slots and a copy for its child.

// lostSplit is such a split. Its Slots are empty if the routes of release 0.5.0 name only its shards.
type lostSplit struct{ topology.RoutedSplit }

// ImposeLostSplits returns the view with the forks of the splits that may have forked, as far as their children can be recovered.
func (v ForkView) ImposeLostSplits() ForkView {
	var imposed []split.Fork
	for _, lost := range v.listLostSplits() {
		if len(lost.Slots) > 0 && v.findShard(lost.Child).hasReachableCopy() {
			imposed = append(imposed, split.Fork{Split: lost.Split, IsImposed: true})
		}
	}
	return v.AddForks(imposed)
}

// listLostSplits returns those that may have forked, and are not among the view's forks.
func (v ForkView) listLostSplits() (splits []lostSplit) {
	reported := make(map[int][]lostSplit)
	for _, s := range v.shards {
		for _, node := range s.selectNodes(func(node topology.NodeSpec) bool { return s.Health[node.ID].Reachable }) {
			status := s.Health[node.ID].Status
			for _, routed := range status.RoutedSplits {
				reported[routed.Child] = append(reported[routed.Child], lostSplit{routed})
			}
			for _, child := range status.SplitChildren {
				reported[child] = append(reported[child], lostSplit{topology.RoutedSplit{Split: split.Split{Source: s.ID, Child: child}}})
			}
		}
	}
	for _, child := range slices.Sorted(maps.Keys(reported)) {
		// A node with outdated routes may report an earlier split that had the same child.
		latest := slices.MaxFunc(reported[child], func(a, b lostSplit) int { return slices.Compare(a.getRank(), b.getRank()) })
		if v.IsUnforkedChild(child) && !v.isRecorded(latest) && v.mayHaveForked(latest) {
			splits = append(splits, latest)
		}
	}
	return splits
}

func (l lostSplit) getRank() []uint64 {
	rank := []uint64{0, l.ChildEpoch.Generation(), l.SourceRevision}
	if l.HasForked {
		rank[0] = 1
	}
	return rank
}

// isRecorded reports whether the store knows the present phase of lost.
func (v ForkView) isRecorded(lost lostSplit) bool {
	child := v.findShard(lost.Child)
	state := child.Layout.Split
	switch {
	case state == nil || !child.IsStoreCurrent() || state.ID != "" && lost.ID != "" && state.ID != lost.ID:
		return false
	case state.IsCanceled():
		return true
	}
	return v.findShard(lost.Source).IsStoreCurrent()
}

func (v ForkView) mayHaveForked(lost lostSplit) bool {
	source := v.findShard(lost.Source)
	if _, isElected := source.FindElectedPrimary(); isElected {
		return false
	}
	missing, restarted := source.RestoreFenceEvidence("").listUnprovenVoters()
	return lost.HasForked || len(missing)+len(restarted) > 0 && !source.hasEndedSplit(lost) &&
		(!v.findShard(lost.Child).hasEmptyRegion(lost) || source.countRegionsWithUnreachableNode() > 1)
}

// countRegionsWithUnreachableNode counts the regions that may have acted unseen. One of two may have failed over from the other,
// and have imposed a fork, for which its own copy was enough. A reachable node proves nothing about that, since it may have been down.
func (s Shard) countRegionsWithUnreachableNode() int {
	return len(slices.DeleteFunc(s.listMemberRegions(), func(region string) bool {
		return len(s.selectInRegion(region, func(node topology.NodeSpec) bool { return !s.Health[node.ID].Reachable })) == 0
	}))
}

// HasCurrentSplit reports whether the store has the present state of the split that creates childID, a shard without slots.
// Its waiting spare nodes cannot show that the store is an old copy, but its source's nodes can.
func (v ForkView) HasCurrentSplit(childID int) bool {
	child := v.findShard(childID)
	state := child.Layout.Split
	return child.IsStoreCurrent() && (state.IsCanceled() || !child.Layout.HasSlots() && v.findShard(state.Source).IsStoreCurrent())
}

// hasEndedSplit reports whether a log of the source without the fork of lost has a committed abort of it, or a later generation (H4).
func (s Shard) hasEndedSplit(lost lostSplit) bool {
	return len(lost.Slots) > 0 && slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		status := s.Health[node.ID].Status
		last := status.History.Last()
		isAborted := status.Ownership.GetRevision() > lost.SourceRevision && status.Commit >= last.Sequence
		return s.hasUsableLog(node.ID) && (isAborted || last.Epoch.Generation() >= lost.ChildEpoch.Generation())
	})
}

// hasEmptyRegion reports whether all nodes of the child in one region answer that they have no copy, without which there is no fork (H9).
func (s Shard) hasEmptyRegion(lost lostSplit) bool {
	mayHaveCopy := func(id string) bool {
		health := s.Health[id]
		return !health.Reachable || health.checkLogKnown(id) != nil || health.Status.History.Last().Sequence > 0
	}
	for _, ids := range lost.NodeIDs {
		if !slices.ContainsFunc(ids, mayHaveCopy) {
			return true
		}
	}
	return false
}

func (s Shard) hasReachableCopy() bool {
	return slices.ContainsFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		return s.hasUsableLog(node.ID) && s.Health[node.ID].Status.History.Last().Sequence > 0
	})
}

// describeUnknownFork says why lost can be neither imposed nor safely canceled.
func (v ForkView) describeUnknownFork(lost lostSplit) string {
	child := v.findShard(lost.Child)
	ids := slices.Concat(append(slices.Collect(maps.Values(lost.NodeIDs)), listIDs(child.Layout.ListNodes()))...)
	slices.Sort(ids)
	ids = slices.DeleteFunc(slices.Compact(ids), func(id string) bool { return child.Health[id].Reachable })
	cause := "no reachable node of it has a copy"
	if len(lost.Slots) == 0 {
		cause = "no reachable node knows which"
	}
	var names string
	if len(ids) > 0 {
		names = fmt.Sprintf("its nodes=%v", ids)
	}
	return fmt.Sprintf("shard=%d was copying shard=%d and may have taken slots from it, and %s; start %s. If they are lost, --allow-unshared cancels the split, "+
		"and you must then empty the data directories of all unreachable nodes of both shards before they start, or they take those slots back",
		lost.Child, lost.Source, cause, cmp.Or(names, "its spare nodes"))
}

// IsAttached reports whether the store or a reachable node still has a source for the shard childID (H9).
func (v ForkView) IsAttached(childID int) bool {
	child := v.findShard(childID)
	if child.IsStoreCurrent() {
		return child.Layout.Source != nil
	}
	return slices.ContainsFunc(child.Layout.ListNodes(), func(node topology.NodeSpec) bool {
		health := child.Health[node.ID]
		return health.Reachable && slices.ContainsFunc(health.Status.RoutedSplits, func(routed topology.RoutedSplit) bool { return routed.Child == childID })
	})
}
