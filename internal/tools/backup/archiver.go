package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/replication/snapshot"
)

// auditIntervalCount is the number of archive intervals between two audits of Follow.
const auditIntervalCount = 120

// maxDonorListAge exceeds the duration of a listing, so that donors which fail at once do not each cost one.
const maxDonorListAge = 2 * nodeTimeout

// Source is the running shard that an Archiver backs up. Nodes implements it.
type Source interface {
	// ListDonors returns the shard's usable nodes, at least one, best first.
	ListDonors(context.Context) ([]Donor, error)
	Report(context.Context, nodeapi.BackupReport) error
}

// Options configures an Archiver.
type Options struct {
	Repository Repository
	// ShardCount is the cluster's before any split.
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
	// OnChild, unless nil, is called repeatedly with each shard whose fork the archived log has. It must not block.
	OnChild func(shard int)
	Logger  *slog.Logger
}

// Archiver backs up one shard. A repository must have one at a time.
type Archiver struct {
	options Options

	// mutex guards state, and is held while the generation is extended. It is never held during a listing.
	mutex sync.Mutex
	state archiveState

	// auditMutex serializes audits and pruning, and guards recentScope and observed.
	auditMutex  sync.Mutex
	recentScope catalogScope
	observed    observedSnapshot
	writeFailed wakeup.Signal
	// wasFull is set if a write has found no space since the last freeSpace.
	wasFull atomic.Bool
	// uploadMutex is held while a snapshot is stored. It is locked before auditMutex.
	uploadMutex sync.Mutex

	// exportedAt is when this process began its last stored snapshot, by the monotonic clock.
	exportedAt time.Time
	// reusableParts holds the parts of the newest snapshot, and of attempts that failed since.
	reusableParts sync.Map // snapshot.Part -> reusablePart
}

// archiveState is what an archiver knows about its repository.
type archiveState struct {
	// generation is the newest one. Its number is 0 if that is missing or unreadable.
	generation Generation
	// highestNumber is that of any generation, damaged ones included.
	highestNumber int
	// isEnded is set if no donor can continue generation.
	isEnded bool
	// newest is the newest snapshot, or zero if its parts or its log are incomplete. It is unknown until isAudited is set.
	newest    Snapshot
	isAudited bool
}

// isRestorable reports whether a verified snapshot leads to the end of the archive.
func (s archiveState) isRestorable() bool {
	return s.newest.IsVerified && s.newest.Generation == s.generation.Number
}

func (s archiveState) needsGeneration() bool { return s.generation.Number == 0 || s.isEnded }

// NewArchiver returns an archiver that continues what the repository holds.
func NewArchiver(ctx context.Context, options Options) (*Archiver, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler)).With("shard", options.Repository.Shard)
	var catalog Catalog
	err := catalog.readGenerations(ctx, options.Repository)
	generation, _ := catalog.FindGeneration(catalog.highestNumber)
	archiver := &Archiver{options: options, writeFailed: wakeup.New(), state: archiveState{generation: generation, highestNumber: catalog.highestNumber}}
	archiver.reportChildren(generation)
	return archiver, err
}

func (a *Archiver) getState() archiveState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.state
}

// BackUp takes a snapshot and archives the log up to now.
func (a *Archiver) BackUp(ctx context.Context) error {
	for _, runStep := range []func(context.Context) error{a.extendGeneration, a.audit, a.addSnapshot, a.archiveAndReport} {
		err := runStep(ctx)
		if a.recordFailure(err) && a.freeSpace(ctx) {
			err = runStep(ctx)
		}
		if err != nil {
			return errors.Join(err, a.discardUploadIfFull(ctx, err))
		}
	}
	return nil
}

// Follow archives the log, audits the repository and takes snapshots until ctx ends.
// The log waits for neither of the others. A failed step is logged and tried again.
func (a *Archiver) Follow(ctx context.Context) {
	var loops sync.WaitGroup
	loops.Go(func() { a.repeatStep(ctx, "archive the log", 1, 1, a.archiveAndReport) })
	loops.Go(func() { a.repeatStep(ctx, "audit the location", auditIntervalCount, 1, a.audit) })
	loops.Go(func() { a.repeatStep(ctx, "take a snapshot", 1, auditIntervalCount, a.addSnapshotIfDue) })
	loops.Go(func() { a.freeSpaceAfterFailures(ctx) })
	loops.Wait()
}

