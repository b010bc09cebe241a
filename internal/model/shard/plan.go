package shard

import (
	"time"

	"example.com/cascade/internal/model/durability"
)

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
	// IsPlannedSuccessor marks the voter that should replace the primary, if it is as healthy as the others.
	IsPlannedSuccessor bool `json:",omitempty"`
}

// RegionLagOff is the value of Plan.MaxRegionLag that bounds nothing, and MinRegionLag the lowest that does.
const (
	RegionLagOff time.Duration = -1
	MinRegionLag               = 10 * time.Millisecond
)

// Plan is what operators and the planner ask of a shard. Safety never depends
// on nodes having the same or the latest plan.
type Plan struct {
	// Peers holds every node of the shard, sorted by ID.
	Peers []Peer
	// Rule is the rule that the primary changes to (A1).
	Rule durability.Rule
	// PreferredPrimary, if not empty, is the first primary of a new or recovered shard.
	PreferredPrimary string
	// PrimaryRegion, if not empty, is where the primary belongs, and returns to.
	PrimaryRegion string `json:",omitempty"`
	// MaxRegionLag, unless 0, replaces each node's setting max_region_lag. RegionLagOff turns that off.
	MaxRegionLag time.Duration `json:",omitempty"`
	// FailoverPaused stops automatic failover. Switchovers still run.
	FailoverPaused bool
	// FormatVersion is the version that every node of the shard supports.
	FormatVersion FormatVersion
	// LayoutRevision is the store's revision of the layout.
	LayoutRevision int64
	// StoreID names that store. It is empty in a plan that an earlier release has saved.
	StoreID string
	// SplitPeers are the nodes on the other side of the shard's unfinished splits, SourcePrimary is the primary of
	// the shard that this one follows, and Children lists the shards that follow this one. A node takes them from its routes.
	Children      []int  `json:"-"`
	SplitPeers    []Peer `json:"-"`
	SourcePrimary string `json:"-"`
}
