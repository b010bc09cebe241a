package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

// maxDonorLag is how long a snapshot's donor may take to reach the end of the archived log.
const maxDonorLag = 10 * time.Second

// reusablePart is a stored part that the next snapshot may share.
type reusablePart struct {
	StoredPart
	source partSource
	// isVerified is set if a donor has checked the file that these contents were part of.
	isVerified bool
}

// partSource identifies the contents of a donor's file without reading them.
type partSource struct {
	donorURL string
	file     snapshot.File
}

func mapSources(donorURL string, files []snapshot.File) map[string]partSource {
	sources := make(map[string]partSource, len(files))
	for _, file := range files {
		sources[file.Name] = partSource{donorURL, file}
	}
	return sources
}

// takeSnapshot stores a snapshot from donor, in a new generation if one is needed.
func (a *Archiver) takeSnapshot(ctx context.Context, donor Donor) error {
	a.uploadMutex.Lock()
	defer a.uploadMutex.Unlock()
	if err := a.extendGeneration(ctx); err != nil {
		return err
	}
	return a.newClient(donor).WithSession(ctx, func(ctx context.Context, session *snapshot.Session) error {
		exportedAt := time.Now()
		if err := a.prepareGeneration(ctx, donor, session.Checkpoint); err != nil {
			return err
		}
		parts, err := a.uploadParts(ctx, donor, session)
		if err != nil {
			return err
		}
		generation, err := a.confirmHistory(ctx, donor)
		if err != nil {
			return err
		}
		taken := Snapshot{
			ID: session.SessionID, Generation: generation.Number, Checkpoint: session.Checkpoint, Time: session.Time, LastFrameTime: session.LastFrameTime,
			Files: session.Files, Parts: parts, IsVerified: true, DonorURL: donor.URL,
		}
		repository := a.options.Repository
		if err := repository.writeDocument(ctx, repository.formatSnapshotName(taken.ID), generation.FormatVersion, taken); err != nil {
			return err
		}
		a.exportedAt = exportedAt
		a.reusableParts.Clear()
		a.updateReusableParts(taken, func(StoredPart) bool { return true })
		a.options.Logger.Info("snapshot stored", "donor", donor.URL, "generation", taken.Generation,
			"gtid", taken.Checkpoint.Position().GTID.String(), "size", snapshot.SumSizes(taken.Files))
		return nil
	})
}

// prepareGeneration ensures that the generation's log starts no later than checkpoint.
func (a *Archiver) prepareGeneration(ctx context.Context, donor Donor, checkpoint gtid.Checkpoint) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	sequence := checkpoint.Position().Sequence
	if a.state.needsGeneration() {
		err := a.saveGenerationLocked(ctx, Generation{
			Number: a.state.highestNumber + 1, ShardCount: a.options.ShardCount, Start: sequence, End: checkpoint,
			FormatVersion: donor.FormatVersion, Audit: a.state.generation.Audit,
		})
		a.state.isEnded = err != nil
		return err
	}
	if start := a.state.generation.Start; sequence < start {
		return fmt.Errorf("snapshot of donor=%s at sequence=%d precedes the archived log, which starts at sequence=%d", donor.URL, sequence, start)
	}
	return nil
}

// confirmHistory extends the generation from donor, which proves that donor's snapshot lies
// on the generation's history. The log may have come from a node that is ahead of donor.
func (a *Archiver) confirmHistory(ctx context.Context, donor Donor) (Generation, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return backoff.Retry(ctx, func() (Generation, error) {
		err := a.archiveLogLocked(ctx, donor)
		if snapshot.IsDiscontinuity(err) {
			err = backoff.Permanent(err)
		}
		return a.state.generation, err
	}, backoff.WithMaxElapsedTime(maxDonorLag))
}

// uploadParts stores a session's files, and has the donor verify those that have changed.
func (a *Archiver) uploadParts(ctx context.Context, donor Donor, session *snapshot.Session) ([]StoredPart, error) {
	parts, sources := snapshot.Split(session.Files, snapshot.MaxPartSize), mapSources(donor.URL, session.Files)
	results := make([]reusablePart, len(parts))
	err := snapshot.RunStreams(ctx, streamCount, len(parts), func(ctx context.Context, index int) (err error) {
		results[index], err = a.storePart(ctx, session, parts[index], sources[parts[index].Name], fmt.Sprintf("%s-%d", session.SessionID, index))
		return err
	})
	if err != nil {
		return nil, err
	}
	stored, verifiedSources := make([]StoredPart, len(parts)), maps.Clone(sources)
	for index, result := range results {
		if stored[index] = result.StoredPart; !result.isVerified {
			delete(verifiedSources, result.Name)
		}
	}
	return stored, session.Verify(ctx, slices.Collect(maps.Keys(verifiedSources)))
}

// storePart uploads part as object, unless the repository already has its contents.
func (a *Archiver) storePart(ctx context.Context, session *snapshot.Session, part snapshot.Part, source partSource, object string) (reusablePart, error) {
	if value, found := a.reusableParts.Load(part); found {
		candidate := value.(reusablePart)
		if candidate.source == source && source.file.ModifiedAtNs != 0 && candidate.isVerified {
			return candidate, nil
		}
		if digest, err := session.GetDigest(ctx, part); err != nil || digest == candidate.SHA256 {
			return reusablePart{StoredPart: candidate.StoredPart}, err
		}
	}
	stored, err := a.uploadPart(ctx, session, part, object)
	if err == nil {
		a.reusableParts.Store(part, reusablePart{StoredPart: stored})
	}
	return reusablePart{StoredPart: stored}, err
}

func (a *Archiver) uploadPart(ctx context.Context, session *snapshot.Session, part snapshot.Part, object string) (StoredPart, error) {
	stored, hash := StoredPart{Part: part, Object: object}, sha256.New()
	reader, writer := io.Pipe()
	copied := make(chan error, 1)
	go func() {
		err := session.CopyPart(ctx, part, io.MultiWriter(hash, writer))
		writer.CloseWithError(err)
		copied <- err
	}()
	repository := a.options.Repository
	err := repository.writeObject(ctx, repository.formatName(filesDirectory, object), part.Size, reader)
	reader.Close()
	if copyErr := <-copied; copyErr != nil && (err == nil || !errors.Is(copyErr, io.ErrClosedPipe)) {
		return StoredPart{}, copyErr // It has failed the write too.
	}
	if err != nil {
		return StoredPart{}, err
	}
	stored.SHA256 = hex.EncodeToString(hash.Sum(nil))
	return stored, nil
}

// updateReusableParts offers the intact parts of s to the next snapshot, and withdraws the others.
func (a *Archiver) updateReusableParts(s Snapshot, isIntact func(StoredPart) bool) {
	sources := mapSources(s.DonorURL, s.Files)
	for _, stored := range s.Parts {
		if reusable := (reusablePart{stored, sources[stored.Name], s.IsVerified}); isIntact(stored) {
			a.reusableParts.LoadOrStore(stored.Part, reusable)
		} else {
			a.reusableParts.CompareAndDelete(stored.Part, reusable)
		}
	}
}
