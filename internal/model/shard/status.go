package shard

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// State summarizes what a node is doing.
type State string

// The states of a node.
const (
	StateStarting     State = "starting"     // waiting for the store (D1), or refusing it (S3)
	StateConnecting   State = "connecting"   // without a stream
	StateCatchingUp   State = "catching_up"  // streaming, but behind its parent
	StateStreaming    State = "streaming"    // streaming and current
	StateEstablishing State = "establishing" // elected, and copying the winning log (F5)
	StateLeading      State = "leading"      // the primary
	StateBlocked      State = "blocked"      // the primary, unable to meet the rule
	StateErrant       State = "errant"       // holds frames outside the history (T4)
	StateRebuilding   State = "rebuilding"   // fetching a snapshot (T6)
)

// Status describes a node to operators and to the controller.
type Status struct {
	Role  Role  `json:"role"`
	State State `json:"state"`
	// Detail says why the node cannot proceed, and names any missing nodes.
	Detail  string       `json:"detail,omitempty"`
	Durable DurableState `json:"durable"`
	// Parent is the node that this one streams from now.
	Parent string `json:"parent"`
	// ParentError says why the planned parent is not the current one.
	ParentError  string        `json:"parent_error,omitempty"`
	Children     []string      `json:"children"`
	Primary      string        `json:"primary"`
	PrimaryEpoch gtid.Epoch    `json:"primary_epoch"`
	History      gtid.Set      `json:"gtid_set"`
	Commit       gtid.Sequence `json:"commit"`
	// HeardChildren lists the nodes that have just sent something on a stream from this one.
	HeardChildren []string `json:"heard_children,omitempty"`
	// Membership is the one in force in a voter's log (A3). It is zero before the shard has an Origin.
	Membership durability.Membership `json:"membership,omitzero"`
	// Ownership is that at the end of the log. Its last fork may be uncommitted, if that follows Commit.
	Ownership *split.Ownership `json:"ownership,omitempty"`
	// SplitPhase is empty unless a split creates or has created the shard.
	SplitPhase split.Phase `json:"split_phase,omitempty"`
	// Inherited lists the earlier incarnations that the node answers for (D10).
	Inherited []string `json:"inherited,omitempty"`
	// ElectionTimeout is the silence after which a voter now replaces the primary (F7).
	ElectionTimeout time.Duration `json:"election_timeout_ns,omitempty"`
	// StolenPercent is how long a voter's host has lately withheld its processors, in percent of the time that they ran (F8).
	StolenPercent int `json:"stolen_percent,omitempty"`
	// MaxRegionLag is the setting that the node enforces as the primary, or 0. RegionWait says why that withholds its replies (R1).
	MaxRegionLag time.Duration `json:"max_region_lag_ns,omitempty"`
	RegionWait   string        `json:"region_wait,omitempty"`
	// ReplicaStartedAt is when the node last opened its data, on the clock of CurrentAt.
	ReplicaStartedAt time.Time `json:"replica_started_at,omitzero"`
	// LogBase is the sequence after which the node can serve frames.
	LogBase gtid.Sequence `json:"log_base"`
	// CurrentAt is that of Progress.
	CurrentAt time.Time `json:"current_at"`
	// FenceEvidence is nil unless it applies to this status.
	FenceEvidence *FenceEvidence `json:"fence_evidence,omitempty"`
	// PrimaryClockOffset is about how far the primary's wall clock is ahead of this node's.
	PrimaryClockOffset time.Duration `json:"-"`
}

// HasAbandonedLog reports whether the node is errant because a forced failover has left its log behind.
// That log is the history of an earlier generation, and the present one up to the fork (S3).
func (s Status) HasAbandonedLog() bool {
	return s.Durable.Errant && s.History.Last().Epoch.Generation() < s.Durable.ErrantEpoch.Generation()
}

// HasCaughtUp reports whether the log has held the whole committed history since the node started.
func (s Status) HasCaughtUp() bool { return s.CurrentAt.After(s.ReplicaStartedAt) }
