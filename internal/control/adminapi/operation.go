package adminapi

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// Kind names an operation.
type Kind string

// The operations, with the fields of Request that each one reads.
const (
	KindBootstrap      Kind = "bootstrap"       // none: creates the shards of the cluster file (S4)
	KindReparent       Kind = "reparent"        // Nodes, To
	KindSwitchover     Kind = "switchover"      // Shard, optional To
	KindDrain          Kind = "drain"           // Target
	KindUndrain        Kind = "undrain"         // Target
	KindRebalance      Kind = "rebalance"       // optional Shard
	KindAddNode        Kind = "add_node"        // Node
	KindRemoveNode     Kind = "remove_node"     // Nodes
	KindReplaceNode    Kind = "replace_node"    // Nodes (the old one), Node (the new one)
	KindAddHost        Kind = "add_host"        // Members
	KindRemoveHost     Kind = "remove_host"     // Host
	KindReplaceHost    Kind = "replace_host"    // Host (the old one), Members
	KindReaddress      Kind = "readdress"       // Members
	KindSetRole        Kind = "set_role"        // Nodes, Role
	KindSetRule        Kind = "set_rule"        // Shard, Rule
	KindMoveRegion     Kind = "move_region"     // Region, optional Shard
	KindSetRegionLag   Kind = "set_region_lag"  // MaxRegionLag, optional Shard
	KindPause          Kind = "pause"           // Shard
	KindResume         Kind = "resume"          // Shard
	KindVerify         Kind = "verify"          // optional Shard
	KindRecoverStore   Kind = "recover_store"   // optional Shard, Region, AcceptDataLoss, ConfirmStopped, Rule
	KindForceFailover  Kind = "force_failover"  // Shard, AcceptDataLoss, optional To, ConfirmStopped, Rule
	KindFailoverRegion Kind = "failover_region" // Region, AcceptDataLoss, ConfirmStopped, optional Rule
	KindReconcile      Kind = "reconcile"       // optional Repair, AcceptUnshared
	KindSplitShard     Kind = "split_shard"     // optional Shard, Slots
)

// The values of Request.To that name no node in a re-parent.
const (
	// ToPrimary follows whichever node is the primary.
	ToPrimary = "primary"
	// ToAuto returns the choice of parent to the planner.
	ToAuto = "auto"
)

// Request asks for an operation.
type Request struct {
	// ID makes the request idempotent: a repeated ID returns the first
	// operation. The client fills it in if it is empty.
	ID   string `json:"id"`
	Kind Kind   `json:"kind"`
	// DryRun returns the steps in StatePlanned and changes nothing.
	DryRun bool `json:"dry_run,omitempty"`
	// ExpectedPlan, unless empty, is the Plan of a dry run. The request is refused if it would now make other changes.
	ExpectedPlan string `json:"expected_plan,omitempty"`
	// Reason is recorded in the audit log.
	Reason string `json:"reason,omitempty"`
	// TimeoutMs limits how long the operation runs, or is 0 for the default.
	TimeoutMs int64 `json:"timeout_ms,omitempty"`

	Shard *int     `json:"shard,omitempty"`
	Nodes []string `json:"nodes,omitempty"`
	To    string   `json:"to,omitempty"`
	// Target is a host, a zone or a node.
	Target string             `json:"target,omitempty"`
	Node   *topology.NodeSpec `json:"node,omitempty"`
	Role   shard.Role         `json:"role,omitempty"`
	Rule   durability.Rule    `json:"rule,omitempty"`
	Region string             `json:"region,omitempty"`
	// Slots is an argument of hashslot.ParseRanges.
	Slots string `json:"slots,omitempty"`
	// MaxRegionLag is an argument of ParseRegionLag.
	MaxRegionLag string `json:"max_region_lag,omitempty"`
	// Host is a machine whose nodes leave, and Members are nodes that join or move.
	Host    string              `json:"host,omitempty"`
	Members []topology.NodeSpec `json:"members,omitempty"`
	// Repair makes a reconciliation complete the half payments that it finds.
	Repair bool `json:"repair,omitempty"`
	// AcceptUnshared, unless 0, is a child shard. The operator has corrected the transactions from before its fork that only one side has.
	AcceptUnshared int `json:"accept_unshared,omitempty"`
	// AcceptDataLoss is the operator's consent to lose acknowledged writes.
	AcceptDataLoss bool `json:"accept_data_loss,omitempty"`
	// AllowUnshared lets a recovery leave the sides of a split with different transactions from before its fork,
	// cancel a split that may have forked, or return to a history that other shards have left.
	AllowUnshared bool `json:"allow_unshared,omitempty"`
	// ConfirmStopped lists the nodes, hosts, zones and regions that the operator has stopped, and keeps stopped.
	ConfirmStopped []string `json:"confirm_stopped,omitempty"`
}