// repeatStep calls runStep every intervalCount archive intervals, and one interval after a failure.
// While the location fails, that delay doubles up to maxRetryCount intervals.
func (a *Archiver) repeatStep(ctx context.Context, name string, intervalCount, maxRetryCount int, runStep func(context.Context) error) {
	for retryCount := 1; ctx.Err() == nil; {
		nextAt := time.Now().Add(time.Duration(intervalCount) * a.options.ArchiveInterval)
		err := runStep(ctx)
		if a.recordFailure(err) {
			a.writeFailed.Notify()
			retryCount = min(2*retryCount, maxRetryCount)
		} else {
			retryCount = 1
		}
		if err != nil && ctx.Err() == nil {
			a.options.Logger.Error("backup failed; retrying", "step", name, "error", err)
			nextAt = time.Now().Add(time.Duration(retryCount) * a.options.ArchiveInterval)
		}
		wakeup.Sleep(ctx, time.Until(nextAt))
	}
}

// archiveAndReport extends the generation, and tells the nodes how far a restore would get.
// One that misses the first report learns of it from the voters; a later one only delays expiry.
func (a *Archiver) archiveAndReport(ctx context.Context) error {
	archiveErr := a.extendGeneration(ctx)
	state := a.getState()
	if !state.isAudited && state.generation.Number > 0 {
		return archiveErr
	}
	progress := nodeapi.NewPendingBackup()
	if state.isRestorable() {
		progress = nodeapi.BackupProgress{Archived: state.generation.End.Position().GTID, CurrentAt: state.generation.CurrentAt, SnapshotAt: state.newest.Time}
	}
	repository := a.options.Repository
	err := a.options.Source.Report(ctx, nodeapi.BackupReport{ClusterID: repository.ClusterID, Shard: repository.Shard, Progress: progress})
	if errors.Is(err, ErrMinorityReport) {
		return errors.Join(archiveErr, err)
	}
	if err != nil {
		a.options.Logger.Debug("cannot report the backup's progress to every node", "error", err)
	}
	return archiveErr
}

func (a *Archiver) addSnapshotIfDue(ctx context.Context) error {
	if !a.getState().isAudited {
		if err := a.audit(ctx); err != nil {
			return err
		}
	}
	state := a.getState()
	isRecent := time.Since(cmp.Or(a.exportedAt, state.newest.Time)).Abs() < a.options.SnapshotInterval
	if isRecent && state.isRestorable() && !state.needsGeneration() {
		return nil
	}
	if limit := a.options.SnapshotLimit; limit != nil {
		if err := limit.Acquire(ctx, 1); err != nil {
			return err
		}
		defer limit.Release(1)
	}
	err := a.addSnapshot(ctx)
	return errors.Join(err, a.discardUploadIfFull(ctx, err))
}

// addSnapshot stores a snapshot, audits the whole repository, and then deletes what has passed the retention.
func (a *Archiver) addSnapshot(ctx context.Context) error {
	err := a.tryDonors(ctx, func(donor Donor) error {
		err := a.takeSnapshot(ctx, donor)
		if snapshot.IsDiscontinuity(err) || isLocationError(err) {
			// The log was purged during the upload, or the store refused a request. Only this donor shares the uploaded parts.
			err = a.takeSnapshot(ctx, donor)
		}
		return err
	})
	if err != nil {
		return err
	}
	a.deleteUnfinishedObjects(ctx)
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	a.recentScope = catalogScope{}
	catalog, err := a.auditLocked(ctx)
	if err == nil && !a.getState().isRestorable() {
		err = fmt.Errorf("%w: an object that the new snapshot needs is missing", ErrDamaged)
	}
	if err != nil || a.options.Retention == 0 {
		return err
	}
	return a.options.Repository.prune(ctx, catalog, a.getRetentionPolicy(), time.Since(a.exportedAt))
}

// tryDonors calls attempt once with each donor until it succeeds, or the location fails. After a slow failure it lists
// the donors again, since others may have gone silent too. Those come last, because they may still hold log that no other has.
func (a *Archiver) tryDonors(ctx context.Context, attempt func(Donor) error) error {
	donors, err := a.options.Source.ListDonors(ctx)
	if err != nil {
		return err
	}
	var failures []error
	listedAt, isTried := time.Now(), map[string]bool{}
	for ; len(donors) > 0; donors = donors[1:] {
		donor := donors[0]
		if isTried[donor.URL] {
			continue
		}
		isTried[donor.URL] = true
		err := attempt(donor)
		if err == nil || ctx.Err() != nil || isLocationError(err) {
			return err
		}
		a.options.Logger.Warn("donor failed; trying the next one", "donor", donor.URL, "error", err)
		failures = append(failures, err)
		if time.Since(listedAt) > maxDonorListAge {
			current, _ := a.options.Source.ListDonors(ctx) // After an error the earlier order stays.
			donors, listedAt = slices.Concat(donors[:1], current, donors[1:]), time.Now()
		}
	}
	return fmt.Errorf("all of donor_count=%d failed, the first with: %w", len(failures), failures[0])
}

func (a *Archiver) newClient(donor Donor) snapshot.Client {
	repository := a.options.Repository
	return snapshot.Client{HTTPClient: a.options.HTTPClient, URL: donor.URL, ClusterID: repository.ClusterID, Shard: repository.Shard}
}
