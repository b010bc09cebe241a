package incarnation

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

type bootPhase uint8

const (
	bootReading bootPhase = iota // waiting for an acceptable BootView
	bootSaving                   // saving the incarnation
	bootDone
)

// bootProgress tracks D1 and D2.
type bootProgress struct {
	phase   bootPhase
	request pacing.Pacer
	refusal string // why the store was refused (S3)
	doneAt  time.Duration
}

// HasIdentity reports whether the process has chosen its incarnation. Until then it trusts no shard record.
func (t *Tracker) HasIdentity() bool { return t.boot.phase != bootReading }

// IsBooted reports whether the incarnation is durable. Until then the node sends nothing to other nodes.
func (t *Tracker) IsBooted() bool { return t.boot.phase == bootDone }

// GetBootTime returns when IsBooted became true.
func (t *Tracker) GetBootTime() time.Duration { return t.boot.doneAt }

// DescribeBoot says what a process waits for until IsBooted.
func (t *Tracker) DescribeBoot() string {
	return cmp.Or(t.boot.refusal, "waiting for the store and the shard record")
}

// AdvanceBoot takes the next step of a process that has not booted. Only a disk without an origin needs the store (D1).
func (t *Tracker) AdvanceBoot(view View) Actions {
	a := Actions{State: view.State}
	switch state, saved := &a.State, view.SavedState; {
	case t.boot.phase == bootSaving && saved.BootCounter == state.BootCounter && saved.SnapshotFrom == 0 && len(view.Peers) > 0:
		t.boot.phase, t.boot.doneAt = bootDone, view.Now
		a.addEvent(shard.EventBooted, "incarnation=%s boot_counter=%d gtid_set=%s", state.Incarnation, state.BootCounter, t.log.History())
	case t.HasIdentity():
	case state.Election == nil:
		a.ReadsStore = t.boot.request.TryAcquire(view.Now, t.options.StoreTimeout)
	case t.options.OwnsIncarnation && t.findLocalStateLoss(*state) == "" && !MayLackAcknowledgedFrames(*state):
		// The disk of a running process was not rolled back, so no watermark store needs to check it (D8).
		t.joinOrigin(&a, t.log.Last().Epoch)
	default:
		t.startIncarnation(&a, t.findLocalStateLoss(*state))
	}
	return a
}

// HandleBootView gives a process without an identity one, unless stored comes from a store that the disk disproves (S3).
func (t *Tracker) HandleBootView(view View, stored shard.BootView) Actions {
	a := Actions{State: view.State}
	state, record := &a.State, stored.Record
	origin, stateLoss := record.Origin, t.findStateLoss(*state, stored)
	if origin != nil && origin.StoreID == state.StoreID && origin.StoreID != record.StoreID {
		// The node was down from before the origin was set until after a rebuild of the store.
		state.StoreID, state.StoreRevision = record.StoreID, 0
		stateLoss = "the store that could check this disk is lost"
	}
	if t.boot.refusal = findStoreMismatch(*state, record); t.boot.refusal != "" {
		return a
	}
	state.StoreID, state.FormatVersion = record.StoreID, max(state.FormatVersion, shard.FormatVersion2)
	state.SupersededBy, state.FormerOriginEpoch = 0, max(state.FormerOriginEpoch, state.SupersededBy)
	if source := record.RecoverySource; source != nil && source.ID == t.options.ID {
		state.Errant = false // The recovery has made this log the history (S3).
	}
	if origin != nil {
		state.Election = &shard.ElectionState{Origin: *origin}
		t.startIncarnation(&a, stateLoss)
	} else {
		t.resumeIncarnation(&a, stored.Boot, stateLoss)
	}
	return a
}

// joinOrigin ends bootReading for a disk that has an origin, and frames up to lastEpoch. A frame may be synced before its promise.
func (t *Tracker) joinOrigin(a *Actions, lastEpoch gtid.Epoch) {
	t.boot.phase, a.StartsElector, a.State.SnapshotFrom = bootSaving, true, 0
	a.State.PromisedEpoch = max(a.State.PromisedEpoch, lastEpoch, a.State.Election.Origin.Epoch)
	t.Reset(a.State.Election)
}

// startIncarnation gives this process its own identity. Unless the disk has lost
// state, it records the last process as a predecessor (D8).
func (t *Tracker) startIncarnation(a *Actions, stateLoss string) {
	state := &a.State
	lastEpoch := max(t.log.Last().Epoch, state.EndBeforeDamage.Epoch)
	latest := t.describeLastProcess(*state, lastEpoch)
	t.joinOrigin(a, lastEpoch)
	state.EndBeforeRefill = nil
	state.BootCounter++
	t.store.raiseVerifiedCommit(t.log.GetVerifiedCommit())
	membership, _ := state.Election.Origin.GetMembership(t.log.Checkpoint()) // StartsElector fails on that error.
	predecessors := addPredecessor(*state.Election, latest, membership.ListMembers())
	state.Incarnation = t.options.Location.NewIncarnation(predecessors, t.options.Random.Uint64())
	if stateLoss != "" {
		predecessors = nil
		t.store.verifiedCommit = gtid.GTID{} // A copied disk may be of another history.
		t.replaceLostIncarnation(a, stateLoss)
	}
	t.setPredecessors(a, predecessors)
	// The watermark of a disk that a restore has replaced belongs to another history.
	if local := t.options.LocalWatermarks; slices.ContainsFunc(local, latest.SharesDiskWith) {
		t.eraseRolledBack(a, local)
		t.store.raiseVerifiedCommit(local[0].VerifiedCommit)
	}
}

