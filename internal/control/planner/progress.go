package planner

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// ListWarnings returns the ways in which the shard falls short of its layout.
func ListWarnings(shard Shard) []string {
	if err := shard.CheckRecord(); err != nil {
		return []string{err.Error()}
	}
	var warnings []string
	if ids := listIDs(shard.selectNodes(shard.hasUnrecordedHistory)); len(ids) > 0 {
		cause := "it lacks a forced failover, or the shard was bootstrapped twice; run `cascade recover-store`"
		if err := shard.checkSingleHistory(); err != nil {
			cause = "two stores have each started one, so nothing is erased: " + err.Error()
		}
		warnings = append(warnings, "the store does not know the history on "+strings.Join(ids, ", ")+": "+cause)
	}
	if !shard.IsWritable() {
		warnings = append(warnings, shard.describeOutageWithRemedy())
	} else if pending := shard.describePendingRule(); pending != "" {
		warnings = append(warnings, pending)
	}
	warnings = append(warnings, shard.listNodeConflicts(shard.GetFormatVersion())...)
	for _, node := range shard.listVotersFirst() {
		if pending := shard.describePendingNode(node); pending != "" && !node.Drained {
			warnings = append(warnings, pending)
		}
		if health := shard.Health[node.ID]; health.Reachable && health.Status.ClientError != "" {
			warnings = append(warnings, fmt.Sprintf("clients cannot connect to %s: %s", node.ID, health.Status.ClientError))
		}
	}
	return warnings
}

func (s Shard) listVotersFirst() []topology.NodeSpec {
	// An unreachable node precedes the children whose trouble it causes.
	others := slices.DeleteFunc(s.Layout.ListNodes(), isVoter)
	reachable := slices.DeleteFunc(slices.Clone(others), func(node topology.NodeSpec) bool { return !s.Health[node.ID].Reachable })
	unreachable := slices.DeleteFunc(others, func(node topology.NodeSpec) bool { return s.Health[node.ID].Reachable })
	return slices.Concat(s.selectNodes(isVoter), unreachable, reachable)
}

// IsFarBehind reports whether node id lags too far to serve.
func (s Shard) IsFarBehind(id string) bool { return isFarBehind(s.Health[id]) }

func (s Shard) describeState(id string) string {
	health := s.Health[id]
	switch {
	case !health.Reachable:
		return id + " is unreachable"
	case health.Status.IsSyncStalled:
		return id + " cannot sync its log: its disk does not answer"
	case health.Status.Detail != "" && isFarBehind(health):
		return fmt.Sprintf("%s is %s (%s) with lag_ms=%.0f", id, health.Status.State, health.Status.Detail, health.Status.LagMs)
	case health.Status.Detail != "":
		return fmt.Sprintf("%s is %s (%s)", id, health.Status.State, health.Status.Detail)
	case isFarBehind(health):
		return fmt.Sprintf("%s is %s with lag_ms=%.0f", id, health.Status.State, health.Status.LagMs)
	}
	return fmt.Sprintf("%s is %s", id, health.Status.State)
}

func (s Shard) describePendingRule() string {
	if s.Record.Rule == s.Layout.Rule {
		return ""
	}
	return fmt.Sprintf("the primary has not yet changed rule=%s to rule=%s", s.Record.Rule, s.Layout.Rule)
}

// describePendingNode says what keeps node from being current in its planned
// position, or returns "" if nothing does.
func (s Shard) describePendingNode(node topology.NodeSpec) string {
	health := s.Health[node.ID]
	if node.ID == s.Record.Primary {
		return ""
	}
	if !health.Reachable || health.Status.State != shard.StateStreaming || isFarBehind(health) || health.Status.IsSyncStalled {
		return s.describeState(node.ID)
	}
	if _, isUnfenced := s.Layout.Unfenced[node.ID]; isUnfenced {
		return node.ID + " may have missed a recovery, and is not in the clients' routes yet"
	}
	if health.Status.Role != node.Role {
		return fmt.Sprintf("%s has role=%s, not yet role=%s", node.ID, health.Status.Role, node.Role)
	}
	return s.describePendingMove(node)
}

// describePendingMove is describePendingNode for a node that may still lag.
func (s Shard) describePendingMove(node topology.NodeSpec) string {
	health, parent := s.Health[node.ID], s.GetPlannedParent(node.ID)
	switch {
	case node.ID == s.Record.Primary:
		return ""
	case !health.Reachable:
		return s.describeState(node.ID)
	case health.Status.Parent != parent:
		return strings.TrimSuffix(fmt.Sprintf("%s streams from %s, not from %s: %s",
			node.ID, cmp.Or(health.Status.Parent, "no parent"), cmp.Or(parent, "a primary"), health.Status.ParentError), ": ")
	case belongsInAckSet(node) && !s.isInAckSet(node.ID) && !s.isSurplusVoter(node):
		return node.ID + " has not joined the ack set"
	case !belongsInAckSet(node) && s.isInAckSet(node.ID):
		return node.ID + " has not left the ack set"
	}
	return ""
}

// DescribePendingDrain says what still depends on node, or returns "" if it can be switched off.
func (s Shard) DescribePendingDrain(node topology.NodeSpec) string {
	children := s.selectNodes(func(child topology.NodeSpec) bool {
		return !child.Drained && s.Health[child.ID].Reachable && s.Health[child.ID].Status.Parent == node.ID
	})
	switch {
	case node.ID == s.Record.Primary:
		return node.ID + " is still the primary"
	case s.isInAckSet(node.ID) && !s.isPlaceholder(node):
		return node.ID + " has not left the ack set"
	case s.isInQuorum(node.ID) && !s.isPlaceholder(node):
		return node.ID + " still counts in an election's quorum"
	case node.Role == shard.RoleVoter && s.IsStateUnknown():
		return "no working primary confirms that the shard can spare " + node.ID
	case s.Health[node.ID].Reachable && s.Health[node.ID].Status.IsRedirecting:
		return node.ID + " still carries requests of its clients"
	case s.isNeededForRegionLag(node):
		return "max_region_lag needs " + node.ID + " until another node outside the primary's region is current"
	case len(children) > 0:
		return node.ID + " still feeds " + strings.Join(listIDs(children), ", ")
	}
	return ""
}

// describeFirst returns the first description that is not empty.
func describeFirst(nodes []topology.NodeSpec, describe func(topology.NodeSpec) string) string {
	for _, node := range nodes {
		if description := describe(node); description != "" {
			return description
		}
	}
	return ""
}
