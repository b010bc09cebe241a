package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/snapshot"
)

// takeSnapshot stores a snapshot from donor, and archives the log meanwhile.
func (a *Archiver) takeSnapshot(ctx context.Context, donor Donor, startsGeneration bool) error {
	return a.newClient(donor).WithSession(ctx, func(ctx context.Context, session *snapshot.Session) error {
		sequence := session.Checkpoint.Position().Sequence
		if startsGeneration {
			started := Generation{Number: a.generation.Number + 1, ShardCount: a.options.ShardCount, Start: sequence, End: session.Checkpoint}
			if err := a.storeChunk(ctx, nil, started); err != nil {
				return err
			}
		}
		if sequence < a.generation.Start {
			return fmt.Errorf("snapshot of donor=%s at sequence=%d precedes the archived log, which starts at sequence=%d",
				donor.URL, sequence, a.generation.Start)
		}
		taken := Snapshot{
			ID: session.SessionID, Generation: a.generation.Number, Checkpoint: session.Checkpoint, Time: session.Time,
			Files: make([]StoredFile, len(session.Files)),
		}
		if err := a.uploadFiles(ctx, donor, session, taken.Files); err != nil {
			return err
		}
		repository := a.options.Repository
		if err := repository.writeDocument(ctx, repository.formatSnapshotName(taken.ID), taken); err != nil {
			return err
		}
		a.setNewest(taken)
		a.options.Logger.Info("snapshot stored", "donor", donor.URL, "generation", taken.Generation,
			"gtid", taken.Checkpoint.Position().GTID.String(), "size", taken.SumSizes())
		return nil
	})
}

// uploadFiles fills in stored. It ends with a read of the log from the same
// donor, which proves that the snapshot lies on the generation's history.
func (a *Archiver) uploadFiles(ctx context.Context, donor Donor, session *snapshot.Session, stored []StoredFile) error {
	group, ctx := errgroup.WithContext(ctx)
	filesDone := make(chan struct{})
	group.Go(func() error {
		defer close(filesDone)
		return session.ForEachFile(ctx, streamCount, func(ctx context.Context, index int) (err error) {
			stored[index], err = a.uploadFile(ctx, session, index)
			return err
		})
	})
	group.Go(func() error {
		for {
			select {
			case <-filesDone:
				return a.archiveLog(ctx, donor)
			case <-time.After(a.options.ArchiveInterval):
				if err := a.archiveLog(ctx, donor); err != nil && ctx.Err() == nil {
					a.options.Logger.Warn("log archiving failed during a snapshot; retrying", "error", err)
				}
			}
		}
	})
	return group.Wait()
}

// uploadFile stores a file, unless the repository already has its contents.
func (a *Archiver) uploadFile(ctx context.Context, session *snapshot.Session, index int) (StoredFile, error) {
	file := session.Files[index]
	if candidate, found := a.storedFiles.Load(file); found {
		digest, err := session.GetDigest(ctx, index, file.Size)
		if stored := candidate.(StoredFile); err != nil || digest == stored.SHA256 {
			return stored, err
		}
	}
	stored, hash := StoredFile{File: file, Object: fmt.Sprintf("%s-%d", session.SessionID, index)}, sha256.New()
	reader, writer := io.Pipe()
	copied := make(chan error, 1)
	go func() {
		err := session.CopyFile(ctx, index, 0, io.MultiWriter(hash, writer))
		writer.CloseWithError(err)
		copied <- err
	}()
	repository := a.options.Repository
	err := repository.Store.Put(ctx, repository.formatName(filesDirectory, stored.Object), file.Size, reader)
	reader.Close()
	if copyErr := <-copied; err != nil || copyErr != nil {
		return StoredFile{}, cmp.Or(err, copyErr)
	}
	stored.SHA256 = hex.EncodeToString(hash.Sum(nil))
	a.storedFiles.Store(file, stored)
	return stored, nil
}

func (a *Archiver) setNewest(newest Snapshot) {
	a.newest = newest
	a.storedFiles.Clear()
	for _, stored := range newest.Files {
		a.storedFiles.Store(stored.File, stored)
	}
}
