// Package lifecycle decides how a replica's data is opened, purged and replaced.
// A node and the simulator both run it, each with its own storage engine.
package lifecycle

import (
	"cmp"
	"errors"
	"math"

	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// OpenLog opens the log of directory so that it contains what storage has
// applied. It takes the sizes, and any file system, from options. If a synced frame after applied may be damaged,
// it calls reportDamage, and limits the node's vote (D7).
func OpenLog(directory *datadir.Directory, applied gtid.Checkpoint, options wal.Options, reportDamage func()) (*wal.Log, error) {
	options.FS, options.Directory, options.DiscardDirectory = cmp.Or(options.FS, directory.FS), directory.LogPath(), directory.DiscardPath()
	options.Applied, options.VerifyAfter = applied, applied.History.Last().Sequence
	// A copied directory has lost its incarnation, but an audit must still learn that its log is missing.
	options.MustExist = directory.State().Incarnation != "" || directory.State().SealsLog
	options.DropsVerifiedCommit = directory.State().Incarnation == "" || directory.State().Election == nil
	options.OnDamage = func(sealedEnd gtid.GTID, isKnown bool) error {
		reportDamage()
		return updateState(directory, func(state *shard.DurableState) { recordDamage(state, sealedEnd, isKnown) })
	}
	options.OnTornBatch = func(end gtid.GTID) error {
		return updateState(directory, func(state *shard.DurableState) { state.TornEnd = gtid.Max(state.TornEnd, end) })
	}
	if isEnabled := options.UsesSingleSync; isEnabled != nil {
		options.UsesSingleSync = func() bool { return isEnabled() && directory.State().FormatVersion.GetFeatures().HasSingleSync }
	}
	options.OnCorruptPrefix = func() error {
		return updateState(directory, func(state *shard.DurableState) { state.HasUnverifiedBase = true })
	}
	options.OnUnsealed = func(sealed gtid.Sequence, isForeign bool) error {
		if !directory.State().SealsLog {
			return nil // An earlier release may have acknowledged the frames.
		}
		if !isForeign {
			sealed = max(sealed, options.VerifyAfter) // A crash in Align leaves the log at the storage's position, unsealed.
		}
		return updateState(directory, func(state *shard.DurableState) {
			state.UnsealedFrom = min(cmp.Or(state.UnsealedFrom, math.MaxUint64), sealed+1)
		})
	}
	log, err := wal.Open(options)
	if err != nil {
		return nil, err
	}
	if err = log.Align(applied); err == nil && !directory.State().SealsLog {
		err = updateState(directory, func(state *shard.DurableState) { state.SealsLog = true })
	}
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return log, nil
}

// recordDamage ends the incarnation, unless the seal says which frames it may have acknowledged (D2, D7).
// Before format version 5, a rollback to an earlier release would drop that limit.
func recordDamage(state *shard.DurableState, sealedEnd gtid.GTID, isKnown bool) {
	if !isKnown || !state.SealsLog || state.UnsealedFrom > 0 || state.Election == nil || !state.FormatVersion.GetFeatures().KeepsDamagedVote {
		state.Incarnation = ""
		return
	}
	state.EndBeforeDamage, state.HasUnverifiedBase = gtid.Max(state.EndBeforeDamage, sealedEnd), true
}

// SaveEndBeforeRefill must precede the installation of a snapshot that no running replica has fetched (D8).
// It keeps an end that no start has used yet. replacesLog is true if even a damaged log will be replaced.
func SaveEndBeforeRefill(directory *datadir.Directory, replacesLog bool) error {
	state := directory.State()
	if state.EndBeforeRefill != nil {
		return nil
	}
	sealedSequence := cmp.Or(state.UnsealedFrom, math.MaxUint64) - 1
	log, err := wal.OpenReadOnly(wal.Options{
		FS: directory.FS, Directory: directory.LogPath(), DiscardDirectory: directory.DiscardPath(), VerifyAfter: math.MaxUint64,
		OnUnsealed: func(sealed gtid.Sequence, _ bool) error {
			if state.SealsLog {
				sealedSequence = min(sealedSequence, sealed)
			}
			return nil
		},
	})
	var tornEnd gtid.GTID
	var end gtid.Position // After a read error, every mark exceeds the zero result.
	if err == nil {
		defer func() { _ = log.Close() }() // The log is read-only.
		// OpenLog would record the epoch of the new storage, which may follow a recovery.
		if err := log.SaveGap(); err != nil {
			return err
		}
		if tornEnd = log.GetTornEnd(); log.ReportUnsealedFrames() == nil {
			end = log.Last()
		}
		if sealedSequence < end.Sequence {
			end, _ = log.FindPosition(sealedSequence)
		}
		if log.Damaged() && !replacesLog {
			sealedEnd, isKnown := log.GetSealedEnd()
			if !isKnown || state.UnsealedFrom > 0 {
				return nil // OpenLog ends the incarnation, unless the log itself reaches the new storage.
			}
			end.GTID = sealedEnd
		}
	}
	end.GTID = gtid.Max(end.GTID, state.EndBeforeDamage)
	return updateState(directory, func(state *shard.DurableState) {
		state.EndBeforeRefill, state.TornEnd = &end.GTID, gtid.Max(state.TornEnd, tornEnd)
	})
}

// MaintainLog purges the log to its retention, but no frame after purgeLimit
// (T6), and settles discards (F6). It leaves an unverified log whole, because a
// failover can find a fork only among the retained frames (F3).
func MaintainLog(log *wal.Log, progress shard.Progress, purgeLimit gtid.Sequence) error {
	if !progress.Verified {
		return log.Maintain(0)
	}
	if progress.KeepsLogForChild {
		purgeLimit = min(purgeLimit, log.Base())
	}
	return errors.Join(log.Maintain(purgeLimit), log.FinalizeDiscards(progress.Commit))
}

// RestartError stops a replica so that Change can run while the log and the
// storage are closed, after which a new replica starts in the same process.
type RestartError struct {
	Reason string
	Change func(*datadir.Directory) error
	// KeepsIncarnation is true if the new replica continues the incarnation, unless Change loses data (D8).
	KeepsIncarnation bool
	// FenceEvidence, which may be nil, is for the new replica.
	FenceEvidence *shard.FenceEvidence
}

func (e *RestartError) Error() string { return "restart: " + e.Reason }

// FindRestart returns the restart that follows cause, the error that stopped a
// replica or kept it from starting, or nil if the process must exit (D5).
func FindRestart(cause error) *RestartError {
	if restart, found := errors.AsType[*RestartError](cause); found {
		return restart
	}
	if errors.Is(cause, wal.ErrCorrupt) || errors.Is(cause, wal.ErrPurged) {
		return &RestartError{Reason: "replace damaged data by a copy of another replica", Change: func(directory *datadir.Directory) error {
			return directory.Quarantine(cause.Error())
		}}
	}
	if errors.Is(cause, storage.ErrCorrupt) {
		return &RestartError{Reason: "replace damaged storage by a copy of another replica's", Change: func(directory *datadir.Directory) error {
			return directory.QuarantineStorage(cause.Error())
		}}
	}
	return nil
}

// CheckUnappliedLog returns a *RestartError if a read has found damage after
// applied. No snapshot of this node would help a child past it.
func CheckUnappliedLog(log *wal.Log, applied gtid.Sequence) error {
	if log.HasLostFramesAfter(applied) {
		return RestartUnchanged("verify the log after a read error")
	}
	return nil
}

// RestartUnchanged returns a restart that only reopens the data.
func RestartUnchanged(reason string) error {
	return &RestartError{Reason: reason, Change: func(*datadir.Directory) error { return nil }}
}

// RestartWithSnapshot returns the restart that installs the staged snapshot in place of a log that
// ends at last (T4, T6). A log that is more advanced stays, unless errant: an election may need it.
func RestartWithSnapshot(last gtid.GTID) error {
	return &RestartError{Reason: "install a snapshot", KeepsIncarnation: true, Change: func(directory *datadir.Directory) error {
		if state := directory.State(); state.Errant {
			// A log from before the origin holds nothing that the node has acknowledged since. It keeps its
			// incarnation, without which the first primary of a forced failover may never commit.
			if state.Election != nil && last.Epoch.Generation() < state.Election.Origin.Epoch.Generation() {
				if err := updateState(directory, func(state *shard.DurableState) { state.Errant, state.SnapshotFrom = false, 1 }); err != nil {
					return err
				}
			}
			return directory.InstallStaging(true)
		}
		staging := datadir.Layout{FS: directory.FS, Path: directory.StagingPath()}
		staged, err := wal.OpenReadOnly(wal.Options{FS: staging.FS, Directory: staging.LogPath(), VerifyAfter: math.MaxUint64})
		if err != nil {
			return err
		}
		end := staged.Last()
		if err := staged.Close(); err != nil || end.Compare(last) < 0 {
			return err
		}
		// A later epoch has replaced any frames beyond end, so dropping them is no loss (D2).
		if err := updateState(directory, func(state *shard.DurableState) { state.SnapshotFrom = min(state.SnapshotFrom, end.Sequence+1) }); err != nil {
			return err
		}
		return directory.InstallStaging(false)
	}}
}

// RestartWithStore returns the restart that makes the node adopt storeID, whose record has origin (S3).
// Without one this is a fence. It erases the marks that could prove a rollback of the disk, and the next
// boot takes no new incarnation by itself, so the node continues as incarnation (D8).
func RestartWithStore(storeID string, origin *shard.Origin, incarnation string) *RestartError {
	return &RestartError{Reason: "adopt store_id=" + storeID, Change: func(directory *datadir.Directory) error {
		return updateState(directory, func(state *shard.DurableState) {
			state.RecordSupersession(origin)
			state.StoreID, state.StoreRevision, state.Election = storeID, 0, nil
			if origin == nil {
				state.EndBeforeDamage, state.TornEnd = gtid.GTID{}, gtid.GTID{} // The recovery takes the log as it is.
			}
			if isUnused := state.Incarnation == "" || state.IsUnusedRestore(); origin == nil && !isUnused {
				state.Incarnation = incarnation
			}
		})
	}}
}

// RestartForAdoption is RestartWithStore at a controller's request. status is that of the replica that stops.
func RestartForAdoption(storeID string, origin *shard.Origin, incarnation string, status shard.Status) error {
	restart := RestartWithStore(storeID, origin, incarnation)
	restart.FenceEvidence = shard.NewFenceEvidence(status, storeID)
	return restart
}

func updateState(directory *datadir.Directory, update func(*shard.DurableState)) error {
	state := directory.State()
	update(&state)
	return directory.SaveState(state)
}
