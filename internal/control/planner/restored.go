package planner

import (
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// checkRestoreTargets refuses nodes that were restored to different targets, or that have other data beside
// restored ones. The most advanced would win, and bring back what the operator meant to undo.
func (s Shard) checkRestoreTargets() error {
	var positions []string
	targets := map[gtid.GTID]bool{}
	for _, node := range s.Layout.ListNodes() {
		if status := s.Health[node.ID].Status; s.hasUsableLog(node.ID) && status.Durable.IsUnusedRestore() {
			targets[status.History.Last()] = true
			positions = append(positions, fmt.Sprintf("%s at gtid=%s", node.ID, status.History.Last()))
		}
	}
	if len(targets) > 1 {
		return fmt.Errorf("the nodes were restored to different targets (%s); stop those with the wrong one, empty their data directories and restore them again",
			strings.Join(positions, ", "))
	}
	others := s.selectNodes(func(node topology.NodeSpec) bool {
		return s.hasUsableData(node) && !targets[s.Health[node.ID].Status.History.Last()]
	})
	if len(targets) > 0 && len(others) > 0 {
		return fmt.Errorf("nodes=%v have other data than the restored nodes (%s); stop those with the wrong data, and empty their data directories",
			listIDs(others), strings.Join(positions, ", "))
	}
	return nil
}

// checkEmptySource refuses to start a shard empty while a voter is unreachable, since only the voters have data after a restore.
// Nor does a request for all shards start one whose nodes have never read its record: a restore may have omitted it.
func (s Shard) checkEmptySource(request adminapi.Request) error {
	nodes := s.Layout.ListNodes()
	unreachable := s.selectNodes(func(node topology.NodeSpec) bool { return node.Role == shard.RoleVoter && !s.Health[node.ID].Reachable })
	hasSource := slices.ContainsFunc(nodes, func(node topology.NodeSpec) bool { return s.hasUsableLog(node.ID) })
	hasReadRecord := func(node topology.NodeSpec) bool { return s.Health[node.ID].Status.Durable.StoreID != "" }
	switch {
	case !hasSource || slices.ContainsFunc(nodes, s.hasUsableData):
	case len(unreachable) > 0:
		return fmt.Errorf("every reachable node is empty, and voters=%v are unreachable; start them, even if their data is lost", listIDs(unreachable))
	case request.Kind != adminapi.KindForceFailover && !slices.ContainsFunc(nodes, hasReadRecord):
		return fmt.Errorf("every reachable node is empty; restore the shard on its voters, or start it without data with `cascade force-failover %d --accept-data-loss`", s.ID)
	}
	return nil
}

func (s Shard) hasUsableData(node topology.NodeSpec) bool {
	return (s.hasSourceLog(node.ID) || s.mayHaveAbandonedLog(node.ID)) && s.Health[node.ID].Status.History.Last().Sequence > 0
}
