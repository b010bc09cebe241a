package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

// Result describes restored data.
type Result struct {
	GTID gtid.GTID `json:"gtid"`
	// Hash and KeyCount are the state checksum that `cascade verify` also reports.
	Hash     string `json:"hash"`
	KeyCount uint64 `json:"key_count"`
}

// restoreProgress is saved in the data directory, so that a restore resumes.
type restoreProgress struct {
	SourceCluster string    `json:"source_cluster"`
	Last          gtid.GTID `json:"last"`
	// SnapshotID names the snapshot in the staging directory. Once that is
	// downloaded, the log is applied to it in place.
	SnapshotID   string `json:"snapshot_id"`
	IsDownloaded bool   `json:"is_downloaded"`
	// Result is set once the staging directory is complete.
	Result *Result `json:"result,omitempty"`
	// Channels is set with Result.
	Channels channel.State `json:"channels"`
}

// CheckDestination returns an error if the data directory of options has any
// data but the unused result of this plan, for the same cluster and shard.
func (p Plan) CheckDestination(options datadir.Options) error {
	_, _, err := p.readProgress(options)
	return err
}

func (p Plan) readProgress(options datadir.Options) (progress restoreProgress, isInstalled bool, err error) {
	layout := datadir.Layout{FS: options.FS, Path: options.Path}
	// Progress that is unreadable or of another plan only costs work.
	if err := layout.ReadMetadata(datadir.RestoreFile, &progress); err != nil || progress.SourceCluster != p.Repository.ClusterID || progress.Last != p.Last {
		progress = restoreProgress{SourceCluster: p.Repository.ClusterID, Last: p.Last}
	}
	hasLog, logErr := fsutil.Exists(layout.FS, layout.LogPath())
	hasStorage, storageErr := fsutil.Exists(layout.FS, layout.StoragePath())
	if err := errors.Join(logErr, storageErr); err != nil || !hasLog && !hasStorage {
		return progress, false, err
	}
	if state, err := layout.ReadState(); err != nil || state.StoreID != "" || progress.Result == nil {
		return progress, false, fmt.Errorf("data_directory=%s already has data, and a restore never overwrites any", layout.Path)
	}
	identity, err := layout.ReadIdentity()
	if err != nil {
		return progress, false, fmt.Errorf("data_directory=%s already has data, whose identity is unreadable: %w", layout.Path, err)
	}
	if identity.ClusterID != options.ClusterID || identity.Shard != options.Shard {
		return progress, false, fmt.Errorf("data_directory=%s already has data, restored for cluster_id=%s shard=%d; empty it to restore for cluster_id=%s shard=%d",
			layout.Path, identity.ClusterID, identity.Shard, options.ClusterID, options.Shard)
	}
	return progress, true, nil
}

// Staged is restored data that no node uses before Install. It locks its data directory until Close.
type Staged struct {
	Result
	// Channels holds the ends of the shard's channels at the target.
	Channels channel.State

	directory   *datadir.Directory
	state       shard.DurableState
	isInstalled bool
}

// Stage fills the staging area of a node's data directory as planned. It verifies each object's
// SHA-256, storage's own checksums and the log's hash chain, and takes an older
// snapshot in place of a damaged one. After a failure the directory has no data
// that a node would use, and the same call resumes the work.
func (p Plan) Stage(ctx context.Context, options datadir.Options, memoryBudget int64) (*Staged, error) {
	progress, isInstalled, err := p.readProgress(options)
	if err != nil {
		return nil, err
	}
	directory, err := datadir.Open(options)
	if err != nil {
		return nil, err
	}
	r := &restorer{
		shard: options.Shard,
		Plan:  p, directory: directory, staging: datadir.Layout{FS: options.FS, Path: directory.StagingPath()},
		progress: progress, memoryBudget: memoryBudget, logger: cmp.Or(options.Logger, slog.New(slog.DiscardHandler)),
	}
	if !isInstalled {
		if err := r.stageTarget(ctx); err != nil {
			return nil, errors.Join(fmt.Errorf("restore data_directory=%s: %w", options.Path, err), directory.Close())
		}
	}
	// The source may have had later epochs than its archive shows, and a token
	// from them must not name a transaction of the restored history.
	state := shard.DurableState{PromisedEpoch: p.highestEpoch.NextGeneration()}
	// Only a controller activates a later version, because an operator may hold it.
	state.FormatVersion = max(p.Generation.FormatVersion, shard.MinFormatVersion)
	return &Staged{Result: *r.progress.Result, Channels: r.progress.Channels, directory: directory, state: state, isInstalled: isInstalled}, nil
}