// State is the state of an operation or of one of its steps.
type State string

// The states. StateRefused appears only in the audit log.
const (
	StatePlanned   State = "planned"
	StateRunning   State = "running"
	StateSucceeded State = "succeeded"
	StateFailed    State = "failed"
	StateCanceled  State = "canceled"
	StateRefused   State = "refused"
)

// Operation is an accepted request and its progress.
type Operation struct {
	// Sequence orders operations as the store accepted them. Only controllers know it.
	Sequence int64 `json:"-"`

	// Revision grows with every change to the operation.
	Revision int64   `json:"revision"`
	Request  Request `json:"request"`
	Actor    string  `json:"actor"`
	State    State   `json:"state"`
	// Summary says what was asked, and Result how it ended.
	Summary string `json:"summary"`
	Result  string `json:"result,omitempty"`
	// Plan is a digest of a dry run's changes.
	Plan string `json:"plan,omitempty"`
	// Steps has one entry for each shard concerned.
	Steps      []Step    `json:"steps"`
	StartedAt  time.Time `json:"started_at"`
	FinishedAt time.Time `json:"finished_at,omitzero"`
}

// Step is the part of an operation that concerns one shard.
type Step struct {
	Shard int   `json:"shard"`
	State State `json:"state"`
	// Changes describes what the step does. It is empty if nothing is left to do.
	Changes []string `json:"changes,omitempty"`
	// Detail says what a running step waits for, or why it failed.
	Detail string `json:"detail,omitempty"`
	// Epoch and Primary are the shard's when the step was planned. A switchover is
	// complete once another primary of a later epoch is published, so it is never repeated.
	Epoch   gtid.Epoch `json:"epoch"`
	Primary string     `json:"primary,omitempty"`
	// StoreID is the shard's store identity when the step was planned. A recovery replaces it.
	StoreID string `json:"store_id,omitempty"`
	// UnconfirmedStoreID takes the place of StoreID in a recovery if nodes contradicted the record. It may only have been read too early.
	UnconfirmedStoreID string `json:"unconfirmed_store_id,omitempty"`
	// Successor is the planned primary, if the step changes it.
	Successor string `json:"successor,omitempty"`
	// Voters lists the voters that a move gives the shard in its new region, the relays last.
	Voters []string `json:"voters,omitempty"`
	// Forks are those from and to the shard, which a recovery must keep.
	Forks        []split.Fork `json:"forks,omitempty"`
	SharedFrames SharedFrames `json:"shared_frames,omitzero"`
	// WithdrawsChild is true if a recovery ends the split that was creating the shard.
	WithdrawsChild bool `json:"withdraws_child,omitempty"`
	// These are the reports of the kinds that have one.
	Split          *Split          `json:"split,omitempty"`
	Reconciliation *Reconciliation `json:"reconciliation,omitempty"`
	Verification   *Verification   `json:"verification,omitempty"`
	Recovery       *Recovery       `json:"recovery,omitempty"`
}

