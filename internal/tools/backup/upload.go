package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/replication/snapshot"
)

// takeSnapshot stores a snapshot from donor, and archives the log meanwhile.
func (a *Archiver) takeSnapshot(ctx context.Context, donor Donor, startsGeneration bool) error {
	if donor.IsFirstRelease {
		return fmt.Errorf("donor=%s runs the first release, which cannot verify a snapshot; upgrade it", donor.URL)
	}
	return a.newClient(donor).WithSession(ctx, func(ctx context.Context, session *snapshot.Session) error {
		sequence := session.Checkpoint.Position().Sequence
		if startsGeneration {
			started := Generation{
				Number: a.highestNumber + 1, ShardCount: a.options.ShardCount, Start: sequence, End: session.Checkpoint, FormatVersion: donor.FormatVersion,
			}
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
		taken := Snapshot{
			ID: session.SessionID, Generation: a.generation.Number, Checkpoint: session.Checkpoint, Time: session.Time,
			Files: session.Files, Parts: parts, IsVerified: true,
		}
		repository := a.options.Repository
		if err := repository.writeDocument(ctx, repository.formatSnapshotName(taken.ID), a.generation.FormatVersion, taken); err != nil {
			return err
		}
		a.newest = taken
		a.storedParts.Clear()
		a.rememberParts(taken)
		a.options.Logger.Info("snapshot stored", "donor", donor.URL, "generation", taken.Generation,
			"gtid", taken.Checkpoint.Position().GTID.String(), "size", snapshot.SumSizes(taken.Files))
		return nil
	})
}

// uploadParts stores a session's files, and has the donor verify them. It ends
// with a read of the log from the same donor, which proves that the snapshot
// lies on the generation's history.
func (a *Archiver) uploadParts(ctx context.Context, donor Donor, session *snapshot.Session) ([]StoredPart, error) {
	parts := snapshot.Split(session.Files, snapshot.MaxPartSize)
	stored, filesDone := make([]StoredPart, len(parts)), make(chan struct{})
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(filesDone)
		err := snapshot.RunStreams(ctx, streamCount, len(parts), func(ctx context.Context, index int) (err error) {
			stored[index], err = a.uploadPart(ctx, session, parts[index], fmt.Sprintf("%s-%d", session.SessionID, index))
			return err
		})
		if err != nil {
			return err
		}
		return session.Verify(ctx)
	})
	group.Go(func() error {
		for {
			select {
			case <-filesDone:
				return a.archiveLog(ctx, donor)
			case <-time.After(a.options.ArchiveInterval):
				if err := a.archiveLog(ctx, a.refreshDonor(ctx, donor)); err != nil && ctx.Err() == nil {
					a.options.Logger.Warn("log archiving failed during a snapshot; retrying", "error", err)
				}
				a.reportProgress(ctx)
			}
		}
	})
	return stored, group.Wait()
}

// refreshDonor returns donor with a later CurrentAt, if it is still current.
func (a *Archiver) refreshDonor(ctx context.Context, donor Donor) Donor {
	donors, _ := a.options.Source.ListDonors(ctx) // The old time remains true.
	if index := slices.IndexFunc(donors, func(other Donor) bool { return other.URL == donor.URL }); index >= 0 {
		return donors[index]
	}
	return donor
}

// uploadPart stores part as object, unless the repository already has its contents.
func (a *Archiver) uploadPart(ctx context.Context, session *snapshot.Session, part snapshot.Part, object string) (StoredPart, error) {
	if candidate, found := a.storedParts.Load(part); found {
		stored := candidate.(StoredPart)
		if isReusable, err := a.checkReusable(ctx, session, stored); err != nil || isReusable {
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

// checkReusable reports whether both the donor and the repository still have
// the contents of stored. It reads the object, which may be months old.
func (a *Archiver) checkReusable(ctx context.Context, session *snapshot.Session, stored StoredPart) (bool, error) {
	if digest, err := session.GetDigest(ctx, stored.Part); err != nil || digest != stored.SHA256 {
		return false, err
	}
	repository := a.options.Repository
	err := repository.readObject(ctx, repository.formatName(filesDirectory, stored.Object), func(contents io.Reader) error {
		return stored.copyVerified(io.Discard, contents)
	})
	if errors.Is(err, ErrDamaged) {
		a.options.Logger.Warn("storing a damaged part again", "error", err)
		return false, nil
	}
	return err == nil, err
}

func (a *Archiver) rememberParts(s Snapshot) {
	for _, stored := range s.Parts {
		a.storedParts.LoadOrStore(stored.Part, stored)
	}
}
