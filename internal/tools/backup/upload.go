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

	"example.com/cascade/internal/replication/snapshot"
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
		parts, err := a.uploadParts(ctx, donor, session)
		if err != nil {
			return err
		}
		taken := Snapshot{session.SessionID, a.generation.Number, session.Checkpoint, session.Time, session.Files, parts}
		repository := a.options.Repository
		if err := repository.writeDocument(ctx, repository.formatSnapshotName(taken.ID), taken); err != nil {
			return err
		}
		a.setNewest(taken)
		a.options.Logger.Info("snapshot stored", "donor", donor.URL, "generation", taken.Generation,
			"gtid", taken.Checkpoint.Position().GTID.String(), "size", snapshot.SumSizes(taken.Files))
		return nil
	})
}

// uploadParts stores a session's files. It ends with a read of the log from the
// same donor, which proves that the snapshot lies on the generation's history.
func (a *Archiver) uploadParts(ctx context.Context, donor Donor, session *snapshot.Session) ([]StoredPart, error) {
	parts := snapshot.Split(session.Files, snapshot.MaxPartSize)
	stored, filesDone := make([]StoredPart, len(parts)), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(filesDone)
		return snapshot.RunStreams(ctx, streamCount, len(parts), func(ctx context.Context, index int) (err error) {
			stored[index], err = a.uploadPart(ctx, session, parts[index], fmt.Sprintf("%s-%d", session.SessionID, index))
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
	return stored, group.Wait()
}

// uploadPart stores part as object, unless the repository already has its contents.
func (a *Archiver) uploadPart(ctx context.Context, session *snapshot.Session, part snapshot.Part, object string) (StoredPart, error) {
	if candidate, found := a.storedParts.Load(part); found {
		digest, err := session.GetDigest(ctx, part)
		if stored := candidate.(StoredPart); err != nil || digest == stored.SHA256 {
			return stored, err
		}
	}
	stored, hash := StoredPart{Part: part, Object: object}, sha256.New()
	reader, writer := io.Pipe()
	copied := make(chan error, 1)
	go func() {
		err := session.CopyPart(ctx, part, io.MultiWriter(hash, writer))
		writer.CloseWithError(err)
		copied <- err
	}()
	repository := a.options.Repository
	err := repository.Store.Put(ctx, repository.formatName(filesDirectory, object), part.Size, reader)
	reader.Close()
	if copyErr := <-copied; err != nil || copyErr != nil {
		return StoredPart{}, cmp.Or(err, copyErr)
	}
	stored.SHA256 = hex.EncodeToString(hash.Sum(nil))
	a.storedParts.Store(part, stored)
	return stored, nil
}

func (a *Archiver) setNewest(newest Snapshot) {
	a.newest = newest
	a.storedParts.Clear()
	for _, stored := range newest.Parts {
		a.storedParts.Store(stored.Part, stored)
	}
}
