package protocol

import (
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

type bootPhase uint8

const (
	bootReading bootPhase = iota // waiting for an acceptable BootView
	bootSaving                   // saving the incarnation
	bootDone
)

// bootProgress tracks D1 and D2. Until bootDone the node sends nothing to other nodes.
type bootProgress struct {
	phase   bootPhase
	request pacer
	refusal string // why the store was refused (S3)
	doneAt  time.Duration
	// earlyRecord is the last record that arrived before the BootView, which may be older.
	earlyRecord shard.Record
}

// HandleBootView takes the result of ReadBoot.
func (r *Replica) HandleBootView(view shard.BootView) {
	if r.isActive() {
		r.handleStoredMarks(view)
		r.advance()
	}
	if r.boot.phase != bootReading {
		return
	}
	origin, stateLoss := view.Record.Origin, r.findStateLoss(view)
	if origin != nil && origin.StoreID == r.state.StoreID && origin.StoreID != view.Record.StoreID {
		// The node was down from before the origin was set until after a rebuild of the store.
		r.adoptStore(view.Record.StoreID)
		stateLoss = "the store that could check this disk is lost"
	}
	if r.boot.refusal = r.findStoreMismatch(view.Record); r.boot.refusal != "" {
		return
	}
	r.state.StoreID, r.state.FormatVersion = view.Record.StoreID, max(r.state.FormatVersion, shard.FormatVersion2)
	r.state.SupersededBy, r.state.FormerOriginEpoch = 0, max(r.state.FormerOriginEpoch, r.state.SupersededBy)
	if source := view.Record.RecoverySource; source != nil && source.ID == r.options.ID {
		r.state.Errant = false // The recovery has made this log the history (S3).
	}
	if origin != nil {
		r.state.Election = &shard.ElectionState{Origin: *origin}
		r.startIncarnation(stateLoss)
	} else {
		r.resumeIncarnation(view.Boot, stateLoss)
	}
	r.observeRecord(view.Record)
	r.HandleRecord(r.boot.earlyRecord)
}

func (r *Replica) advanceBoot() {
	switch {
	case r.boot.phase == bootReading && r.state.Election != nil && r.options.OwnsIncarnation && r.findLocalStateLoss() == "" && !r.lacksDamagedFrames():
		// The disk of a running process was not rolled back, so no mark store needs to check it (E10).
		r.boot.phase, r.state.SnapshotFrom = bootSaving, 0
		r.state.PromisedEpoch = max(r.state.PromisedEpoch, r.log.Last().Epoch)
		r.startElector()
	case r.boot.phase == bootReading && r.state.Election != nil:
		r.startIncarnation(r.findLocalStateLoss())
	case r.boot.phase == bootSaving && r.savedState.BootCounter == r.state.BootCounter && r.savedState.SnapshotFrom == 0 && len(r.plan.Peers) > 0:
		r.finishBoot()
	case r.boot.phase == bootReading && r.boot.request.tryAcquire(r.now, StoreTimeout):
		r.effects.ReadBoot()
	}
}

// startIncarnation gives this process its own identity. Unless the disk has lost
// state, it records the last process as a predecessor (E10).
func (r *Replica) startIncarnation(stateLoss string) {
	r.boot.phase = bootSaving
	epoch := max(r.state.PromisedEpoch, r.log.Last().Epoch, r.state.EndBeforeDamage.Epoch) // A frame may be synced before its promise.
	latest := shard.Predecessor{Incarnation: r.state.Incarnation, EndEpoch: epoch, PromisedEpoch: epoch, Last: gtid.Max(r.getSealedEnd(), r.state.EndBeforeDamage)}
	if end := r.state.EndBeforeRefill; end != nil {
		latest.EndEpoch = max(r.state.PromisedEpoch, end.Epoch)
		latest.PromisedEpoch, latest.Last = latest.EndEpoch, slices.MinFunc([]gtid.GTID{*end, latest.Last}, gtid.GTID.Compare)
	}
	r.state.PromisedEpoch, r.state.SnapshotFrom, r.state.EndBeforeRefill = epoch, 0, nil
	r.state.BootCounter++
	r.startElector()
	r.markStore.raiseVerifiedCommit(r.log.GetVerifiedCommit())
	predecessors := election.AddPredecessor(*r.state.Election, latest, r.membership.ListMembers())
	r.state.Incarnation = shard.NewIncarnation(predecessors, r.options.Random.Uint64())
	if stateLoss != "" {
		predecessors = nil
		r.markStore.verifiedCommit = gtid.GTID{} // A copied disk may be of another history.
		r.replaceLostIncarnation(stateLoss)
	}
	r.setPredecessors(predecessors)
	// The mark of a disk that a restore has replaced belongs to another history.
	if slices.ContainsFunc(r.options.HostMarks, latest.SharesDiskWith) {
		r.eraseRolledBack(r.options.HostMarks)
		r.markStore.raiseVerifiedCommit(r.options.HostMarks[0].VerifiedCommit)
	}
}

// resumeIncarnation keeps the identity by which a record without an origin names
// this node, unless the disk has lost state. No process votes or acknowledges without an origin (E13).
func (r *Replica) resumeIncarnation(lastBoot shard.BootRecord, stateLoss string) {
	r.boot.phase, r.state.SnapshotFrom, r.state.EndBeforeRefill = bootSaving, 0, nil
	r.state.BootCounter = max(r.state.BootCounter, lastBoot.BootCounter) + 1
	if stateLoss != "" {
		r.replaceLostIncarnation(stateLoss)
	}
}

func (r *Replica) replaceLostIncarnation(stateLoss string) {
	r.state.Incarnation = shard.NewIncarnation(nil, r.options.Random.Uint64())
	r.report(shard.EventNewIncarnation, r.state.PromisedEpoch, "incarnation=%s: %s", r.state.Incarnation, stateLoss)
}

func (r *Replica) finishBoot() {
	r.boot.phase, r.boot.doneAt = bootDone, r.now
	r.report(shard.EventBooted, r.state.PromisedEpoch, "incarnation=%s boot_counter=%d gtid_set=%s",
		r.state.Incarnation, r.state.BootCounter, r.log.History())
}

// findStoreMismatch returns why record cannot come from the store that this
// node has known, or "" (S3).
func (r *Replica) findStoreMismatch(record shard.Record) string {
	switch {
	case r.state.StoreID != "" && record.StoreID != r.state.StoreID:
		return fmt.Sprintf("store_id=%s differs from store_id=%s on disk; recover the store", record.StoreID, r.state.StoreID)
	case record.Epoch.Generation() < r.state.SupersededBy.Generation():
		return fmt.Sprintf("store has epoch=%d, and lacks the forced failover that led to epoch=%d; recover the store", record.Epoch, r.state.SupersededBy)
	case record.Revision < r.state.StoreRevision || record.Origin == nil && record.Epoch < r.state.PromisedEpoch:
		return fmt.Sprintf("store has revision=%d epoch=%d, older than revision=%d promised_epoch=%d on disk; recover the store",
			record.Revision, record.Epoch, r.state.StoreRevision, r.state.PromisedEpoch)
	}
	return ""
}

// findStateLoss returns why the disk may have lost durable state, or "" (D2).
// Only a shard of format version 1 has boot records and watermarks.
func (r *Replica) findStateLoss(view shard.BootView) string {
	if reason := r.findLocalStateLoss(); reason != "" {
		return reason
	}
	acknowledged := gtid.GTID{Epoch: view.Watermark.Epoch, Sequence: view.Watermark.Sequence}
	switch state := r.state; {
	case state.BootCounter < view.Boot.BootCounter,
		state.BootCounter == view.Boot.BootCounter && state.Incarnation != view.Boot.Incarnation:
		return fmt.Sprintf("boot_counter=%d is not the store's latest, boot_counter=%d", state.BootCounter, view.Boot.BootCounter)
	case state.Incarnation == view.Watermark.Incarnation && !r.log.History().Contains(acknowledged):
		return fmt.Sprintf("gtid_set=%s lacks acknowledged gtid=%s", r.log.History(), acknowledged)
	case state.Incarnation == view.Watermark.Incarnation && state.EndBeforeRefill != nil && state.EndBeforeRefill.Compare(acknowledged) < 0:
		return fmt.Sprintf("the log ended at gtid=%s before a snapshot, below acknowledged gtid=%s", state.EndBeforeRefill, acknowledged)
	}
	return ""
}

// findLocalStateLoss is the part of findStateLoss that needs no store.
func (r *Replica) findLocalStateLoss() string {
	switch state := r.state; {
	case state.Incarnation == "":
		return "the disk is empty, copied, damaged or was errant"
	case r.log.Last().Sequence+1 < state.SnapshotFrom:
		// Otherwise the snapshot, a prefix of the history, holds every frame of
		// the replaced log that is or will be committed.
		return fmt.Sprintf("the snapshot ends at sequence=%d, before the log that it replaced", r.log.Last().Sequence)
	}
	return ""
}
