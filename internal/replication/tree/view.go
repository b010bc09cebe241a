package tree

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// UpstreamView is all that parent selection knows about the shard.
type UpstreamView struct {
	Self  shard.Peer
	Peers []shard.Peer // every node of the shard, sorted by ID
	// Primary is the newest primary known, if any. HasHistory is true once there has been one.
	Primary    string
	HasHistory bool
	// Planned is where the node should stream from. Its parent is empty if there is no such node now (T1).
	Planned Source
	IsVoter bool
	// IsVerified is true if the log has matched a primary's history since the process started.
	IsVerified bool
	// CanChain is true if every node supports ModeChained.
	CanChain bool
	// ForwardsSnapshots is true if every node passes on the snapshot that it is receiving.
	ForwardsSnapshots bool
	// HasRegionLag is true if the primary's replies depend on how far other regions lag (R1).
	HasRegionLag bool
	// TickClock is the clock at the last tick.
	TickClock Instant
	// LinkAllowance is what a timeout adds for the measured round trips to the voters (F9).
	LinkAllowance time.Duration
}

// LogView is what a child knows about its log when an AppendMessage arrives.
type LogView struct {
	Commit gtid.Sequence
	// OriginEpoch is that of the node's origin (S7).
	OriginEpoch gtid.Epoch
	// IsSealed is true if the next start would keep every synced frame (D6).
	IsSealed bool
	// Chosen is the history that a candidate copies (F5).
	Chosen   gtid.Set
	LastTick ClockReading
}

// DownstreamView is what a parent knows about itself when it reviews its children.
type DownstreamView struct {
	Peers         []shard.Peer
	PromisedEpoch gtid.Epoch
	Commit        gtid.Sequence
	// IsActive is true if the node takes part in replication, and IsVerified as in UpstreamView.
	IsActive, IsVerified                  bool
	IsErrant, NeedsSnapshot, IsTruncating bool
	// IsCandidate, IsFollowingLeader and Leadership concern the promised epoch.
	IsCandidate, IsFollowingLeader bool
	// Leadership is nil unless the node leads.
	Leadership *Leadership
}

// Leadership is the part of a DownstreamView that only a leader has.
type Leadership struct {
	IsEpochCommitted bool
	// IsBlocked is true if a frame or a round has waited for longer than the failure timeout.
	IsBlocked             bool
	Round, ConfirmedRound uint64
	Membership            durability.Membership
	// IsRecentFollower reports whether node id has acknowledged so recently that it cannot have left the ack set for silence.
	IsRecentFollower func(id string) bool
	// ListSlowParents returns the voters from which another would catch up slowly.
	ListSlowParents func() []string
}

func hasVoter(peers []shard.Peer, id string) bool {
	return slices.ContainsFunc(peers, func(peer shard.Peer) bool { return peer.ID == id && peer.Role == shard.RoleVoter })
}
