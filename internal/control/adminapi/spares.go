package adminapi

import "time"

// The events of automatic replacements.
const (
	EventReplacementStarted  = "replacement_started"
	EventReplacementCanceled = "replacement_canceled"
	EventNodeReplaced        = "node_replaced"
)

// The states of a replacement that has not started. The others are the values of topology.ReplacementPhase.
const (
	ReplacementScheduled = "scheduled"
	ReplacementBlocked   = "blocked"
)

// ReplacementStatus describes the automatic replacement of an unreachable node.
type ReplacementStatus struct {
	Node string `json:"node"`
	// Spare is empty until the replacement starts.
	Spare string `json:"spare,omitempty"`
	State string `json:"state"`
	// Detail says what the replacement waits for.
	Detail string `json:"detail"`
}

// SpareState says whether a spare node can be used.
type SpareState string

// SpareStates lists the states of a spare node.
var SpareStates = []SpareState{SpareFree, SpareMember, SpareUnreachable, SpareUnusable}

// A node is SpareUnusable if it answers, but is neither free nor a member.
const (
	SpareFree        SpareState = "free"
	SpareMember      SpareState = "member"
	SpareUnreachable SpareState = "unreachable"
	SpareUnusable    SpareState = "unusable"
)

// SpareStatus describes a spare node of the cluster file.
type SpareStatus struct {
	ID     string     `json:"id"`
	Host   string     `json:"host"`
	Zone   string     `json:"zone"`
	Region string     `json:"region"`
	State  SpareState `json:"state"`
	// Shard is set in the state SpareMember.
	Shard *int `json:"shard,omitempty"`
	// IsRunning is true if the process answers, in any state. StartedAt is zero for one of a release before 0.6.0.
	IsRunning bool      `json:"running,omitempty"`
	StartedAt time.Time `json:"started_at,omitzero"`
	// Detail explains the state SpareUnusable.
	Detail string `json:"detail,omitempty"`
}
