package backup

import (
	"context"
	"errors"
	"maps"
	"path"
	"strings"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/base/wakeup"
)

// A full location takes no snapshot, so pruning must not depend on one, or on any other write.

// clockDirectory holds an empty object for as long as it takes to read the store's clock.
const clockDirectory = "clock"

// observedSnapshot says since when this process has known the newest complete snapshot, by the monotonic clock.
type observedSnapshot struct {
	id    string
	since time.Time
}

// freeSpaceAfterFailures calls freeSpace after a failed write, at most once in each audit interval.
func (a *Archiver) freeSpaceAfterFailures(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.writeFailed:
			a.freeSpace(ctx)
			wakeup.Sleep(ctx, auditIntervalCount*a.options.ArchiveInterval)
		}
	}
}

// recordFailure reports whether the location has caused err, and notes for freeSpace whether it is full.
func (a *Archiver) recordFailure(err error) bool {
	if isLocationFull(err) {
		a.wasFull.Store(true)
	}
	return isLocationError(err)
}

func isLocationFull(err error) bool { return isLocationError(err) && objectstore.IsFull(err) }

// freeSpace deletes what has passed the retention since the last snapshot and, from a full
// location, what interrupted uploads have left. It reports whether that may have freed space.
func (a *Archiver) freeSpace(ctx context.Context) (mayHaveFreed bool) {
	// An upload in progress deletes those itself if it fails.
	if a.wasFull.Swap(false) && a.uploadMutex.TryLock() {
		err := a.deleteUnusedParts(ctx, true)
		a.uploadMutex.Unlock()
		if mayHaveFreed = true; err != nil {
			a.options.Logger.Warn("cannot delete interrupted uploads from the full location", "error", err)
		}
	}
	if a.options.Retention == 0 {
		return mayHaveFreed
	}
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	names, err := a.listExpiredSinceSnapshot(ctx)
	if err == nil {
		err = a.options.Repository.deleteObjects(ctx, names)
	}
	if err != nil {
		a.options.Logger.Warn("cannot prune the location after a failed write", "error", err)
		return mayHaveFreed
	}
	a.options.Logger.Info("pruned the location after a failed write", "deleted_object_count", len(names))
	return mayHaveFreed || len(names) > 0
}

func (a *Archiver) listExpiredSinceSnapshot(ctx context.Context) ([]string, error) {
	a.recentScope = catalogScope{}
	catalog, err := a.readVerifiedCatalog(ctx)
	if err != nil || len(catalog.Snapshots) == 0 {
		return nil, err
	}
	repository, newest := a.options.Repository, catalog.Snapshots[len(catalog.Snapshots)-1]
	// If the store refuses even an empty object, its last write is the latest time that it is known to have reached.
	if storeTime, err := repository.readStoreClock(ctx); err == nil {
		catalog.storeTime = storeTime
	}
	// The wall clocks count as in findOldestNeeded.
	age := max(min(time.Since(newest.Time), catalog.storeTime.Sub(newest.storedAt), 2*a.options.SnapshotInterval), time.Since(a.observed.since))
	// A later part may belong to an upload in progress.
	maps.DeleteFunc(catalog.listedParts, func(_ string, object objectstore.Object) bool { return object.ModifiedAt.After(newest.storedAt) })
	return repository.listExpiredObjects(ctx, catalog, a.getRetentionPolicy(), age)
}

func (r Repository) readStoreClock(ctx context.Context) (time.Time, error) {
	name := r.formatName(clockDirectory, "now")
	if err := r.Store.Put(ctx, name, 0, strings.NewReader("")); err != nil {
		return time.Time{}, err
	}
	objects, err := r.Store.List(ctx, r.formatName(clockDirectory), path.Base(name))
	if err = errors.Join(err, r.Store.Delete(ctx, name)); len(objects) == 0 {
		return time.Time{}, errors.Join(err, errors.New("the store does not list object="+name))
	}
	return objects[0].ModifiedAt, err
}

// discardUploadIfFull deletes the parts of a snapshot for which cause shows that it does not fit, and those of
// interrupted uploads. They would keep the space from the log and the next snapshot. No upload may be in progress.
func (a *Archiver) discardUploadIfFull(ctx context.Context, cause error) error {
	if !isLocationFull(cause) {
		return nil
	}
	return a.deleteUnusedParts(ctx, false)
}

// deleteUnusedParts deletes unfinished objects, and the parts that no snapshot names. With keepReusable,
// it spares those that this process can add to its next snapshot. No upload may be in progress.
// That of a second process, which a repository must not have, would fail its own audit.
func (a *Archiver) deleteUnusedParts(ctx context.Context, keepReusable bool) error {
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	repository := a.options.Repository
	a.deleteUnfinishedObjects(ctx)
	parts, err := repository.listPartObjects(ctx)
	if err != nil {
		return err
	}
	var catalog Catalog
	// An unreadable description may refer to any part.
	if err := catalog.readSnapshots(ctx, repository, catalogScope{}); err != nil || len(catalog.damagedSnapshots) > 0 {
		return err
	}
	isUsed := map[string]bool{}
	for _, s := range catalog.listedSnapshots {
		maps.Copy(isUsed, catalog.listPartNames(s.ID))
	}
	for key, value := range a.reusableParts.Range {
		if object := value.(reusablePart).Object; keepReusable {
			isUsed[object] = true
		} else if !isUsed[object] {
			a.reusableParts.Delete(key)
		}
	}
	var names []string
	for _, part := range parts {
		if !isUsed[path.Base(part.Name)] {
			names = append(names, part.Name)
		}
	}
	return repository.deleteObjects(ctx, names)
}

// deleteUnfinishedObjects only logs a failure, which must not keep other objects from being deleted.
func (a *Archiver) deleteUnfinishedObjects(ctx context.Context) {
	repository := a.options.Repository
	for _, directory := range []string{filesDirectory, logDirectory, snapshotsDirectory, generationsDirectory} {
		if err := repository.Store.DeleteUnfinished(ctx, repository.formatName(directory)); err != nil {
			a.options.Logger.Warn("cannot delete unfinished objects", "error", err)
		}
	}
}
