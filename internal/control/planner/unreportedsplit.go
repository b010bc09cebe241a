package planner

import (
	"fmt"
	"slices"

	"example.com/cascade/internal/model/topology"
)

// This file refuses a recovery without the store whose survivors may all have missed a split (H6). Nothing would fence its child.

// checkSplitsAreKnown returns nil only on evidence that a reachable node would report each split of the shard that has forked.
func (s Shard) checkSplitsAreKnown() error {
	survivors := s.selectNodes(s.hasUsableData)
	missing, _ := s.listUnprovenVoters()
	isRestored := slices.ContainsFunc(survivors, func(node topology.NodeSpec) bool { return s.Health[node.ID].Status.Durable.IsUnusedRestore() })
	if s.IsStoreCurrent() || len(missing) == 0 || len(survivors) == 0 || isRestored {
		return nil
	}
	var spareIDs []string
	for _, survivor := range survivors {
		// A child gets a spare node in each zone of its source.
		spares := slices.DeleteFunc(slices.Clone(s.UnreachableSpares), func(spare topology.NodeSpec) bool {
			_, isMember := s.Layout.Nodes[spare.ID]
			return isMember || getZoneKey(spare) != getZoneKey(survivor)
		})
		// Outside the primary's region, all nodes but one have heard of a split before it forks (H9).
		isRemote := len(s.selectInRegion(survivor.Region, isVoter)) == 0
		if len(spares) == 0 || isRemote && len(s.selectInRegion(survivor.Region, s.hasUsableData)) >= recoverableNodeCount {
			return nil
		}
		spareIDs = append(spareIDs, listIDs(spares)...)
	}
	return fmt.Errorf("nodes=%v may have missed a split of shard=%d, and its new shard would take the slots back when it returns; start the spare nodes=%v, or more nodes of the shard. "+
		"If they are lost, --allow-unshared continues, and you must then empty the data directories of the unreachable nodes of any such split before they start",
		listIDs(survivors), s.ID, listSorted(spareIDs))
}