// describeLastProcess returns what the last process left on the disk, before any damage or snapshot (D7, D8).
func (t *Tracker) describeLastProcess(state shard.DurableState, lastEpoch gtid.Epoch) shard.Predecessor {
	last := gtid.Max(t.getSealedEnd(state), state.EndBeforeDamage)
	if end := state.EndBeforeRefill; end != nil {
		lastEpoch, last = end.Epoch, slices.MinFunc([]gtid.GTID{*end, last}, gtid.GTID.Compare)
	}
	epoch := max(state.PromisedEpoch, lastEpoch)
	return shard.Predecessor{Incarnation: state.Incarnation, EndEpoch: epoch, PromisedEpoch: epoch, Last: last}
}

// getSealedEnd returns the end of the log with which the node would vote (D6). A watermark beyond it
// proves a rollback to the middle of a sync, even though the disk has the frames (D10).
func (t *Tracker) getSealedEnd(state shard.DurableState) gtid.GTID {
	last := t.log.Last().GTID
	if from := state.UnsealedFrom; from > 0 && from <= last.Sequence {
		end, _ := t.log.FindPosition(from - 1) // After a read error, every watermark exceeds the zero result.
		return end.GTID
	}
	return last
}

// resumeIncarnation keeps the identity by which a record without an origin names
// this node, unless the disk has lost state. No process votes or acknowledges without an origin (S7).
func (t *Tracker) resumeIncarnation(a *Actions, lastBoot shard.BootRecord, stateLoss string) {
	t.boot.phase, a.State.SnapshotFrom, a.State.EndBeforeRefill = bootSaving, 0, nil
	a.State.BootCounter = max(a.State.BootCounter, lastBoot.BootCounter) + 1
	if a.State.MovedFrom != "" {
		stateLoss, a.State.MovedFrom = cmp.Or(stateLoss, "the disk has moved from machine_id="+a.State.MovedFrom), ""
	}
	if stateLoss != "" {
		t.replaceLostIncarnation(a, stateLoss)
	}
}

func (t *Tracker) replaceLostIncarnation(a *Actions, stateLoss string) {
	a.State.Incarnation = t.options.Location.NewIncarnation(nil, t.options.Random.Uint64())
	a.addEvent(shard.EventNewIncarnation, "incarnation=%s: %s", a.State.Incarnation, stateLoss)
}

// findStoreMismatch returns why record cannot come from the store that the node with state has known, or "" (S3).
func findStoreMismatch(state shard.DurableState, record shard.Record) string {
	switch {
	case state.StoreID != "" && record.StoreID != state.StoreID:
		return fmt.Sprintf("store_id=%s differs from store_id=%s on disk; recover the store", record.StoreID, state.StoreID)
	case record.Epoch.Generation() < state.SupersededBy.Generation():
		return fmt.Sprintf("store has epoch=%d, and lacks the forced failover that led to epoch=%d; recover the store", record.Epoch, state.SupersededBy)
	case record.Revision < state.StoreRevision || record.Origin == nil && record.Epoch < state.PromisedEpoch:
		return fmt.Sprintf("store has revision=%d epoch=%d, older than revision=%d promised_epoch=%d on disk; recover the store",
			record.Revision, record.Epoch, state.StoreRevision, state.PromisedEpoch)
	}
	return ""
}

// findStateLoss returns why the disk may have lost durable state, or "" (D2).
// Only a shard of format version 1 has stored.Boot and stored.Watermark.
func (t *Tracker) findStateLoss(state shard.DurableState, stored shard.BootView) string {
	if reason := t.findLocalStateLoss(state); reason != "" {
		return reason
	}
	acknowledged := gtid.GTID{Epoch: stored.Watermark.Epoch, Sequence: stored.Watermark.Sequence}
	switch {
	case state.BootCounter < stored.Boot.BootCounter,
		state.BootCounter == stored.Boot.BootCounter && state.Incarnation != stored.Boot.Incarnation:
		return fmt.Sprintf("boot_counter=%d is not the store's latest, boot_counter=%d", state.BootCounter, stored.Boot.BootCounter)
	case state.Incarnation == stored.Watermark.Incarnation && !t.log.History().Contains(acknowledged):
		return fmt.Sprintf("gtid_set=%s lacks acknowledged gtid=%s", t.log.History(), acknowledged)
	case state.Incarnation == stored.Watermark.Incarnation && state.EndBeforeRefill != nil && state.EndBeforeRefill.Compare(acknowledged) < 0:
		return fmt.Sprintf("the log ended at gtid=%s before a snapshot, below acknowledged gtid=%s", state.EndBeforeRefill, acknowledged)
	}
	return ""
}

// findLocalStateLoss is the part of findStateLoss that needs no store.
func (t *Tracker) findLocalStateLoss(state shard.DurableState) string {
	switch {
	case state.Incarnation == "":
		return "the disk is empty, copied, damaged or was errant"
	case t.log.Last().Sequence+1 < state.SnapshotFrom:
		// Otherwise the snapshot, a prefix of the history, holds every frame of
		// the replaced log that is or will be committed.
		return fmt.Sprintf("the snapshot ends at sequence=%d, before the log that it replaced", t.log.Last().Sequence)
	}
	return ""
}
