// Package rebuild gives a replica new data from another one. A rebuild replaces its log and its
// storage, a reinstallation only its storage, and a repair only the damaged bytes.
//
// The decisions open no socket and start no goroutine, so the simulator runs them too: which donor
// may serve (donor.go), which snapshot is accepted (accept.go), and what becomes of the node's own log
// (install.go, replaced.go). Rebuilder and Replica carry them out for a node.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

const retryDelay = 5 * time.Second

// errAbandoned makes the node an empty one, which a forced failover can count on. No donor may exist until then.
var errAbandoned = &lifecycle.RestartError{Reason: "start empty for a recovery", Change: func(directory *datadir.Directory) error {
	return directory.Quarantine("a recovery has fenced the node while it had no storage")
}}

// Options is what a Rebuilder needs of its node.
type Options struct {
	Directory *datadir.Directory
	// ListDonors returns the IDs of the other members, best first.
	ListDonors func() []string
	// NewFetchOptions returns how to reach the donors of listDonors, and how to open staged storage.
	NewFetchOptions func(listDonors func() []string) (snapshot.FetchOptions, error)
	// Forwarder, unless nil, passes on each snapshot for which MayForward holds.
	Forwarder   *snapshot.Forwarder
	MeasureRoom func() (Room, error)
	// ReportRoomError gets why a snapshot cannot be received now, or nil.
	ReportRoomError func(error)
	Logger          *slog.Logger
}

// Rebuilder fetches the snapshots of one node. It lives as long as the process.
type Rebuilder struct {
	options       Options
	isFetching    atomic.Bool
	snapshotCount atomic.Uint64
	// stopReinstallation ends the latest ReinstallStorage.
	stopReinstallation atomic.Pointer[context.CancelCauseFunc]
}

// New returns a Rebuilder.
func New(options Options) *Rebuilder { return &Rebuilder{options: options} }

// IsFetching reports whether the node is looking for a snapshot, or receiving one.
func (r *Rebuilder) IsFetching() bool { return r.isFetching.Load() }

// GetForwarder returns Options.Forwarder.
func (r *Rebuilder) GetForwarder() *snapshot.Forwarder { return r.options.Forwarder }

// GetSnapshotCount returns the number of snapshots received.
func (r *Rebuilder) GetSnapshotCount() uint64 { return r.snapshotCount.Load() }

// request selects a snapshot.
type request struct {
	listDonors func() []string
	// kept and validate may be nil.
	kept      *KeptLog
	validate  func(gtid.Checkpoint) error
	checkRoom func(missingSize int64) error
}

// fetchSnapshot fills the staging directory, and returns the epochs of its storage.
// While checkRoom returns ErrNoRoom, it reports that and waits.
func (r *Rebuilder) fetchSnapshot(ctx context.Context, selected request) ([]gtid.EpochRange, error) {
	r.isFetching.Store(true)
	defer r.isFetching.Store(false)
	defer r.options.ReportRoomError(nil)
	staging := getStaging(r.options.Directory)
	for {
		options, err := r.options.NewFetchOptions(selected.listDonors)
		if err != nil {
			return nil, err
		}
		options.FS, options.Directory, options.Logger, options.ValidateCheckpoint = staging.FS, staging.Path, r.options.Logger, selected.validate
		if options.Forwarder = r.options.Forwarder; !MayForward(selected.kept) {
			options.Forwarder, options.FollowerID = nil, ""
		}
		options.HTTPClient = selected.kept.WrapClient(options.HTTPClient)
		options.MakeRoom = func(missingSize int64) error {
			err := selected.checkRoom(missingSize)
			r.options.ReportRoomError(err)
			return err
		}
		if err = snapshot.Fetch(ctx, options); err == nil {
			r.snapshotCount.Add(1)
			return storage.ReadEpochRanges(staging.FS, staging.StoragePath())
		}
		if !errors.Is(err, ErrNoRoom) || !wakeup.Sleep(ctx, retryDelay) {
			return nil, fmt.Errorf("fetch a snapshot: %w", err)
		}
	}
}

// StageStorage fetches a snapshot for a directory without storage, and returns the epochs for InstallSnapshot.
func (r *Rebuilder) StageStorage(ctx context.Context) ([]gtid.EpochRange, error) {
	return r.fetchSnapshot(ctx, request{
		listDonors: r.options.ListDonors, kept: ReadKeptLog(r.options.Directory), checkRoom: r.checkRoomWithoutStorage,
		validate: func(checkpoint gtid.Checkpoint) error { return ValidateForReinstall(checkpoint, r.options.Directory) },
	})
}

// ReinstallStorage installs a snapshot after the storage was removed, while no replica runs.
// After AbandonReinstallation it returns a *lifecycle.RestartError.
func (r *Rebuilder) ReinstallStorage(ctx context.Context) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	r.stopReinstallation.Store(&stop)
	if err := r.options.Directory.RemoveStorage(); err != nil { // A crash may have interrupted it.
		return err
	}
	epochs, err := r.StageStorage(ctx)
	switch {
	case errors.Is(context.Cause(ctx), errAbandoned):
		return errAbandoned
	case ctx.Err() != nil:
		return nil //nolint:nilerr // The next start continues.
	case err != nil:
		return err
	}
	return InstallSnapshot(r.options.Directory, epochs)
}

// AbandonReinstallation ends a running ReinstallStorage, so that the node starts empty. It returns false if none has ever started.
func (r *Rebuilder) AbandonReinstallation() bool {
	stop := r.stopReinstallation.Load()
	if stop != nil {
		(*stop)(errAbandoned)
	}
	return stop != nil
}
