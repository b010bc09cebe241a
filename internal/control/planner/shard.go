// Package planner decides what a shard should look like: its tree, the stages
// of an operator's request, and whether that request is safe. Every function is
// a pure function of the stored state and of the nodes' reports; the
// controller does the I/O.
package planner

import (
	"cmp"
	"slices"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// Shard is everything that the planner knows about one shard.
type Shard struct {
	ID int
	topology.Shard
	// Health has an entry for each node that was polled. It must not be changed.
	Health map[string]Health
	// Unlisted has, for a recovery, an entry for each node of the cluster file that Layout lacks, or has at another address.
	Unlisted map[string]Health
	// AcceptedRecovery is the latest report of the recovery in progress, if any. It holds evidence that a restart or a fence erases from Health.
	AcceptedRecovery adminapi.Recovery
	// Operations has, for a recovery, those of the store. It must not be changed.
	Operations []adminapi.Operation
	// UnreachableSpares is the result of SpareView.ListUnreachableSpares. It must not be changed.
	UnreachableSpares []topology.NodeSpec
	// HasStandbyStores is true if the cluster has several controller groups, each of which can force a failover.
	HasStandbyStores bool
	// MinAckSetSize is the size below which a primary keeps its ack set (A1).
	MinAckSetSize int
}

// Health is the controller's view of one node.
type Health struct {
	// Reachable is true if the node answered the latest poll. Otherwise Error
	// says why not, and Status is its last answer, if any.
	Reachable bool
	Error     string
	// IsStopped is true if the node's host refused the connection. After any other error the node may still work.
	IsStopped bool
	Status    nodeapi.NodeStatus
	Condition Condition
	// HeardAt is the time of the last answer, or of the first poll if there was none.
	HeardAt time.Time
	// AdvancedAt is the time of the last answer with a later commit or CurrentAt than the one before.
	AdvancedAt time.Time
}

// IsWritable reports whether the published primary answers and can commit.
func (s Shard) IsWritable() bool {
	primary := s.Health[s.Record.Primary]
	return primary.Reachable && primary.Status.State == shard.StateLeading &&
		primary.Status.PrimaryEpoch == s.Record.PrimaryEpoch
}

// GetPlannedParent returns the node that id should stream from, or "" for the primary.
func (s Shard) GetPlannedParent(id string) string {
	if id == s.Record.Primary {
		return ""
	}
	return cmp.Or(s.Layout.Parents[id], s.Record.Primary)
}

// getRoot returns the primary, or before the first one the node expected to be.
func (s Shard) getRoot() string {
	return cmp.Or(s.Record.Primary, s.Layout.PreferredPrimary)
}

func (s Shard) isInAckSet(id string) bool {
	_, found := s.Record.FindMember(id)
	return found
}

// belongsInAckSet reports whether the layout lets the primary count node. Its parent does not matter (T1).
func belongsInAckSet(node topology.NodeSpec) bool {
	return node.Role == shard.RoleVoter && !node.Drained
}

// isAcknowledging reports whether id is in the ack set, or is current with the
// primary and so about to be added, as a slower voter is just after a switchover.
func (s Shard) isAcknowledging(id string) bool {
	status := s.Health[id].Status
	return s.isInAckSet(id) ||
		s.Health[id].Reachable && status.State == shard.StateStreaming && (status.Parent == s.Record.Primary || status.Parent == s.Layout.Parents[id])
}

// isUsable reports whether id serves now.
func (s Shard) isUsable(id string) bool {
	return s.Health[id].Condition >= Recovering
}

// listPath returns id and its planned ancestors, ending below the primary.
func (s Shard) listPath(id string) []string {
	var path []string
	for ; id != "" && id != s.getRoot() && !slices.Contains(path, id); id = s.Layout.Parents[id] {
		path = append(path, id)
	}
	return path
}

// countChildren counts the nodes other than excluded that the layout puts under parentID.
func (s Shard) countChildren(parentID, excluded string) int {
	count := 0
	for id, parent := range s.Layout.Parents {
		if parent == parentID && id != excluded {
			count++
		}
	}
	return count
}

// selectNodes returns the nodes that match, sorted by ID.
func (s Shard) selectNodes(matches func(topology.NodeSpec) bool) []topology.NodeSpec {
	return slices.DeleteFunc(s.Layout.ListNodes(), func(node topology.NodeSpec) bool { return !matches(node) })
}

func listIDs(nodes []topology.NodeSpec) []string {
	ids := make([]string, len(nodes))
	for index, node := range nodes {
		ids[index] = node.ID
	}
	return ids
}
