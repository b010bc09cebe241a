// Package adminapi defines the controller's HTTP API: its JSON types and a
// client that works while any one controller answers.
//
//	GET  /v1/status[?shard=N]             Status
//	GET  /v1/events[?FILTER]              EventList, oldest first; see EventFilter
//	GET  /v1/load[?shard=N]               Load, after a measurement; see LoadPath
//	POST /v1/operations                   Request -> Operation, without waiting
//	GET  /v1/operations                   OperationList, the unfinished ones
//	GET  /v1/operations/ID[?after=R]      Operation, waiting briefly for a revision after R
//	POST /v1/operations/ID/cancel         Operation
//	POST /v1/format-hold                  FormatHold -> FormatHold
//	POST /v1/session                      Session, whose token then replaces the password
//	DELETE /v1/session                    ends the session of the request's token
//	GET  /v1/identity                     Identity
//	GET  /healthz, /readyz, /metrics
//
// GET needs the viewer role and POST the operator role. A failure has the body
// {"error": message}; status 409 is a refusal, and 503 is worth a retry.
package adminapi

import (
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
)

// StateUnreachable is the state of a node that does not answer the controller.
const StateUnreachable shard.State = "unreachable"

// Status describes the fleet, or one shard of it.
type Status struct {
	ClusterID string        `json:"cluster_id"`
	Shards    []ShardStatus `json:"shards"`
	// InitialShardCount is the cluster file's shard_count. Release 0.4.0, which has no splits, leaves it 0.
	InitialShardCount int `json:"initial_shard_count,omitempty"`
	// Controller is the controller that answered, and Leader the one that
	// repairs trees and runs operations.
	Controller string `json:"controller"`
	Leader     string `json:"leader"`
	// Controllers is as Controller last saw them.
	Controllers []ControllerStatus `json:"controllers,omitempty"`
	// StandbyControllers are those of the other controller groups, which have no say while this one is in charge.
	StandbyControllers []ControllerStatus `json:"standby_controllers,omitempty"`
	Store              StoreStatus        `json:"store"`
	// FormatHeld is true while an operator keeps the shards at their format versions.
	FormatHeld bool `json:"format_held,omitempty"`
	// Splits lists the unfinished ones. A child joins Shards once it has slots.
	Splits []SplitStatus `json:"splits,omitempty"`
	// Spares lists the spare nodes of the cluster file.
	Spares []SpareStatus `json:"spares,omitempty"`
	// Warnings holds problems that concern no single shard.
	Warnings []string `json:"warnings,omitempty"`
}

// ShardStatus describes one shard.
type ShardStatus struct {
	ID    int             `json:"id"`
	Slots hashslot.Ranges `json:"slots"`
	// Epoch is that of Primary. Both, and AckSet, are as the voters report them.
	Epoch   gtid.Epoch      `json:"epoch"`
	Primary string          `json:"primary"`
	AckSet  []string        `json:"ack_set"`
	Rule    durability.Rule `json:"rule"`
	// Writable is true if the primary answers, can meet the rule, and refuses payments neither for space nor for max_region_lag.
	Writable bool `json:"writable"`
	// Unknown is true if Writable is false, but voters that do not answer the controller may
	// still commit. Epoch, Primary and AckSet are then the last known ones.
	Unknown bool `json:"unknown,omitempty"`
	// Converged is true if the shard is writable, every node that is not drained
	// is current under its planned parent, and the ack set is complete.
	Converged bool `json:"converged"`
	// Healthy is true if the shard has converged and survives the failure of any voter.
	Healthy bool `json:"healthy"`
	// Tolerance is zero unless the shard is writable.
	Tolerance Tolerance `json:"tolerance"`
	// PrimaryRegion is where the primary belongs, if any region is preferred.
	PrimaryRegion string `json:"primary_region,omitempty"`
	// RegionLoss is nil unless a working primary answers.
	RegionLoss *RegionLoss `json:"region_loss,omitempty"`
	// Paused is true while an operator has paused the shard's automation.
	Paused bool `json:"paused,omitempty"`
	// Warnings says why the shard is not healthy, and names missing nodes.
	Warnings []string `json:"warnings,omitempty"`
	// FormatVersion is the active version, and FormatDetail says why it is not the latest.
	FormatVersion shard.FormatVersion `json:"format_version"`
	FormatDetail  string              `json:"format_detail,omitempty"`
	// Backup is nil if no node knows of a backup.
	Backup *BackupStatus `json:"backup,omitempty"`
	// Replacements is empty in a cluster without spare nodes.
	Replacements []ReplacementStatus `json:"replacements,omitempty"`
	// RemovedOldVoters lists the removed voters that may hold the only copy of what a forced failover lost.
	RemovedOldVoters []string `json:"removed_old_voters,omitempty"`
	// Nodes is sorted by ID.
	Nodes []NodeStatus `json:"nodes"`
}