// OperationList holds operations, oldest first.
type OperationList struct {
	Operations []Operation `json:"operations"`
}

// Verification compares the state of a shard's nodes at one GTID.
type Verification struct {
	GTID gtid.GTID `json:"gtid"`
	// Hash and KeyCount are the primary's.
	Hash     string `json:"hash"`
	KeyCount uint64 `json:"key_count"`
	// Matching lists the nodes with that checksum, the primary included.
	Matching []string `json:"matching"`
	// Divergent maps each node with another checksum to a description of it.
	Divergent map[string]string `json:"divergent,omitempty"`
	// Unverified maps each node that gave no checksum to the reason.
	Unverified map[string]string `json:"unverified,omitempty"`
	// Damaged describes the first keys whose value is inconsistent on every replica. Only an operator gets it.
	Damaged []string `json:"damaged,omitempty"`
}

// Recovery reports a store recovery or a forced failover (S3).
type Recovery struct {
	// Source is the most advanced reachable node, and History its GTID set.
	Source  string   `json:"source"`
	History gtid.Set `json:"gtid_set"`
	// CurrentAt is the last time at which Source is known to have held every
	// committed write.
	CurrentAt time.Time `json:"current_at,omitzero"`
	// MissingVoters lists the voters that could not be fenced. If there are
	// any, writes after History may be lost.
	MissingVoters []string `json:"missing_voters,omitempty"`
	// RestartedVoters lists the voters that have not caught up since they started,
	// if old copies of their disks could hide an acknowledged write.
	RestartedVoters []string `json:"restarted_voters,omitempty"`
	// KnownLostCount is a lower bound on the acknowledged transactions lost.
	KnownLostCount uint64 `json:"known_lost_count,omitempty"`
	// LostEpoch is an epoch of an earlier forced failover, or of the fork that created the shard, that Source has missed, or 0.
	// Every write of its generation is lost.
	LostEpoch gtid.Epoch `json:"lost_epoch,omitempty"`
	Revocation
}

// Revocation says whether the nodes that a recovery cannot fence may still commit.
type Revocation struct {
	// UnfencedVoters lists the nodes that may be voters, and may run where the recovery does not reach them.
	UnfencedVoters []string `json:"unfenced_voters,omitempty"`
	// ReplacedProcesses lists those of them at whose address another process answers.
	ReplacedProcesses []string `json:"replaced_processes,omitempty"`
	// ConfirmedStopped lists those of them that Request.ConfirmStopped covers.
	ConfirmedStopped []string `json:"confirmed_stopped,omitempty"`
	// FencedQuorum, unless empty, lists survivors without which the others can neither commit nor elect.
	FencedQuorum []string `json:"fenced_quorum,omitempty"`
	// MayCommit is true if the unconfirmed voters may still commit. Only a preview has that value.
	MayCommit bool `json:"may_commit,omitempty"`
}

// ListUnconfirmed returns the UnfencedVoters that are not ConfirmedStopped.
func (r Revocation) ListUnconfirmed() []string {
	return slices.DeleteFunc(slices.Clone(r.UnfencedVoters), func(id string) bool { return slices.Contains(r.ConfirmedStopped, id) })
}

// SharedFrames says what a forced failover takes from the other side of a split.
type SharedFrames struct {
	// End, unless zero, is the last frame that the recovered shard lacks, and that the shard Shard has from before their fork.
	End   gtid.GTID `json:"end,omitzero"`
	Shard int       `json:"shard,omitempty"`
	// KeepsSource is true for a child that may still exchange such frames with its source.
	KeepsSource bool `json:"keeps_source,omitempty"`
	// Group lists, in ascending order, the shards whose records are stored in one transaction. It has the recovered shard.
	Group []int `json:"group,omitempty"`
	// Warnings has the refusals that Request.AllowUnshared or a dry run has overridden.
	Warnings []string `json:"warnings,omitempty"`
}