// Install makes s the data of its node.
func (s *Staged) Install() error {
	if !s.isInstalled {
		if err := s.directory.SaveState(s.state); err != nil {
			return err
		}
		if err := s.directory.InstallStaging(false); err != nil {
			return err
		}
	}
	// Store recovery names its source by incarnation, so the node must have one
	// before it first boots, and must then keep it (D2).
	s.state.Incarnation, s.state.BootCounter = shard.RestoredPrefix+rand.Text(), 1
	return s.directory.SaveState(s.state)
}

// Close unlocks the data directory.
func (s *Staged) Close() error { return s.directory.Close() }

// restorer carries out a plan in one data directory.
type restorer struct {
	Plan
	directory    *datadir.Directory
	staging      datadir.Layout
	progress     restoreProgress
	shard        int
	memoryBudget int64
	logger       *slog.Logger
}

func (r *restorer) stageTarget(ctx context.Context) (err error) {
	// An earlier attempt has found the snapshots before its own to be damaged.
	first := max(slices.IndexFunc(r.Snapshots, func(s Snapshot) bool { return s.ID == r.progress.SnapshotID }), 0)
	for _, source := range slices.Concat(r.Snapshots[first:], r.Snapshots[:first]) {
		if err = r.stageSnapshot(ctx, source); !errors.Is(err, ErrDamaged) && !errors.Is(err, storage.ErrCorrupt) {
			break
		}
		r.logger.Warn("snapshot is damaged; trying an older one", "snapshot", source.ID, "error", err)
	}
	if err != nil {
		return err
	}
	result, err := r.stageLog(ctx)
	if errors.Is(err, storage.ErrCorrupt) {
		return errors.Join(err, r.staging.FS.RemoveAll(r.staging.Path)) // The local copy is of no further use.
	}
	if err != nil {
		return err
	}
	r.progress.Result = &result
	return r.saveProgress()
}

func (r *restorer) saveProgress() error {
	return r.directory.WriteMetadata(datadir.RestoreFile, r.progress)
}

func (r *restorer) stageSnapshot(ctx context.Context, source Snapshot) error {
	exists, err := fsutil.Exists(r.staging.FS, r.staging.StoragePath())
	if err != nil || exists && r.progress.IsDownloaded && r.progress.SnapshotID == source.ID {
		return err
	}
	r.progress.SnapshotID, r.progress.IsDownloaded, r.progress.Result = source.ID, false, nil
	if err := r.saveProgress(); err != nil {
		return err
	}
	if err := r.getSnapshotRepository().downloadSnapshot(ctx, source, r.staging); err != nil {
		return fmt.Errorf("download snapshot=%s: %w", source.ID, err)
	}
	r.progress.IsDownloaded = true
	return r.saveProgress()
}

// openStorage opens the staged storage, and limits its background work to the disk's free space.
func (r *restorer) openStorage() (*storage.Engine, error) {
	usage, err := fsutil.MeasureSpace(r.staging.FS, r.staging.Path)
	if err != nil {
		return nil, err
	}
	return storage.Open(storage.Options{
		FS: r.staging.FS, Directory: r.staging.StoragePath(), MemoryBudget: r.memoryBudget, DiskSize: int64(usage.UsedBytes + usage.AvailBytes),
		GetAvailableSize: func() int64 {
			current, _ := fsutil.MeasureSpace(r.staging.FS, r.staging.Path) // A failure counts as no free space.
			return int64(current.AvailBytes)
		},
	})
}

// stageLog takes the staged storage to the target, and gives it an empty log.
func (r *restorer) stageLog(ctx context.Context) (result Result, err error) {
	engine, err := r.openStorage()
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, engine.Close()) }()
	if err := r.replayLog(ctx, engine); err != nil {
		return Result{}, err
	}
	if r.progress.Channels, err = command.ReadChannels(engine, r.shard); err != nil {
		return Result{}, err
	}
	state, err := engine.NewSnapshot()
	if err != nil {
		return Result{}, err
	}
	checksum, err := state.Checksum(ctx)
	if err := errors.Join(err, state.Close()); err != nil {
		return Result{}, err
	}
	return Result{r.Last, checksum.Hash, checksum.KeyCount}, wal.Create(r.staging.FS, r.staging.LogPath(), engine.Applied())
}
