// Package split describes how a shard gives slots to a new shard, which continues its log from
// one frame, the fork. Comments cite the rules H1 to H9 of docs/protocol.md.
package split

import (
	"errors"
	"fmt"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

const (
	// MaxRangeCount bounds the ranges of one split, which every configuration frame repeats.
	MaxRangeCount = 64
	// MaxForkCount bounds the forks of one log, for the same reason.
	MaxForkCount = 256
	maxIDSize    = 64
)

// Split is a controller's request that shard Source give Slots to the new shard Child.
type Split struct {
	// ID is unique in the cluster. The child's origin names it.
	ID     string `json:"id"`
	Source int    `json:"source"`
	// Child exceeds Source, so the owner of a slot is the highest shard that has ever claimed it.
	Child int `json:"child"`
	// Slots is in ascending order.
	Slots hashslot.Ranges `json:"slots"`
	// SourceRevision is the source's Ownership.Revision from before the request. A later revision ends the request (H4).
	SourceRevision uint64 `json:"source_revision"`
	// ChildEpoch is that of the child's origin: the result of DrawForkEpoch for an epoch of the source.
	ChildEpoch gtid.Epoch `json:"child_epoch"`
	// FirstPrimary is the child's preferred primary, to which requests go until they know a better node.
	FirstPrimary string `json:"first_primary,omitempty"`
}

// Validate returns an error unless some shard could execute s.
func (s Split) Validate() error {
	switch {
	case s.ID == "" || len(s.ID) > maxIDSize:
		return fmt.Errorf("split id=%.64q: expected 1 to %d bytes", s.ID, maxIDSize)
	case s.Source < 0 || s.Child <= s.Source || s.Child >= hashslot.Count:
		return fmt.Errorf("split of source=%d into child=%d: expected 0 <= source < child < %d", s.Source, s.Child, hashslot.Count)
	case !s.ChildEpoch.IsForked():
		return fmt.Errorf("child_epoch=%d is not the epoch of a fork", s.ChildEpoch)
	case len(s.Slots) == 0:
		return errors.New("a split needs at least one slot")
	case len(s.Slots) > MaxRangeCount:
		return fmt.Errorf("a split has range_count=%d, and may have at most %d", len(s.Slots), MaxRangeCount)
	}
	return s.Slots.Validate()
}

// Fork is a Split that has taken effect.
type Fork struct {
	Split
	// Last is the last frame that the source and the child share.
	Last gtid.GTID `json:"last"`
	// IsImposed is true in the history of a forced failover that lacked the fork's frame (H6). Last is then where that history began.
	IsImposed bool `json:"is_imposed,omitempty"`
}

// MayHaveLostRepair reports whether the source, in sourceEpoch, has had two recoveries since s began. The first may have imposed the fork.
func (s Split) MayHaveLostRepair(sourceEpoch gtid.Epoch) bool {
	return sourceEpoch.Generation() > s.ChildEpoch.Generation()
}

// Phase says how far a node of a child shard has come.
type Phase string

// The phases, in their order. A node of any other shard has none.
const (
	PhaseFollowing Phase = "following" // its log lacks the fork
	PhaseForked    Phase = "forked"    // its log ends with the fork
	PhaseActive    Phase = "active"    // its log has a frame of the child's own
	// PhaseForeign is a log with a frame of the source after the fork. No correct node has one.
	PhaseForeign Phase = "foreign"
)

// Result is the final outcome of a Split, which the source's log has committed.
type Result struct {
	// Fork is nil if the split can never take effect. Reason then says why.
	Fork   *Fork  `json:"fork,omitempty"`
	Reason string `json:"reason,omitempty"`
}
