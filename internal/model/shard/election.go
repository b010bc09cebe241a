package shard

import (
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// Origin hands the authority over a shard from the store to the voters' logs.
// One compare-and-swap of the shard record fixes it (S7).
type Origin struct {
	// Epoch is the last that the store allocated. Configuration frames of
	// earlier epochs are void, and a later Origin replaces this one.
	Epoch gtid.Epoch `json:"epoch"`
	// StoreID names the store that held the record.
	StoreID string `json:"store_id"`
	// Configuration is in force for a log without a valid configuration frame.
	Configuration durability.Configuration `json:"configuration"`
	// SplitID, Forks, SharedEnd and ReplacedEpochs are those of the Record.
	SplitID        string       `json:"split_id,omitempty"`
	Forks          []split.Fork `json:"forks,omitempty"`
	SharedEnd      gtid.GTID    `json:"shared_end,omitzero"`
	ReplacedEpochs []gtid.Epoch `json:"replaced_epochs,omitempty"`
}

// IsSame reports whether other is a copy of o.
func (o Origin) IsSame(other *Origin) bool {
	return other != nil && o.Epoch == other.Epoch && o.StoreID == other.StoreID
}

// GetMembership returns the membership in force at the end of log (A3).
func (o Origin) GetMembership(log gtid.Checkpoint) (durability.Membership, error) {
	if log.Configuration != "" {
		if membership, err := durability.ParseMembership(log.Configuration); err != nil || membership.Epoch >= o.Epoch {
			return membership, err
		}
	}
	return durability.Membership{Epoch: o.Epoch, Current: o.Configuration}, nil
}

// ElectionState is what a node keeps on disk for elections among the voters.
// It is replaced, never modified.
type ElectionState struct {
	Origin Origin `json:"origin"`
	// Predecessors lists the earlier processes on this disk, oldest first (D8).
	Predecessors []Predecessor `json:"predecessors,omitempty"`
	// HasInherited is true once the latest process answers for Predecessors (D10).
	HasInherited bool `json:"has_inherited,omitempty"`
	// Marks is what the node has recorded of all voters (D9).
	Marks Marks `json:"marks,omitempty"`
	// VerifiedCommit is the last GTID that the node, with a verified log, knew to be committed (D10).
	VerifiedCommit gtid.GTID `json:"verified_commit,omitzero"`
}

// ListPredecessors returns the predecessors' incarnations. s may be nil.
func (s *ElectionState) ListPredecessors() (incarnations []string) {
	if s != nil {
		for _, predecessor := range s.Predecessors {
			incarnations = append(incarnations, predecessor.Incarnation)
		}
	}
	return incarnations
}

// Predecessor is an earlier incarnation on the same disk.
type Predecessor struct {
	Incarnation string `json:"incarnation"`
	// EndEpoch is its last promise. A process whose mark is below that has never answered for it.
	EndEpoch gtid.Epoch `json:"end_epoch"`
	// PromisedEpoch and Last are what the last process that answered for it left on the disk.
	PromisedEpoch gtid.Epoch `json:"promised_epoch"`
	Last          gtid.GTID  `json:"last"`
}

// Covers reports whether the disk had everything that mark proves was on it (D10).
func (p Predecessor) Covers(mark Mark) bool {
	if p.PromisedEpoch < mark.Reached.Epoch || p.Last.Compare(mark.Committed) < 0 {
		return false
	}
	// A later epoch may have discarded frames that were acknowledged but not committed.
	return p.PromisedEpoch > mark.Reached.Epoch || mark.Reached.Sequence == 0 || p.Last.Compare(mark.Reached) >= 0
}
