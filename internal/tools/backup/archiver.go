package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/replication/snapshot"
)

// auditIntervalCount is after how many archive intervals Follow lists the
// repository again, to notice objects that have gone missing.
const auditIntervalCount = 120

// Source is the running shard that an Archiver backs up. Nodes implements it.
type Source interface {
	// ListDonors returns the shard's usable nodes, at least one, best first.
	ListDonors(context.Context) ([]Donor, error)
	Report(context.Context, nodeapi.BackupReport) error
}

// Options configures an Archiver.
type Options struct {
	Repository Repository
	ShardCount int
	HTTPClient *http.Client
	Source     Source
	// ArchiveInterval separates two reads of the log, and so bounds what a backup lacks.
	ArchiveInterval time.Duration
	// SnapshotInterval is the age at which Follow replaces the newest snapshot.
	SnapshotInterval time.Duration
	// Retention is how far back a restore must be able to go. Zero keeps everything.
	Retention time.Duration
	// SnapshotLimit, unless nil, bounds the concurrent snapshots of the
	// archivers that Follow with it. The others keep archiving their logs.
	SnapshotLimit *semaphore.Weighted
	Logger        *slog.Logger
}

// Archiver backs up one shard. A repository must have one at a time.
type Archiver struct {
	options Options
	// generation is the newest one. Its number is 0 in an empty repository.
	generation Generation
	// highestNumber is that of any generation, damaged ones included.
	highestNumber int
	// newest is the newest snapshot, or zero if its parts or its log are incomplete.
	newest    Snapshot
	auditedAt time.Time

	// storedParts holds the parts that the next snapshot may share, from the
	// newest snapshot and from attempts that failed since.
	storedParts sync.Map // snapshot.Part -> StoredPart
}

// NewArchiver returns an archiver that continues what the repository holds.
func NewArchiver(ctx context.Context, options Options) (*Archiver, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("shard", options.Repository.Shard)
	a := &Archiver{options: options}
	return a, a.audit(ctx)
}

// audit replaces what the archiver remembers with what the repository holds.
func (a *Archiver) audit(ctx context.Context) error {
	catalog, err := a.options.Repository.ReadCatalog(ctx)
	if err != nil {
		return err
	}
	for _, damage := range catalog.Damage {
		a.options.Logger.Warn("the backup location is damaged", "damage", damage)
	}
	a.auditedAt, a.highestNumber, a.newest = time.Now(), catalog.highestNumber, Snapshot{}
	a.generation, _ = catalog.FindGeneration(catalog.highestNumber)
	if count := len(catalog.Snapshots); count > 0 {
		newest := catalog.Snapshots[count-1]
		a.rememberParts(newest)
		if newest.Generation == a.generation.Number && catalog.findReach(newest) == a.generation.getSequence() {
			a.newest = newest
		}
	}
	return nil
}

// isRestorable reports whether a verified snapshot leads to the end of the archive.
func (a *Archiver) isRestorable() bool {
	return a.newest.IsVerified && a.newest.Generation == a.generation.Number
}

// BackUp takes a snapshot and archives the log up to now.
func (a *Archiver) BackUp(ctx context.Context) error {
	isContinuous, err := a.extendGeneration(ctx)
	if err != nil {
		return err
	}
	if err := a.addSnapshot(ctx, !isContinuous); err != nil {
		return err
	}
	if _, err := a.extendGeneration(ctx); err != nil {
		return err
	}
	if err := a.audit(ctx); err != nil {
		return err
	}
	if a.reportProgress(ctx); !a.isRestorable() {
		return fmt.Errorf("%w: an object that the new snapshot needs is missing", ErrDamaged)
	}
	return nil
}

// reportProgress tells the nodes how far a restore would get. One that misses a
// report only expires payments later, and shows an older backup in its metrics.
func (a *Archiver) reportProgress(ctx context.Context) {
	progress := nodeapi.BackupProgress{CurrentAt: time.Unix(0, 0), SnapshotAt: time.Unix(0, 0)}
	if a.isRestorable() {
		progress = nodeapi.BackupProgress{Archived: a.generation.End.Position().GTID, CurrentAt: a.generation.CurrentAt, SnapshotAt: a.newest.Time}
	}
	repository := a.options.Repository
	if err := a.options.Source.Report(ctx, nodeapi.BackupReport{ClusterID: repository.ClusterID, Shard: repository.Shard, Progress: progress}); err != nil {
		a.options.Logger.Debug("cannot report the backup's progress to every node", "error", err)
	}
}

