// Package incarnation decides whom a process counts as: its own identity, the earlier
// processes of its disk that it answers for, and how far its log is known to be the shard's.
//
// A Tracker has no I/O, clock or goroutine. Its methods read a View, and return the
// Actions that the caller must carry out at once. Comments cite the rules of docs/protocol.md.
package incarnation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// Options configures a Tracker.
type Options struct {
	ID     string
	Log    Log
	Random *rand.Rand
	// Location is part of each new incarnation.
	Location shard.Location
	// LocalWatermarks holds the last local watermark of an earlier process, unless the machine has restarted since.
	LocalWatermarks shard.Marks
	// OwnsIncarnation is true if the durable state is that of an earlier Tracker in this process, which has since installed a snapshot.
	OwnsIncarnation bool
	// ResendInterval paces messages to other nodes, and StoreTimeout requests to the store.
	ResendInterval, StoreTimeout time.Duration
}

// Log is the part of the replication log that a Tracker reads.
type Log interface {
	Last() gtid.Position
	Synced() gtid.Sequence
	History() gtid.Set
	Checkpoint() gtid.Checkpoint
	GetVerifiedCommit() gtid.GTID
	// FindPosition may read the disk. Only a start calls it.
	FindPosition(gtid.Sequence) (gtid.Position, error)
}

// View is the rest of the node, as far as a Tracker depends on it.
type View struct {
	Now time.Duration
	// State is the durable state, and SavedState its last version that is on disk.
	State, SavedState shard.DurableState
	// Self is this node's entry in Peers, the plan's nodes.
	Self  shard.Peer
	Peers []shard.Peer
	// Membership is the one in force in the log. IsMembershipFinal is true once its last change is committed.
	Membership        durability.Membership
	IsMembershipFinal bool
	Commit            gtid.Sequence
	IsVerified        bool
}

// Actions is the result of a step. The caller carries out its fields in their order.
type Actions struct {
	// State replaces View.State.
	State shard.DurableState
	// StartsElector is true if the node has an origin, and takes part in elections from now on.
	StartsElector bool
	// QueriedIDs lists the nodes to ask for their watermarks. Their answers go to HandleReport.
	QueriedIDs []string
	// ReadsStore asks for a shard.BootView.
	ReadsStore bool
	// Events have only a kind, an epoch and a detail.
	Events []shard.Event
}

func (a *Actions) addEvent(kind shard.EventKind, format string, arguments ...any) {
	a.Events = append(a.Events, shard.Event{Kind: kind, Epoch: a.State.PromisedEpoch, Detail: fmt.Sprintf(format, arguments...)})
}

// Tracker owns a process's identity, and what the process has recorded of all voters' progress.
type Tracker struct {
	options     Options
	log         Log
	boot        bootProgress
	address     address
	store       watermarkStore
	inheritance inheritance
	// lastLocal holds the promise and the synced sequence of the last local watermark.
	lastLocal gtid.GTID
}

// New returns a Tracker that has yet to boot (D1).
func New(options Options) *Tracker {
	return &Tracker{options: options, log: options.Log, address: address{owners: map[string]string{}}}
}

// Reset starts afresh from state, whose origin is new to this process. The predecessors must be inherited again (S7).
func (t *Tracker) Reset(state *shard.ElectionState) {
	t.store, t.inheritance = watermarkStore{watermarks: &state.Marks, verifiedCommit: state.VerifiedCommit}, inheritance{}
}

// getGTID returns the GTID of sequence, with epoch 0 if the log's history does not say which it is.
func (t *Tracker) getGTID(sequence gtid.Sequence) gtid.GTID {
	return gtid.GTID{Epoch: t.log.History().EpochAt(sequence), Sequence: sequence}
}
