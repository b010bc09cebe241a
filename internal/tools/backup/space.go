package backup

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/base/wakeup"
)

// A full location takes no snapshot, so pruning must not depend on one, or on any other write.

// clockDirectory holds an empty object for as long as it takes to read the store's clock.
const clockDirectory = "clock"

// maxUploadDuration is the age, unless the retention is shorter, from which a part of no snapshot counts as that of an interrupted upload.
const maxUploadDuration = 24 * time.Hour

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

// freeSpace deletes what has passed the retention since the last snapshot, and reports whether there was any.
func (a *Archiver) freeSpace(ctx context.Context) bool {
	if a.options.Retention == 0 {
		return false
	}
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	names, err := a.listExpiredSinceSnapshot(ctx)
	if err == nil {
		err = a.options.Repository.deleteObjects(ctx, names)
	}
	if err != nil {
		a.options.Logger.Warn("cannot prune the location after a failed write", "error", err)
		return false
	}
	a.options.Logger.Info("pruned the location after a failed write", "deleted_object_count", len(names))
	return len(names) > 0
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
	return repository.listExpiredObjects(catalog, a.options.Retention-age, a.options.SnapshotInterval), nil
}

func (r Repository) readStoreClock(ctx context.Context) (time.Time, error) {
	name := r.formatName(clockDirectory, "now")
	if err := r.Store.Put(ctx, name, 0, strings.NewReader("")); err != nil {
		return time.Time{}, err
	}
	objects, err := r.Store.List(ctx, r.formatName(clockDirectory), "")
	if err = errors.Join(err, r.Store.Delete(ctx, name)); len(objects) == 0 {
		return time.Time{}, errors.Join(err, errors.New("the store does not list object="+name))
	}
	return objects[0].ModifiedAt, err
}

// discardUploadIfFull deletes the parts of a snapshot for which cause shows that it does not fit, and those of
// interrupted uploads. They would keep the space from the log and the next snapshot. No upload may be in progress.
func (a *Archiver) discardUploadIfFull(ctx context.Context, cause error) error {
	if !isLocationError(cause) || !objectstore.IsFull(cause) {
		return nil
	}
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	var catalog Catalog
	repository := a.options.Repository
	// An unreadable description may refer to any part.
	if err := catalog.readSnapshots(ctx, repository, catalogScope{}); err != nil || len(catalog.damagedSnapshots) > 0 {
		return err
	}
	isUsed := map[string]bool{}
	for _, s := range catalog.listedSnapshots {
		maps.Copy(isUsed, catalog.listPartObjects(s.ID))
	}
	var names []string
	for key, value := range a.reusableParts.Range {
		if object := value.(reusablePart).Object; !isUsed[object] {
			a.reusableParts.Delete(key)
			names = append(names, repository.formatName(filesDirectory, object))
		}
	}
	if err := repository.deleteObjects(ctx, names); err != nil {
		return err
	}
	// A recent part stays, in case another process is taking a snapshot.
	names, err := repository.listOldParts(ctx, min(cmp.Or(a.options.Retention, maxUploadDuration), maxUploadDuration))
	if err != nil {
		return err
	}
	return repository.deleteObjects(ctx, slices.DeleteFunc(names, func(name string) bool { return isUsed[path.Base(name)] }))
}

// listOldParts returns the names of the parts that are at least minAge old by the local clock,
// and by the store's unless it refuses even an empty object.
func (r Repository) listOldParts(ctx context.Context, minAge time.Duration) (names []string, err error) {
	now := time.Now()
	if storeTime, err := r.readStoreClock(ctx); err == nil && storeTime.Before(now) {
		now = storeTime
	}
	objects, err := r.Store.List(ctx, r.formatName(filesDirectory), "")
	for _, object := range objects {
		if now.Sub(object.ModifiedAt) >= minAge {
			names = append(names, object.Name)
		}
	}
	return names, err
}
