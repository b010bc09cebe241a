// Package tree keeps a node's streams: the Upstream from its parent, and the Downstreams to its children.
// Comments cite the rules of docs/protocol.md.
//
// It has no I/O, clock or goroutine, and cannot change the node's log, promise or commit sequence. It reads
// them from a view, opens and closes streams through a Transport, and returns what else the caller must do.
package tree

import (
	"math/rand/v2"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
)

// These decide only when something is tried, never whether it is safe.
const (
	// HeartbeatInterval is the longest that a downstream may stay silent.
	HeartbeatInterval = 200 * time.Millisecond
	// ParentTimeout is the silence after which a node seeks another parent.
	ParentTimeout = time.Second
	// slowLinkTimeout is how long a candidate stream may wait for a reply when that delays no better parent.
	slowLinkTimeout = 3 * time.Second
	// HedgeDelay is how long a node of the same region may leave a request unanswered before one more is asked.
	HedgeDelay = 50 * time.Millisecond
	// stallTimeout is ParentTimeout for a parent that sends only heartbeats. It
	// outlasts a failover, so that one reconnects nothing (T2).
	stallTimeout = 3 * time.Second
	// regionSnapshotWait is how long a reader gives a node above it in its region to start fetching a snapshot, or to
	// restart with it. maxRegionSnapshotWait bounds the whole wait, since that node may never finish.
	regionSnapshotWait    = 10 * time.Second
	maxRegionSnapshotWait = 6 * time.Hour
	// reconnectInterval paces attempts to reach the planned parent without a
	// working stream, and returnInterval with one.
	reconnectInterval = 100 * time.Millisecond
	returnInterval    = 500 * time.Millisecond
)

// Log is the read-only part of the replication log.
type Log interface {
	Last() gtid.Position
	History() gtid.Set
	Base() gtid.Sequence
	// FindPosition may read the disk. It is called only to find a seal or a fork point, while the node follows no leader.
	FindPosition(gtid.Sequence) (gtid.Position, error)
}

// Transport carries streams. No method may block or call back. The handlers named here are those of protocol.Replica.
type Transport interface {
	// OpenStream connects to parent, whose HandleSubscription receives the
	// subscription. The stream delivers, in order, to HandleAppend and
	// HandleRefusal, and at last to HandleStreamClosed.
	OpenStream(id StreamID, parent string, subscription Subscription)
	SendAck(StreamID, Ack)
	CloseStream(StreamID)

	// StartDownstream starts shipping the log to a child, as a Shipper decides. If the log does not contain
	// after, it calls HandleDownstreamFailure instead. An urgent one bypasses the catch-up budget (T5).
	// It may ship at once: the last published ParentState is that which admitted the child (T8).
	StartDownstream(id DownstreamID, mode Mode, after gtid.Position, isUrgent bool)
	SendRefusal(DownstreamID, Refusal)
	// CloseDownstream closes the child's stream, after any refusal sent before.
	CloseDownstream(DownstreamID)
}

// Options configures a node's Upstream and Downstreams.
type Options struct {
	ID        string
	Log       Log
	Transport Transport
	Random    *rand.Rand
	ReadClock func() Instant
	// GetIdentity returns Subscription.Child and Subscription.Predecessors.
	GetIdentity func() (self durability.Member, predecessors []string)
	// GetOriginEpoch returns Subscription.OriginEpoch.
	GetOriginEpoch func() gtid.Epoch
	// MayFeed reports whether the child of subscription may take frames of this node's history.
	MayFeed func(subscription Subscription) bool
	// IsRebuildBlocked, unless nil, reports whether the node has no room for the snapshot that it needs.
	IsRebuildBlocked func() bool
	// MaxTailBacklog is the number of transactions by which a returning
	// voter may be behind and still catch up from the primary.
	MaxTailBacklog gtid.Sequence
}
