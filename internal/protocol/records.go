package protocol

import (
	"errors"
	"time"

	"example.com/cascade/internal/durability"
	"example.com/cascade/internal/gtid"
)

// ErrNotPrimary reports that a request was refused, and certainly had no
// effect, because the node is not accepting writes in the request's epoch.
var ErrNotPrimary = errors.New("not the primary")

// ShardRecord is the store's record of who leads a shard. It changes only by
// compare-and-swap on Revision (S1).
type ShardRecord struct {
	// Revision is the store's revision of the last change to this record.
	Revision int64 `json:"-" cbor:"revision"`
	// StoreID identifies the store. A rebuilt store has a new identity (S3).
	StoreID string `json:"store_id"`
	// Epoch is the highest allocated epoch, and AttemptID its owner (F1).
	Epoch     gtid.Epoch `json:"epoch"`
	AttemptID string     `json:"attempt_id,omitempty"`
	// PrimaryEpoch is the epoch of the published Configuration (F5).
	PrimaryEpoch gtid.Epoch `json:"primary_epoch"`
	durability.Configuration
	// RecoverySource is set, in place of a primary and an ack set, by store
	// recovery and forced failover. The next primary needs this member's log.
	RecoverySource *durability.Member `json:"recovery_source,omitempty"`
}

// listRevokers returns the members whose replies a failover counts (F2). A
// RecoverySource stands in for the ack set, whatever its planned role.
func (r ShardRecord) listRevokers() []durability.Member {
	if r.RecoverySource != nil {
		return []durability.Member{*r.RecoverySource}
	}
	return r.AckSet
}

// BootRecord is the store's record of a node's latest start (D1).
type BootRecord struct {
	// Revision is the store's revision of this record, or 0 if it is absent.
	Revision    int64  `json:"-"`
	Incarnation string `json:"incarnation"`
	BootCounter uint64 `json:"boot_counter"`
}

// Watermark is a committed GTID that an incarnation has acknowledged (D2). The
// sequence alone would not do: an old disk may hold a longer, discarded suffix.
type Watermark struct {
	Incarnation string        `json:"incarnation"`
	Epoch       gtid.Epoch    `json:"epoch"`
	Sequence    gtid.Sequence `json:"sequence"`
}

// Watermarks maps the ID of each ack set member to its watermark.
type Watermarks map[string]Watermark

// BootView is what a starting node reads from the store in one linearizable read.
type BootView struct {
	Record ShardRecord
	// Boot and Watermark are the node's own, and zero if absent.
	Boot      BootRecord
	Watermark Watermark
}

// DurableState is what a node keeps on disk beside its log.
type DurableState struct {
	// Incarnation is empty if the node must take a new one (D2).
	Incarnation   string     `json:"incarnation"`
	BootCounter   uint64     `json:"boot_counter"`
	PromisedEpoch gtid.Epoch `json:"promised_epoch"`
	// StoreID and StoreRevision name the newest shard record seen (S3).
	StoreID       string `json:"store_id"`
	StoreRevision int64  `json:"store_revision"`
	// Errant is set once a primary has declared this node errant (T4).
	Errant bool `json:"errant"`
	// SnapshotFrom is, until the next start, the first sequence that the log
	// lacked when the node found that no other node retains it, or 0 (T6).
	SnapshotFrom gtid.Sequence `json:"snapshot_from,omitempty"`
}

// Role is a node's function in its shard.
type Role string

// The roles. RolePrimary is reported in a status, but never planned: the
// primary is one of the voters.
const (
	RolePrimary Role = "primary"
	RoleVoter   Role = "voter"
	RoleRelay   Role = "relay"
	RoleReader  Role = "reader"
)

// Peer is the plan for one node.
type Peer struct {
	ID     string
	Role   Role
	Zone   string
	Region string
	// Parent is the node to stream from. Empty means the current primary.
	Parent     string
	Promotable bool
	Drained    bool
}