// HasPrimary reports whether a working primary answers, even if it refuses payments.
func (s ShardStatus) HasPrimary() bool { return s.Writable || s.RegionLoss != nil }

// FindNode returns the node with the given ID.
func (s ShardStatus) FindNode(id string) (NodeStatus, bool) {
	for _, node := range s.Nodes {
		if node.ID == id {
			return node, true
		}
	}
	return NodeStatus{}, false
}

// NodeStatus describes one node. For an unreachable node, Parent is the
// planned parent, and the other reported fields are from its last answer.
type NodeStatus struct {
	ID     string      `json:"id"`
	Role   shard.Role  `json:"role"`
	State  shard.State `json:"state"`
	Host   string      `json:"host"`
	Zone   string      `json:"zone"`
	Region string      `json:"region"`
	// Parent is the node that this one streams from now.
	Parent string `json:"parent"`
	// Address is the RESP address.
	Address string   `json:"address"`
	GTIDSet gtid.Set `json:"gtid_set"`
	// AppliedGTID has the form "epoch:sequence".
	AppliedGTID string `json:"applied_gtid"`
	// LagMs is, for an unreachable node, the time since the controller last heard from it.
	LagMs float64 `json:"lag_ms"`
	// PID and DataDirectory locate the node on its host.
	PID           int    `json:"pid"`
	DataDirectory string `json:"data_directory"`

	Health NodeHealth `json:"health"`
	// ClockOffsetMs is how far the node's wall clock is certainly ahead of the controller's, and
	// SteadyClockOffsetMs how far its steady clock is ahead of its wall clock.
	ClockOffsetMs       int64 `json:"clock_offset_ms"`
	SteadyClockOffsetMs int64 `json:"steady_clock_offset_ms,omitempty"`
	// Disk is zero for an unreachable node.
	Disk nodeapi.DiskStatus `json:"disk,omitzero"`
	// ElectionTimeoutMs is the silence after which a voter now suspects a busy primary.
	ElectionTimeoutMs int64  `json:"election_timeout_ms,omitempty"`
	AdminAddress      string `json:"admin_address"`
	// PlannedParent is where the tree puts the node.
	PlannedParent string `json:"planned_parent"`
	// Pinned is true if an operator chose the node's parent.
	Pinned     bool `json:"pinned,omitempty"`
	Drained    bool `json:"drained,omitempty"`
	Promotable bool `json:"promotable,omitempty"`
	// DrainPending says why a drained node must not be switched off yet.
	DrainPending string `json:"drain_pending,omitempty"`
	// Detail says why the node cannot proceed or cannot be reached.
	Detail   string           `json:"detail,omitempty"`
	Counters nodeapi.Counters `json:"counters"`
	// Build and StartedAt are zero until the node has answered.
	shard.Build
	StartedAt time.Time `json:"started_at,omitzero"`
}

// Event is an entry of the audit log.
type Event struct {
	// Time is when the event ended.
	Time time.Time `json:"time"`
	// Kind is an operation's Kind, a protocol.EventKind, or one of the
	// controller's own kinds below.
	Kind string `json:"kind"`
	// Shards lists the shards concerned.
	Shards []int `json:"shards"`
	// Actor is the user, node or controller that caused the event.
	Actor string `json:"actor"`
	// Detail says what happened, and Reason why.
	Detail     string     `json:"detail"`
	Reason     string     `json:"reason,omitempty"`
	Epoch      gtid.Epoch `json:"epoch,omitempty"`
	DurationMs float64    `json:"duration_ms,omitempty"`
	// OperationID and Outcome are set for an operator's request.
	OperationID string `json:"operation_id,omitempty"`
	Outcome     State  `json:"outcome,omitempty"`
}

// The kinds of events that the controller causes or observes itself.
const (
	EventFirstPrimary    = "first_primary"
	EventTreeRepaired    = "tree_repaired"
	EventPrimaryMoved    = "primary_rebalanced"
	EventNodeUnreachable = "node_unreachable"
	EventNodeReachable   = "node_reachable"
	EventNodeFenced      = "node_fenced"
	EventElectionSummary = "election_summary"
	// EventUnrecordedPrimary marks a change of primary whose own event was lost.
	EventUnrecordedPrimary = "unrecorded_primary"
)

// EventList is a part of the audit log, oldest first.
type EventList struct {
	Events []Event `json:"events"`
}

// EventFilter selects the newest matching events.
type EventFilter struct {
	// Shard, unless nil, and Kinds, unless empty, restrict the events.
	Shard *int
	Kinds []string
	// Since, unless zero, is the time of the oldest event.
	Since time.Time
	// Limit is the maximum number of events, or 0 for the server's default.
	Limit int
}

// Session holds a bearer token that one controller accepts in place of an account's password.
type Session struct {
	Token string `json:"token"`
}

// Identity is the authenticated caller.
type Identity struct {
	Name string `json:"name"`
	// Operator is true if the caller may change the cluster.
	Operator bool `json:"operator"`
}
