package split

import (
	"encoding/json"
	"fmt"
	"slices"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// Ownership is what a log says of splits. It is part of each configuration frame (H1), and must not
// be modified. It is nil for a log without any, and its methods accept that.
type Ownership struct {
	// Shard has written the frame.
	Shard int `json:"shard"`
	// Revision rises with each fork and each abort of Shard.
	Revision uint64 `json:"revision"`
	// Forks lists those of Shard and of its ancestors in the log's order.
	Forks []Fork `json:"forks,omitempty"`

	// excluded has a bit for each slot that Forks deny to Shard.
	excluded [hashslot.Count / 64]uint64
}

// NewOwnership returns the ownership of shard after forks, which it keeps.
func NewOwnership(shard int, revision uint64, forks []Fork) *Ownership {
	o := &Ownership{Shard: shard, Revision: revision, Forks: forks}
	if own := o.FindFork(shard); own != nil {
		for index := range o.excluded {
			o.excluded[index] = ^uint64(0)
		}
		visitSlots(own.Slots, func(slot int) { o.excluded[slot/64] &^= 1 << (slot % 64) })
	}
	for _, fork := range forks {
		if fork.Source == shard {
			visitSlots(fork.Slots, func(slot int) { o.excluded[slot/64] |= 1 << (slot % 64) })
		}
	}
	return o
}

func visitSlots(ranges []hashslot.Range, visit func(slot int)) {
	for _, slots := range ranges {
		for slot := slots.First; slot <= slots.Last; slot++ {
			visit(slot)
		}
	}
}

// UnmarshalJSON implements json.Unmarshaler.
func (o *Ownership) UnmarshalJSON(encoded []byte) error {
	type fields Ownership
	var decoded fields
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return err
	}
	for _, fork := range decoded.Forks {
		if err := fork.Validate(); err != nil {
			return fmt.Errorf("fork of shard=%d: %w", decoded.Shard, err)
		}
	}
	*o = *NewOwnership(decoded.Shard, decoded.Revision, decoded.Forks)
	return nil
}

// Excludes reports whether a fork has given slot to another shard, or has not given it to this one. A shard of
// the first slot map may still lack a slot that is not excluded. A negative slot, that of a call without keys, never is.
func (o *Ownership) Excludes(slot int) bool {
	return o != nil && slot >= 0 && o.excluded[slot/64]&(1<<(slot%64)) != 0
}

// ExcludesAny reports whether Excludes holds for one of slots.
func (o *Ownership) ExcludesAny(slots hashslot.Range) (isExcluded bool) {
	visitSlots([]hashslot.Range{slots}, func(slot int) { isExcluded = isExcluded || o.Excludes(slot) })
	return isExcluded
}

// GetRevision returns Revision, or 0.
func (o *Ownership) GetRevision() uint64 {
	if o == nil {
		return 0
	}
	return o.Revision
}

// ListForks returns Forks, or nil.
func (o *Ownership) ListForks() []Fork {
	if o == nil {
		return nil
	}
	return o.Forks
}

// FindFork returns the fork that has created the shard child, or nil.
func (o *Ownership) FindFork(child int) *Fork {
	if index := slices.IndexFunc(o.ListForks(), func(fork Fork) bool { return fork.Child == child }); index >= 0 {
		return &o.Forks[index]
	}
	return nil
}

// FindAncestorFork returns the fork at which the history of o.Shard leaves that of ancestor, or nil if it never shared it.
func (o *Ownership) FindAncestorFork(ancestor int) *Fork {
	if o == nil {
		return nil
	}
	fork := o.FindFork(o.Shard)
	for fork != nil && fork.Source != ancestor {
		fork = o.FindFork(fork.Source)
	}
	return fork
}

// TranslateToken returns the GTID of this shard's history that covers all that token has written to this shard's slots (H7).
// It returns false for a token of a shard that is not an ancestor.
func (o *Ownership) TranslateToken(token gtid.Token) (gtid.GTID, bool) {
	fork := o.FindAncestorFork(token.Shard)
	if fork == nil {
		return gtid.GTID{}, false
	}
	if token.Compare(fork.Last) > 0 && !fork.IsImposed && !token.Epoch.IsForeignTo(fork.Last.Epoch) {
		return fork.Last, true
	}
	return token.GTID, true
}

// MayBeForeign reports whether TranslateToken takes token for the fork, although sourceEpoch, the latest known
// of the token's shard, does not show the forced failover that it would stem from. o may be nil.
func (o *Ownership) MayBeForeign(token gtid.Token, sourceEpoch gtid.Epoch) bool {
	fork, generation := o.FindAncestorFork(token.Shard), token.Epoch.Generation()
	if fork == nil || fork.IsImposed || generation <= fork.Last.Epoch.Generation() {
		return false
	}
	return generation > sourceEpoch.Generation() || token.Epoch.IsForeignTo(sourceEpoch) || sourceEpoch.IsForeignTo(token.Epoch)
}