// Plan is what operators and the planner ask of a shard. Safety never depends
// on nodes having the same or the latest plan.
type Plan struct {
	// Peers holds every node of the shard, sorted by ID.
	Peers []Peer
	// Rule is the rule that the primary changes to (A1).
	Rule durability.Rule
	// PreferredPrimary, if not empty, wins among equally advanced candidates.
	PreferredPrimary string
	// FailoverPaused stops automatic failover. Switchovers still run.
	FailoverPaused bool
}

// Progress is what the serving path needs to know after each step.
type Progress struct {
	// LeaderEpoch is the epoch in which this node is the published primary, or 0.
	LeaderEpoch gtid.Epoch
	// Accepting is true if the node is the primary and no switchover holds requests.
	Accepting bool
	// IsVoter is true if others may be waiting for this node's log to be synced.
	IsVoter bool
	// Primary is the newest published primary known, and PrimaryEpoch its epoch.
	Primary      string
	PrimaryEpoch gtid.Epoch
	// PrimaryLost is true while Primary is unreachable from this voter or is
	// being replaced: requests are better held than redirected to it.
	PrimaryLost bool
	// Last, Synced and Commit are the ends of the log, of its durable prefix
	// and of its prefix known to be committed. A frame proposed in an epoch is
	// committed only if Commit passes it while LeaderEpoch is that epoch.
	Last, Synced, Commit gtid.Sequence
	// ConfirmedRound is the highest round confirmed in LeaderEpoch (C5).
	ConfirmedRound uint64
	// Readable is true once the node has caught up after its start (D4),
	// unless it is errant (T4). Reads must also wait until storage has applied
	// ReadableFrom, the commit sequence at that moment.
	Readable     bool
	ReadableFrom gtid.Sequence
	// CanDonate is true if the node's data is fit for a snapshot (T6): it is
	// Readable, or a failover has chosen its log and may need to rebuild voters.
	CanDonate bool
	// CurrentAt is the latest time, on the primary's clock, at which the log
	// up to Commit is known to have held the whole committed history.
	CurrentAt time.Time
}

// State summarizes what a node is doing.
type State string

// The states of a node.
const (
	StateStarting     State = "starting"     // waiting for the store (D1), or refusing it (S3)
	StateConnecting   State = "connecting"   // without a stream
	StateCatchingUp   State = "catching_up"  // streaming, but behind its parent
	StateStreaming    State = "streaming"    // streaming and current
	StateEstablishing State = "establishing" // nominated, not yet published (F3, F4)
	StateLeading      State = "leading"      // the published primary
	StateBlocked      State = "blocked"      // the published primary, unable to meet the rule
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
	// LogBase is the sequence after which the node can serve frames.
	LogBase   gtid.Sequence `json:"log_base"`
	CurrentAt time.Time     `json:"current_at"`
}

// EventKind classifies an Event.
type EventKind string

// The kinds of events, in the order of a failover and then of the tree.
const (
	EventBooted         EventKind = "booted"
	EventNewIncarnation EventKind = "new_incarnation"
	EventPrimaryLost    EventKind = "primary_lost"
	EventAllocated      EventKind = "epoch_allocated"
	EventRevoked        EventKind = "primary_revoked"
	EventNominated      EventKind = "nominated"
	EventEstablished    EventKind = "epoch_established"
	EventFailover       EventKind = "failover"   // published by the new primary
	EventSwitchover     EventKind = "switchover" // published by the new primary
	EventAbandoned      EventKind = "attempt_abandoned"
	EventDeposed        EventKind = "deposed"
	EventAckSetChanged  EventKind = "ack_set_changed"
	EventDiscarded      EventKind = "tail_discarded"
	EventReparented     EventKind = "parent_changed"
	EventDivergence     EventKind = "divergence_detected"
	EventErrant         EventKind = "errant"
	EventRebuild        EventKind = "rebuild_started"
)

// Event is a decision worth a log line and an audit record.
type Event struct {
	Time   time.Time  `json:"time"`
	Kind   EventKind  `json:"kind"`
	Epoch  gtid.Epoch `json:"epoch"`
	Detail string     `json:"detail"`
	// Duration is, for a failover or a switchover, the time since the new
	// primary last heard from the old one.
	Duration time.Duration `json:"duration_ns,omitempty"`
}
