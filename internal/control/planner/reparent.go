package planner

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// buildReparent refuses a move only when it is requested. A failure after that
// delays it: the pin stays, and takes effect once the nodes are back.
func buildReparent(isSelected selector, to string) Stage {
	return Stage{
		edit: editNodes(isSelected, func(shard *Shard, node topology.NodeSpec) error { return shard.moveNode(node, to) }),
		checkRequest: func(before, after Shard) (err error) {
			for _, node := range before.selectNodes(isSelected) {
				err = cmp.Or(err, checkMove(before, after, node, to))
			}
			return err
		},
		describePending: waitForNodes(isSelected, func(shard Shard, node topology.NodeSpec) string {
			if pin := shard.Layout.Pins[node.ID]; pin != "" && shard.Layout.Parents[node.ID] != pin {
				return fmt.Sprintf("%s moves under %s once that node is stable", node.ID, pin)
			}
			return shard.describePendingMove(node)
		}),
	}
}

// moveNode pins node under to, or unpins it for ToAuto.
func (s *Shard) moveNode(node topology.NodeSpec, to string) error {
	pin, isPinned := s.Layout.Pins[node.ID]
	// The primary is where the planner puts a voter, and a pin to its ID would
	// keep the voter under that node after a failover.
	isReturningVoter := node.Role == shard.RoleVoter && (to == adminapi.ToPrimary || to == s.Record.Primary && pin != to)
	switch {
	case to == node.ID:
		return fmt.Errorf("node=%s cannot be its own parent", node.ID)
	case to == adminapi.ToAuto || isReturningVoter:
		if isPinned {
			delete(s.Layout.Pins, node.ID)
			delete(s.Layout.Parents, node.ID)
		}
		return nil
	case node.ID == s.Record.Primary:
		return nil // It was elected after the request, and needs no parent.
	case to == adminapi.ToPrimary:
		to = ""
	}
	if isPinned && pin == to {
		return nil
	}
	if err := s.checkParent(node, to); err != nil {
		return err
	}
	s.Layout.Pins[node.ID] = to
	setParent(s.Layout, node.ID, to)
	return nil
}

func (s Shard) checkParent(child topology.NodeSpec, parentID string) error {
	parent, isMember := s.Layout.Nodes[parentID]
	switch {
	case parentID == "":
		return nil
	case !isMember:
		return fmt.Errorf("parent=%s is not a node of this shard", parentID)
	case parent.Drained:
		return fmt.Errorf("parent=%s is drained", parentID)
	case slices.Contains(s.listPath(parentID), child.ID):
		return fmt.Errorf("parent=%s is below node=%s, so the move would create a cycle", parentID, child.ID)
	}
	return nil
}

// checkMove refuses a move that the nodes cannot make now.
func checkMove(before, after Shard, node topology.NodeSpec, to string) error {
	pin, isPinned := after.Layout.Pins[node.ID]
	oldPin, wasPinned := before.Layout.Pins[node.ID]
	switch {
	case node.ID == before.Record.Primary && to != adminapi.ToAuto && to != adminapi.ToPrimary:
		return fmt.Errorf("node=%s is the primary and has no parent; switch over first", node.ID)
	case !isPinned || wasPinned && pin == oldPin:
		return nil
	case !before.Health[node.ID].Reachable:
		return fmt.Errorf("node %s", before.describeState(node.ID))
	case pin == "":
		return nil
	case !before.Health[pin].Reachable || findOutcome(before, pin) == Down,
		before.IsFarBehind(pin) && !before.IsFarBehind(node.ID): // The node could not move until pin overtook it.
		return fmt.Errorf("parent %s", before.describeState(pin))
	}
	return nil
}
