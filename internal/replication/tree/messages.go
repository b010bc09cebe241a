package tree

import (
	"cmp"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// StreamID names a stream at its child.
type StreamID uint64

// DownstreamID names a stream at its parent.
type DownstreamID uint64

// Mode says which frames a stream carries.
type Mode uint8

const (
	// ModeCommitted carries committed frames only, from any node (C4).
	ModeCommitted Mode = iota
	// ModeTail carries the whole log of an epoch's leader to a voter, which
	// acknowledges it (C1, C2).
	ModeTail
	// ModeCopy carries uncommitted frames to a voter that does not acknowledge them, such as a candidate (F3).
	ModeCopy
	// ModeChained carries a leader's log from a voter that follows it to a moved voter (T1).
	ModeChained
	// ModeHeartbeat is what a ModeTail downstream sends while Ack.Chained is set: each new ParentState.Last, in place of frames.
	ModeHeartbeat
)

// Subscription opens a stream.
type Subscription struct {
	Child durability.Member
	Mode  Mode
	// Epoch is the child's promised epoch. It is 0 in ModeCommitted.
	Epoch gtid.Epoch
	// Log is the child's log. The stream continues after it.
	Log gtid.Checkpoint
	// IsStandby marks a second stream, on which the child does not depend.
	IsStandby bool
	// Clock is the child's clock when it subscribed (T7).
	Clock Instant `cbor:",omitempty"`
	// Predecessors lists the incarnations that the child may inherit, oldest first (D10).
	Predecessors []string `cbor:",omitempty"`
	// OriginEpoch is that of the child's origin (G1). Releases up to 0.5.0 omit and ignore it.
	OriginEpoch gtid.Epoch `cbor:",omitempty"`
}

// Stamp is a moment at which a primary was confirmed. It travels down the
// tree, and shows each replica that its ancestors are in touch with a primary.
type Stamp struct {
	_     struct{} `cbor:",toarray"`
	Epoch gtid.Epoch
	// Index orders the stamps of one epoch. UnixNano cannot, because the primary's clock may be set back.
	Index    uint64
	UnixNano int64
}

func (s Stamp) isAfter(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Epoch, other.Epoch), cmp.Compare(s.Index, other.Index)) > 0
}

// ParentState is what a parent tells its children in every append message.
type ParentState struct {
	// LeaderEpoch is the epoch that the parent leads or is establishing, or 0.
	LeaderEpoch gtid.Epoch `cbor:"1,keyasint,omitempty"`
	// Round is the leader's latest confirmation round (C5).
	Round            uint64 `cbor:"2,keyasint,omitempty"`
	RequestsFailover bool   `cbor:"3,keyasint,omitempty"`
	// Last is sent only in ModeHeartbeat.
	Last   gtid.Sequence `cbor:"21,keyasint,omitempty"`
	Commit gtid.Sequence `cbor:"4,keyasint"`
	// Stamp is when the log up to Commit held the whole committed history.
	Stamp Stamp `cbor:"5,keyasint"`
	// Ancestors lists the parent's own ancestors, to detect a cycle.
	Ancestors []string `cbor:"6,keyasint,omitempty"`
	// CurrentAt is when the log up to Commit held the whole committed history
	// (T7). A Shipper translates it from the parent's clock to its child's.
	CurrentAt Instant `cbor:"7,keyasint,omitempty"`
	// SentAt is shortly before the append message left. It is translated too.
	SentAt Instant `cbor:"20,keyasint,omitempty"`
	// HasClock is always true. Without it, a build of format version 2 ignores CurrentAt.
	HasClock     bool          `cbor:"8,keyasint,omitempty"`
	ClockSamples []ClockSample `cbor:"-"`
	// Timeout is the silence after which voters replace the leader (F7). A build of format version 2 states none.
	Timeout time.Duration `cbor:"15,keyasint,omitempty"`
	// Marks are the parent's (D9). A Shipper sends them only when the pointer changes.
	Marks *shard.Marks `cbor:"18,keyasint,omitempty"`
}

// AppendMessage carries zero or more consecutive frames to a child. The first one
// of a stream shows that the parent's log contains the child's.
type AppendMessage struct {
	ParentState
	Frames []frame.Frame `cbor:"-"`
}

// Ack is a voter's progress on a ModeTail stream. On other streams only Clock is set.
type Ack struct {
	// Synced is the end of the leader's log that the voter holds durably.
	Synced gtid.Sequence `cbor:"1,keyasint,omitempty"`
	// Round was the latest seen while the stream's epoch was still the promised one.
	Round   uint64                    `cbor:"2,keyasint,omitempty"`
	Penalty election.CandidatePenalty `cbor:"3,keyasint,omitempty"`
	// Clock is a recent reading of the child's clock (T7).
	Clock Instant `cbor:"4,keyasint,omitempty"`
	// InheritedCount is how many of the newest Subscription.Predecessors the voter answers for (D10).
	InheritedCount int `cbor:"8,keyasint,omitempty"`
	// Chained is set while the voter needs no frames, because its parent delivers them (T1). It is the last one received.
	Chained   gtid.Position      `cbor:"12,keyasint,omitzero"`
	Condition election.Condition `cbor:"15,keyasint,omitempty"`
}

// RefusalReason says why a parent does not ship frames.
type RefusalReason string

// The reasons. Every one but RefusalBehind ends the stream.
const (
	// RefusalBehind is repeated until the parent has passed the child (T3).
	RefusalBehind      RefusalReason = "parent is behind"
	RefusalUnavailable RefusalReason = "parent is unavailable"
	RefusalRebuilding  RefusalReason = "parent is fetching a snapshot"
	RefusalPurged      RefusalReason = "parent has purged the next frame"
	RefusalFarBehind   RefusalReason = "catch up from another voter first"
	RefusalConflict    RefusalReason = "histories conflict"
	RefusalDuplicate   RefusalReason = "another process runs with this node's id; stop one of them"
)

// Refusal answers a subscription in place of append messages.
type Refusal struct {
	Reason RefusalReason
	// Epoch and History are set with RefusalConflict by a leader.
	Epoch   gtid.Epoch
	History gtid.Set
	// IsConfirmed is true if that leader is the published primary and
	// confirmed its epoch after it found the conflict (T4).
	IsConfirmed bool
	// SlowParents is set with RefusalFarBehind, and lists the voters to try last.
	SlowParents []string `cbor:",omitempty"`
}
