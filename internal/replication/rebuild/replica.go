package rebuild

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// ReplicaOptions is what a Replica needs of a running replica.
type ReplicaOptions struct {
	Engine      *storage.Engine
	Log         *wal.Log
	GetProgress func() shard.Progress
	IsDiskFull  func() bool
	// FindNeedyVoter returns another voter because of which this one must keep voting, or "".
	FindNeedyVoter func(context.Context) string
	FetchRecord    storage.RecordSource
	// ReportDamage gets the storage's present damage, or nil.
	ReportDamage       func(error)
	TransferLeadership func()
	// Stop ends the replica, and with it the context of each method.
	Stop func(cause error)
}

// Replica repairs and replaces the data of a running replica.
type Replica struct {
	rebuilder *Rebuilder
	directory *datadir.Directory
	options   ReplicaOptions
	// stagingMutex is held while a snapshot is fetched.
	stagingMutex sync.Mutex
	// heldSequence, unless nil, is the last sequence that the log may purge.
	heldSequence atomic.Pointer[gtid.Sequence]
}

// NewReplica returns the Replica for one run of the node's replica.
func (r *Rebuilder) NewReplica(options ReplicaOptions) *Replica {
	return &Replica{rebuilder: r, directory: r.options.Directory, options: options}
}

// GetPurgeLimit returns the last sequence that the log may purge.
func (r *Replica) GetPurgeLimit() gtid.Sequence {
	if held := r.heldSequence.Load(); held != nil {
		return *held
	}
	return math.MaxUint64
}

func (r *Replica) checkRoom(missingSize int64) error {
	return r.rebuilder.checkRoomBeside(missingSize, int64(r.options.Engine.Metrics().DiskBytes))
}

// Rebuild stops a replica that is errant or too far behind with the restart that replaces its log and its storage (T4, T6).
func (r *Replica) Rebuild(ctx context.Context, donors []string) {
	r.stagingMutex.Lock()
	defer r.stagingMutex.Unlock()
	log := r.options.Log
	epochs, err := r.rebuilder.fetchSnapshot(ctx, request{
		listDonors: func() []string { return donors }, checkRoom: r.checkRoom,
		validate: func(checkpoint gtid.Checkpoint) error {
			return ValidateForRebuild(checkpoint, log.Last().GTID, r.directory.State(), r.options.GetProgress().IsVoter)
		},
	})
	r.options.Stop(cmp.Or(err, RestartWithSnapshot(log.Last().GTID, r.options.Engine.AppliedSequence(), epochs)))
}

// replaceStorage replaces damaged storage, and keeps the log. Unless ctx ends first, it stops the replica.
func (r *Replica) replaceStorage(ctx context.Context) {
	r.options.TransferLeadership()
	for ctx.Err() == nil {
		r.stagingMutex.Lock()
		err := r.StageStorage(ctx)
		if err == nil {
			err = &lifecycle.RestartError{Reason: "replace damaged storage", Change: (*datadir.Directory).InstallStagedStorage}
		}
		if restart, isRestart := errors.AsType[*lifecycle.RestartError](err); isRestart {
			r.options.TransferLeadership()
			r.options.Stop(restart)
		} else if r.heldSequence.Store(nil); ctx.Err() == nil {
			r.rebuilder.options.Logger.Warn("replacing the damaged storage failed; trying again", "error", err)
		}
		r.stagingMutex.Unlock()
		wakeup.Sleep(ctx, retryDelay)
	}
}

// StageStorage fetches a snapshot from which the replica's own log continues.
func (r *Replica) StageStorage(ctx context.Context) error {
	_, err := r.rebuilder.fetchSnapshot(ctx, request{listDonors: r.rebuilder.options.ListDonors, checkRoom: func(missingSize int64) error {
		err := r.checkRoom(missingSize)
		if err == nil {
			r.heldSequence.Store(new(r.options.Log.Base()))
		}
		if errors.Is(err, errRemoveStorage) {
			if id := r.options.FindNeedyVoter(ctx); id != "" {
				return fmt.Errorf("%w beside the storage, which stays until voter=%s is healthy", ErrNoRoom, id)
			}
		}
		return err
	}})
	if err != nil {
		return err
	}
	checkpoint, err := storage.ReadCheckpoint(r.directory.FS, getStaging(r.directory).StoragePath())
	if err != nil {
		return err
	}
	position := checkpoint.Position()
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	if !wakeup.PollUntil(ctx, func() bool { return r.options.GetProgress().Commit >= position.Sequence }) {
		return fmt.Errorf("wait for the snapshot's position=%s: %w", position, ctx.Err())
	}
	if isContained, err := r.options.Log.Contains(position); !isContained {
		return errors.Join(fmt.Errorf("the log lacks the snapshot's position=%s", position), err)
	}
	return nil
}

// RunStagingCleanup removes the files of an abandoned snapshot. They stay while the node may want to resume it.
// If the disk is full, it also removes the corrupt storage in quarantine, which current storage has replaced.
func (r *Replica) RunStagingCleanup(ctx context.Context) error {
	logger := r.rebuilder.options.Logger
	for wakeup.Sleep(ctx, retryDelay) {
		progress := r.options.GetProgress()
		if !progress.Readable || time.Since(progress.CurrentAt) > retryDelay || r.options.Engine.Damage() != nil || !r.stagingMutex.TryLock() {
			continue
		}
		// A complete snapshot stops the replica before it unlocks the mutex.
		if ctx.Err() == nil {
			if err := r.directory.RemoveStaging(); err != nil {
				logger.Warn("remove an abandoned snapshot", "error", err)
			}
			if r.options.IsDiskFull() {
				if err := r.directory.RemoveQuarantinedStorage(); err != nil {
					logger.Warn("remove quarantined storage from a full disk", "error", err)
				}
			}
		}
		r.stagingMutex.Unlock()
	}
	return nil
}