// Follow archives the log and takes snapshots until ctx ends. It logs failures
// and tries again at the next interval.
func (a *Archiver) Follow(ctx context.Context) {
	for ticks := time.Tick(a.options.ArchiveInterval); ; {
		if err := a.runInterval(ctx); err != nil && ctx.Err() == nil {
			a.options.Logger.Error("backup failed; retrying", "error", err, "current_at", a.generation.CurrentAt)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (a *Archiver) runInterval(ctx context.Context) error {
	if time.Since(a.auditedAt) > auditIntervalCount*a.options.ArchiveInterval {
		if err := a.audit(ctx); err != nil {
			return err
		}
	}
	isContinuous, err := a.extendGeneration(ctx)
	a.reportProgress(ctx)
	hasRecentSnapshot := a.isRestorable() && time.Since(a.newest.Time) < a.options.SnapshotInterval
	if err != nil || isContinuous && hasRecentSnapshot {
		return err
	}
	if limit := a.options.SnapshotLimit; limit != nil {
		if !limit.TryAcquire(1) {
			return nil
		}
		defer limit.Release(1)
	}
	return a.addSnapshot(ctx, !isContinuous)
}

// extendGeneration archives the log up to now. It returns false if there is no
// generation, or if no donor can ever continue it.
func (a *Archiver) extendGeneration(ctx context.Context) (isContinuous bool, err error) {
	if a.generation.Number == 0 {
		return false, nil
	}
	attemptCount, discontinuityCount := 0, 0
	err = a.tryDonors(ctx, func(donor Donor) error {
		err := a.archiveLog(ctx, donor)
		if attemptCount++; snapshot.IsDiscontinuity(err) {
			discontinuityCount++
		}
		return err
	})
	if attemptCount == 0 || discontinuityCount < attemptCount || ctx.Err() != nil {
		return true, err
	}
	a.options.Logger.Warn("no node can continue the archived log; a new generation is needed", "error", err)
	return false, nil
}

// addSnapshot stores a snapshot, and then deletes what has passed the retention.
func (a *Archiver) addSnapshot(ctx context.Context, needsGeneration bool) error {
	oldNumber := a.generation.Number
	err := a.tryDonors(ctx, func(donor Donor) error {
		return a.takeSnapshot(ctx, donor, needsGeneration && a.generation.Number == oldNumber)
	})
	if err != nil || a.options.Retention == 0 {
		return err
	}
	return a.options.Repository.prune(ctx, time.Now().Add(-a.options.Retention))
}

// tryDonors calls attempt with each donor until it succeeds.
func (a *Archiver) tryDonors(ctx context.Context, attempt func(Donor) error) error {
	donors, err := a.options.Source.ListDonors(ctx)
	if err != nil {
		return err
	}
	var failures []error
	for _, donor := range donors {
		err := attempt(donor)
		if err == nil || ctx.Err() != nil {
			return err
		}
		a.options.Logger.Warn("donor failed; trying the next one", "donor", donor.URL, "error", err)
		failures = append(failures, err)
	}
	return fmt.Errorf("all of donor_count=%d failed, the first with: %w", len(donors), failures[0])
}

func (a *Archiver) newClient(donor Donor) snapshot.Client {
	repository := a.options.Repository
	return snapshot.Client{HTTPClient: a.options.HTTPClient, URL: donor.URL, ClusterID: repository.ClusterID, Shard: repository.Shard}
}

// archiveLog extends the generation with the frames that donor knows to be committed.
func (a *Archiver) archiveLog(ctx context.Context, donor Donor) error {
	var pending []byte
	extended := a.generation
	extended.FormatVersion = max(extended.FormatVersion, donor.FormatVersion)
	storePending := func() error {
		err := a.storeChunk(ctx, pending, extended)
		pending = pending[:0]
		return err
	}
	var storeErr error
	readErr := a.newClient(donor).ReadLog(ctx, extended.End.Position(), func(next frame.Frame) error {
		pending, extended.End = append(pending, next...), next.Extend(extended.End)
		extended.CurrentAt = chooseLater(extended.CurrentAt, next.Time())
		if len(pending) >= maxChunkSize {
			storeErr = storePending()
		}
		return storeErr
	})
	if storeErr != nil || readErr != nil && len(pending) == 0 {
		return readErr
	}
	if readErr == nil {
		extended.CurrentAt = chooseLater(extended.CurrentAt, donor.CurrentAt)
	}
	return errors.Join(readErr, storePending())
}

// storeChunk stores the frames that extend the generation to extended, and then extended.
func (a *Archiver) storeChunk(ctx context.Context, frames []byte, extended Generation) error {
	repository := a.options.Repository
	if len(frames) > 0 {
		encoder, err := getEncoder()
		if err != nil {
			return err
		}
		compressed := encoder.EncodeAll(frames, nil)
		name := fmt.Sprintf(chunkNameFormat, a.generation.End.Position().Sequence+1, extended.End.Position().Sequence)
		err = repository.Store.Put(ctx, repository.formatLogName(extended.Number, name), int64(len(compressed)), bytes.NewReader(compressed))
		if err != nil {
			return err
		}
	}
	if err := repository.writeDocument(ctx, repository.formatGenerationName(extended.Number), extended.FormatVersion, extended); err != nil {
		return err
	}
	a.generation, a.highestNumber = extended, extended.Number
	return nil
}

func chooseLater(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b.UTC()
}
