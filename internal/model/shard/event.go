package shard

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// EventKind classifies an Event.
type EventKind string

// The kinds of events, in the order of a failover and then of the tree.
const (
	EventBooted         EventKind = "booted"
	EventNewIncarnation EventKind = "new_incarnation"
	EventInherited      EventKind = "incarnations_inherited"
	EventTornBatch      EventKind = "torn_batch_dropped"
	EventSlowPrimary    EventKind = "primary_slow"
	EventReturning      EventKind = "primary_returning"
	EventPrimaryLost    EventKind = "primary_lost"
	EventRevoked        EventKind = "primary_revoked"
	EventEstablished    EventKind = "epoch_established"
	EventFailover       EventKind = "failover"   // published by the new primary
	EventSwitchover     EventKind = "switchover" // published by the new primary
	EventAbandoned      EventKind = "attempt_abandoned"
	EventDeposed        EventKind = "deposed"
	EventAckSetChanged  EventKind = "ack_set_changed"
	EventFork           EventKind = "fork"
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
	// PreviousPrimary is the primary that a failover or a switchover replaced.
	PreviousPrimary string `json:"previous_primary,omitempty"`
}
