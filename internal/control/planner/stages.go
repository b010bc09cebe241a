package planner

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// BuildStages returns the stages of one step of a valid request, in order. For
// a recovery they are those that follow the publication of a primary.
func BuildStages(request adminapi.Request, step adminapi.Step) []Stage {
	return buildStages(request, step, func(voter topology.NodeSpec) int {
		if voter.ID == step.Successor {
			return 0
		}
		return 1
	})
}

func buildStages(request adminapi.Request, step adminapi.Step, getCost successorCost) []Stage {
	if build := GetOperation(request).buildStages; build != nil {
		return build(stageInput{request, step, getCost, matchNamed(request)})
	}
	return nil
}

// selector picks the nodes that a request names.
type selector = func(topology.NodeSpec) bool

func matchNode(id string) selector {
	return func(node topology.NodeSpec) bool { return node.ID == id }
}

func matchTarget(target string) selector {
	return func(node topology.NodeSpec) bool {
		return slices.Contains([]string{node.ID, node.Host, node.Zone, node.Region}, target)
	}
}

// editNodes returns an edit that applies change to each selected node.
func editNodes(isSelected selector, change func(shard *Shard, node topology.NodeSpec) error) func(*Shard) error {
	return func(shard *Shard) error {
		for _, node := range shard.selectNodes(isSelected) {
			if err := change(shard, node); err != nil {
				return err
			}
		}
		return nil
	}
}

// waitForNodes returns a condition that holds when describe is empty for each selected node.
func waitForNodes(isSelected selector, describe func(Shard, topology.NodeSpec) string) func(Shard) (string, error) {
	return func(shard Shard) (string, error) {
		return describeFirst(shard.selectNodes(isSelected), func(node topology.NodeSpec) string { return describe(shard, node) }), nil
	}
}

func setDrained(isSelected selector, isDrained bool) func(*Shard) error {
	return editNodes(isSelected, func(shard *Shard, node topology.NodeSpec) error {
		node.Drained = isDrained
		shard.Layout.Nodes[node.ID] = node
		return nil
	})
}

func buildDrain(isSelected selector, getCost successorCost) Stage {
	return Stage{
		edit:            setDrained(isSelected, true),
		chooseSuccessor: replacePrimary(isSelected, getCost),
		describePending: waitForNodes(isSelected, Shard.DescribePendingDrain),
	}
}

func buildUndrain(isSelected selector) Stage {
	return Stage{edit: setDrained(isSelected, false), describePending: waitForNodes(isSelected, Shard.describePendingNode)}
}

func buildRebalance() Stage {
	return Stage{
		edit: func(shard *Shard) error {
			shard.Layout = Rebalance(*shard)
			return nil
		},
		describePending: func(shard Shard) (string, error) {
			isWorking := func(node topology.NodeSpec) bool { return shard.isUsable(node.ID) }
			return waitForNodes(isWorking, Shard.describePendingMove)(shard)
		},
	}
}

func buildRoleChange(isSelected selector, role shard.Role) Stage {
	isPromotion := role == shard.RoleVoter // Voters that have missed a demotion may have elected that node.
	return Stage{
		edit: editNodes(isSelected, func(shard *Shard, node topology.NodeSpec) error {
			if node.Role == role {
				return nil
			}
			if node.ID == shard.Record.Primary && !isPromotion {
				return fmt.Errorf("node=%s became the primary; repeat the command", node.ID)
			}
			setRole(shard.Layout, node, role)
			return nil
		}),
		describePending: waitForNodes(isSelected, func(shard Shard, node topology.NodeSpec) string {
			if !shard.Health[node.ID].Reachable && !belongsInAckSet(node) && !shard.isInAckSet(node.ID) {
				return "" // It takes the role when it returns.
			}
			return shard.describePendingNode(node)
		}),
	}
}

// setRole changes node's role, and returns the choice of its parent to the planner.
func setRole(layout topology.Layout, node topology.NodeSpec, role shard.Role) {
	isExcluded, isVoter := node.NeverPrimary || node.Role == shard.RoleVoter && !node.Promotable, role == shard.RoleVoter
	node.Role, node.Promotable, node.NeverPrimary = role, isVoter && !isExcluded, !isVoter && isExcluded
	layout.Nodes[node.ID] = node
	delete(layout.Pins, node.ID)
	delete(layout.Parents, node.ID)
}

func buildRuleChange(rule durability.Rule) Stage {
	return Stage{
		edit: func(shard *Shard) error {
			shard.Layout.Rule = rule
			return nil
		},
		describePending: func(shard Shard) (string, error) {
			return cmp.Or(shard.describePendingRule(), shard.DescribeOutage()), nil
		},
	}
}
