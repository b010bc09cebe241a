package shard

import (
	"errors"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// ErrNotPrimary reports that a request was refused, and certainly had no
// effect, because the node is not accepting writes in the request's epoch.
var ErrNotPrimary = errors.New("not the primary")

// Progress is what the serving path needs to know after each step.
type Progress struct {
	// FormatVersion is the active version, once it is durable on this node.
	FormatVersion FormatVersion
	// LeaderEpoch is the epoch in which this node may execute requests, or 0.
	LeaderEpoch gtid.Epoch
	// Accepting is true if the node is the primary and no switchover holds requests.
	Accepting bool
	// NeedsControlFrame is true while the primary has a frame of the protocol's own
	// to append. The executor, which assigns the sequences, then gives it the next.
	NeedsControlFrame bool
	// NeedsFork is the same for the frame of a fork, which the executor may refuse.
	NeedsFork bool
	// IsVoter is true if others may be waiting for this node's log to be synced.
	IsVoter bool
	// IsSyncAwaited is true if a primary's replies may be waiting for that, although the node is no voter (R1).
	IsSyncAwaited bool
	// WithholdsReplies is true while no reply that depends on a commit or a confirmation may be sent (R1, R2).
	WithholdsReplies bool
	// Primary is the newest primary known, and PrimaryEpoch its epoch.
	Primary      string
	PrimaryEpoch gtid.Epoch
	// PrimaryLost is true while Primary is unreachable from this voter or is
	// being replaced: requests are better held than redirected to it.
	PrimaryLost bool
	// IsCandidate is true while this node runs to replace the primary of PrimaryEpoch.
	IsCandidate bool
	// Last, Synced and Commit are the ends of the log, of its durable prefix
	// and of its prefix known to be committed. A frame proposed in an epoch is
	// committed only if Commit passes it while LeaderEpoch is that epoch.
	Last, Synced, Commit gtid.Sequence
	// LastEpoch is the epoch of the frame that ends at Last.
	LastEpoch gtid.Epoch
	// Ownership is that of the log up to Last, and CommittedOwnership that up to Commit (H3).
	// Each pointer changes only with its contents. A child shard's are nil until its log has the fork.
	Ownership, CommittedOwnership *split.Ownership
	// AwaitsFork is the result of Origin.AwaitsFork for the log.
	AwaitsFork bool
	// KeepsLogForChild is true from a fork until its split is done. No snapshot of the source can replace the frames before the fork.
	KeepsLogForChild bool
	// ConfirmedRound is the highest round confirmed in LeaderEpoch (C5).
	ConfirmedRound uint64
	// Verified is true once the log has matched a primary's history since the node started (D4).
	Verified bool
	// Readable is true once the node has caught up after its start (D4),
	// unless it is errant (T4). Reads must also wait until storage has applied
	// ReadableFrom, the commit sequence at that moment or when the node was last deposed.
	Readable     bool
	ReadableFrom gtid.Sequence
	// CanDonate is true if the node's data is fit for a snapshot (T6): it is
	// Readable, or a failover has chosen its log and may need to rebuild voters.
	CanDonate bool
	// CurrentAt is the latest time, on this node's clock, at which the log up to
	// Commit is known to have held the whole committed history. It has a
	// monotonic reading, so its age does not depend on any wall clock (T7).
	CurrentAt time.Time
}
