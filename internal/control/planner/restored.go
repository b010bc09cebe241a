package planner

import (
	"fmt"
	"strings"

	"example.com/cascade/internal/model/gtid"
)

// checkRestoreTargets refuses nodes that were restored to different targets.
// The most advanced would win, and bring back what the operator meant to undo.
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
	return nil
}
