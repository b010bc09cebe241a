package backup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"example.com/cascade/internal/base/fsutil"
	"example.com/cascade/internal/disk/datadir"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	// epochGap separates a restored shard's epochs from the archived ones. The
	// source may have had later epochs than its archive shows, and a token from
	// them must not name a transaction of the restored history.
	epochGap = 1000
)

// Result describes restored data.
type Result struct {
	GTID gtid.GTID `json:"gtid"`
	// Hash and KeyCount are the state checksum that `cascade verify` also reports.
	Hash     string `json:"hash"`
	KeyCount uint64 `json:"key_count"`
}

// CheckEmpty returns an error if the data directory at layout has a log or storage.
func CheckEmpty(layout datadir.Layout) error {
	for _, path := range []string{layout.LogPath(), layout.StoragePath()} {
		exists, err := fsutil.Exists(layout.FS, path)
		if err != nil {
			return err
		}
		if exists {
			return fmt.Errorf("data_directory=%s already has data, and a restore never overwrites any", layout.Path)
		}
	}
	return nil
}

// Restore creates a node's data directory, which must have no data, as planned.
// It verifies each object's SHA-256 and the log's hash chain, and reads the whole
// resulting state. After a failure the directory still has no data.
func (p Plan) Restore(ctx context.Context, options datadir.Options, memoryBudget int64) (result Result, err error) {
	if err := CheckEmpty(datadir.Layout{FS: options.FS, Path: options.Path}); err != nil {
		return Result{}, err
	}
	directory, err := datadir.Open(options)
	if err != nil {
		return Result{}, err
	}
	defer func() { err = errors.Join(err, directory.Close()) }()
	staging := datadir.Layout{FS: options.FS, Path: directory.StagingPath()}
	if err := options.FS.RemoveAll(staging.Path); err != nil {
		return Result{}, err
	}
	if result, err = p.restoreStaging(ctx, staging, memoryBudget); err != nil {
		return Result{}, errors.Join(fmt.Errorf("restore data_directory=%s: %w", options.Path, err), options.FS.RemoveAll(staging.Path))
	}
	state := shard.DurableState{PromisedEpoch: p.highestEpoch + epochGap}
	if err := directory.SaveState(state); err != nil {
		return Result{}, err
	}
	if err := directory.InstallStaging(false); err != nil {
		return Result{}, err
	}
	// Store recovery names its source by incarnation, so the node must have one
	// before it first boots, and must then keep it (D2).
	state.Incarnation, state.BootCounter = "restored-"+rand.Text(), 1
	return result, directory.SaveState(state)
}

func (p Plan) restoreStaging(ctx context.Context, staging datadir.Layout, memoryBudget int64) (Result, error) {
	if err := p.downloadSnapshot(ctx, staging); err != nil {
		return Result{}, err
	}
	engine, err := storage.Open(storage.Options{FS: staging.FS, Directory: staging.StoragePath(), MemoryBudget: memoryBudget})
	if err != nil {
		return Result{}, err
	}
	result, err := p.restoreState(ctx, engine)
	end := engine.Applied()
	if err := errors.Join(err, engine.Close()); err != nil {
		return Result{}, err
	}
	log, err := wal.Open(wal.Options{FS: staging.FS, Directory: staging.LogPath()})
	if err != nil {
		return Result{}, err
	}
	return result, errors.Join(log.Reset(end), log.Close())
}

func (p Plan) downloadSnapshot(ctx context.Context, staging datadir.Layout) error {
	target, err := snapshot.NewTarget(staging.FS, staging.StoragePath(), p.Snapshot.Files)
	if err != nil {
		return err
	}
	parts, isSame := p.Snapshot.Parts, func(stored StoredPart, part snapshot.Part) bool { return stored.Part == part }
	if !slices.EqualFunc(parts, snapshot.Split(p.Snapshot.Files, snapshot.MaxPartSize), isSame) {
		return fmt.Errorf("the parts of snapshot=%s do not match its files", p.Snapshot.ID)
	}
	return snapshot.RunStreams(ctx, streamCount, len(parts), func(ctx context.Context, index int) error {
		return p.Repository.readObject(ctx, p.Repository.formatName(filesDirectory, parts[index].Object), func(contents io.Reader) error {
			return target.WritePart(parts[index].Part, func(output io.Writer) error { return parts[index].copyVerified(output, contents) })
		})
	})
}

func (p StoredPart) copyVerified(output io.Writer, contents io.Reader) error {
	hash := sha256.New()
	if _, err := io.CopyN(io.MultiWriter(hash, output), contents, p.Size); err != nil {
		return err
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != p.SHA256 {
		return fmt.Errorf("sha256=%s, expected %s", actual, p.SHA256)
	}
	return nil
}

// restoreState takes engine from the snapshot to the target, and checksums it.
func (p Plan) restoreState(ctx context.Context, engine *storage.Engine) (Result, error) {
	if actual, expected := engine.Applied().Position(), p.Snapshot.Checkpoint.Position(); actual != expected {
		return Result{}, fmt.Errorf("snapshot=%s opens at position=%s, expected %s", p.Snapshot.ID, actual, expected)
	}
	if err := p.replayLog(ctx, engine); err != nil {
		return Result{}, err
	}
	state, err := engine.NewSnapshot()
	if err != nil {
		return Result{}, err
	}
	checksum, err := state.Checksum(ctx)
	return Result{engine.Applied().Position().GTID, checksum.Hash, checksum.KeyCount}, errors.Join(err, state.Close())
}
