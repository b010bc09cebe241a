// Package shard defines the data that describes a shard: its record in the store,
// its plan, and the durable state, progress, status and events of its nodes.
package shard

import (
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// Record is the store's record of who leads a shard. It changes only by
// compare-and-swap on Revision (S1).
type Record struct {
	// Revision is the store's revision of the last change to this record.
	Revision int64 `json:"-" cbor:"revision"`
	// StoreID identifies the store. A rebuilt store has a new identity (S3).
	StoreID string `json:"store_id"`
	// Epoch is the highest epoch known to the store.
	Epoch gtid.Epoch `json:"epoch"`
	// PrimaryEpoch is the epoch of Configuration.
	PrimaryEpoch gtid.Epoch `json:"primary_epoch"`
	durability.Configuration
	// RecoverySource is set, in place of a primary and an ack set, by store
	// recovery and forced failover. The next primary needs this member's log.
	RecoverySource *durability.Member `json:"recovery_source,omitempty"`
	// Origin is set once the voters decide among themselves. The rest of the
	// record then only reports what they have decided, and may lag.
	Origin *Origin `json:"origin,omitempty"`
	// SplitID names the split that creates or has created this shard, if any. Every recovery keeps it (H2).
	SplitID string `json:"split_id,omitempty"`
	// Forks is set by a forced failover: those from or to this shard that its history must have, whichever log it starts from (H6).
	Forks []split.Fork `json:"forks,omitempty"`
	// SharedEnd, unless zero, is set with Forks. The first primary takes the frames up to it from the other side of a split (H8).
	SharedEnd gtid.GTID `json:"shared_end,omitzero"`
	// ReplacedEpochs is set by a recovery from format version 6 on: the origin epochs of the histories that it knew, and so replaces (G1).
	ReplacedEpochs []gtid.Epoch `json:"replaced_epochs,omitempty"`
}

// SetOrigin returns the record that gives the authority to the voters' logs,
// starting from configuration (S7).
func (r Record) SetOrigin(configuration durability.Configuration) Record {
	r.Origin, r.RecoverySource = &Origin{
		Epoch: r.Epoch, StoreID: r.StoreID, Configuration: configuration, SplitID: r.SplitID, Forks: r.Forks, SharedEnd: r.SharedEnd, ReplacedEpochs: r.ReplacedEpochs,
	}, nil
	return r
}

// GetMembership returns the members that the record names. A RecoverySource
// stands in for the ack set, whatever its planned role.
func (r Record) GetMembership() durability.Membership {
	if r.RecoverySource != nil {
		r.AckSet = []durability.Member{*r.RecoverySource}
	}
	return durability.Membership{Epoch: r.PrimaryEpoch, Current: r.Configuration}
}

// BootRecord is the store's record of a node's last start at format version 1 (D2).
type BootRecord struct {
	Incarnation string `json:"incarnation"`
	BootCounter uint64 `json:"boot_counter"`
}

// Watermark is a committed GTID that an incarnation acknowledged at format version 1 (D2).
// The sequence alone would not do: an old disk may hold a longer, discarded suffix.
type Watermark struct {
	Incarnation string        `json:"incarnation"`
	Epoch       gtid.Epoch    `json:"epoch"`
	Sequence    gtid.Sequence `json:"sequence"`
}

// Watermarks maps the ID of each ack set member to its watermark.
type Watermarks map[string]Watermark

// BootView is what a starting node reads from the store in one linearizable read.
type BootView struct {
	Record Record
	// Boot and Watermark are the node's own, and zero if absent.
	Boot      BootRecord
	Watermark Watermark
	Marks     StoredMarks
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
	// SupersededBy is the epoch of a forced failover that the node has missed, from its fence until it boots from a store
	// of that generation or a later one (S3). An earlier release drops it.
	SupersededBy gtid.Epoch `json:"superseded_by,omitempty"`
	// FormerOriginEpoch is, while Election is nil, an epoch of the last recovery that the node had joined or
	// been told of before. An earlier release drops it.
	FormerOriginEpoch gtid.Epoch `json:"former_origin_epoch,omitempty"`
	// Errant is set once a primary has declared this node errant (T4).
	Errant bool `json:"errant"`
	// ErrantEpoch is the epoch of that primary. It means nothing without Errant, and an earlier release drops it.
	ErrantEpoch gtid.Epoch `json:"errant_epoch,omitempty"`
	// SnapshotFrom is, until the next start, the first sequence that the log
	// lacked when the node found that no other node retains it, or 0 (T6).
	SnapshotFrom gtid.Sequence `json:"snapshot_from,omitempty"`
	// SealsLog is true while the node has a log, and every process has sealed what it synced. An earlier release drops it with its first save.
	SealsLog bool `json:"seals_log,omitempty"`
	// UnsealedFrom, unless 0, starts a suffix of the log that a start found beyond the seal, and that no
	// parent has confirmed since. The node has neither acknowledged it nor voted with it (D6).
	UnsealedFrom gtid.Sequence `json:"unsealed_from,omitempty"`
	// HasUnverifiedBase is true from a start that purged damaged frames until the log has matched a primary's history (F3).
	HasUnverifiedBase bool `json:"has_unverified_base,omitempty"`
	// EndBeforeRefill, unless nil, is the sealed end that the log had before a snapshot was installed without a running
	// replica. The next start checks the marks against it, since the snapshot's frames could hide a rollback (D8).
	EndBeforeRefill *gtid.GTID `json:"end_before_refill,omitempty"`
	// EndBeforeDamage, unless zero, is the sealed end that the log had before a start found it damaged. Until the
	// log reaches it again, the votes of the node's predecessors count for no log that ends before it (D7).
	EndBeforeDamage gtid.GTID `json:"end_before_damage,omitzero"`
	// MovedFrom, unless empty, has the ids of the other machines on which the node's predecessors ran and may still run,
	// separated by commas (D12). An earlier release drops it.
	MovedFrom string `json:"moved_from,omitempty"`
	// TornEnd, unless zero, is the end of a batch that a start found incomplete, and that a predecessor may have acknowledged (D13).
	TornEnd gtid.GTID `json:"torn_end,omitzero"`
	// FormatVersion is the highest version that the node knows to be active.
	FormatVersion FormatVersion `json:"format_version,omitempty"`
	// Election is nil until the node knows the shard's Origin.
	Election *ElectionState `json:"election,omitempty"`
}
