package backup

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/replication/snapshot"
)

const (
	// scrubPeriod is how often audits read an object that the store lists as unchanged.
	scrubPeriod = 30 * 24 * time.Hour
	// auditStreamCount is how many objects an audit reads at once. A chunk is read into memory.
	auditStreamCount = 2
)

// audit finds the missing and damaged objects of the newest snapshot and the log after it,
// and repairs the log. The first audit, and the one after each snapshot, cover the whole repository.
func (a *Archiver) audit(ctx context.Context) error {
	a.auditMutex.Lock()
	defer a.auditMutex.Unlock()
	_, err := a.auditLocked(ctx)
	return err
}

// readVerifiedCatalog lists a.recentScope, and reads the objects that are due. It writes nothing. The caller holds auditMutex.
func (a *Archiver) readVerifiedCatalog(ctx context.Context) (*Catalog, error) {
	catalog, err := a.options.Repository.readCatalog(ctx, a.recentScope)
	if err != nil {
		return nil, err
	}
	damagedNames, err := a.findDamagedObjects(ctx, catalog)
	if err != nil {
		return nil, err
	}
	catalog.classifyObjects(damagedNames)
	if count := len(catalog.Snapshots); count > 0 && catalog.Snapshots[count-1].ID != a.observed.id {
		a.observed = observedSnapshot{catalog.Snapshots[count-1].ID, time.Now()}
	}
	return catalog, nil
}

func (a *Archiver) auditLocked(ctx context.Context) (*Catalog, error) {
	catalog, err := a.readVerifiedCatalog(ctx)
	if err != nil {
		return nil, err
	}
	for _, damage := range catalog.Damage {
		a.options.Logger.Warn("the backup location is damaged", "damage", damage)
	}
	a.repairLog(ctx, catalog)
	a.updateReusableParts(catalog.getLastSnapshot(), catalog.hasPart)
	return catalog, a.recordAudit(ctx, catalog)
}

// findDamagedObjects reads the objects that are due, and returns the names of all that are known to be damaged.
func (a *Archiver) findDamagedObjects(ctx context.Context, catalog *Catalog) ([]string, error) {
	repository, previous := a.options.Repository, a.getState().generation.Audit
	// Only an audit of the whole repository lists the older objects, so their times count from the last such one.
	previousFull, isFull := previous, a.recentScope == catalogScope{}
	if isFull {
		previousFull.StoreTime = cmp.Or(previous.FullStoreTime, previous.StoreTime)
	}
	var names []string
	var checks []func(context.Context) error
	// The end of the log is always read: it costs little, and the nodes can still repair it.
	var newerSize int64
	for _, stored := range slices.Backward(catalog.listedChunks) {
		if newerSize += stored.Size; newerSize <= maxChunkSize || stored.isRewritten ||
			previous.isDue(stored.Object, catalog.storeTime) || previousFull.isScrubDue(stored.Name, catalog.storeTime) {
			names, checks = append(names, stored.Name), append(checks, func(ctx context.Context) error {
				_, err := repository.readChunk(ctx, stored)
				return err
			})
		}
	}
	// An audit during an upload cannot check its parts, so a part's age does not show that it was read.
	isAudited, isSeen := catalog.listPartNames(previous.SnapshotID), map[string]bool{}
	for index, s := range slices.Backward(catalog.listedSnapshots) {
		isNewest := index == len(catalog.listedSnapshots)-1
		for _, part := range s.Parts {
			object, isListed := catalog.listedParts[part.Object]
			isDue := previousFull.isDue(object, catalog.storeTime)
			if isNewest {
				isDue = !isAudited[part.Object] || previous.isDue(object, catalog.storeTime) || previousFull.isScrubDue(object.Name, catalog.storeTime)
			}
			if isListed && isDue && !isSeen[part.Object] {
				names, checks = append(names, object.Name), append(checks, func(ctx context.Context) error {
					return repository.verifyPart(ctx, part)
				})
			}
			isSeen[part.Object] = true
		}
	}
	failures := make([]error, len(checks))
	err := snapshot.RunStreams(ctx, auditStreamCount, len(checks), func(ctx context.Context, index int) error {
		if failures[index] = checks[index](ctx); errors.Is(failures[index], ErrDamaged) {
			return nil
		}
		return failures[index]
	})
	if err != nil {
		return nil, err
	}
	// Earlier findings stand, unless the object was read again, or a listing of everything lacks it.
	damagedNames := slices.DeleteFunc(slices.Clone(previous.DamagedNames), func(name string) bool {
		return slices.Contains(names, name) || isFull && catalog.listedParts[path.Base(name)].Name != name
	})
	for index, name := range names {
		if failures[index] != nil {
			a.options.Logger.Warn("a backup object is damaged", "error", failures[index])
			damagedNames = append(damagedNames, name)
		}
	}
	return damagedNames, nil
}

// isDue reports whether the audit after a, at storeTime, must read object: if it was
// damaged, if it was written since, or if its own moment of each scrubPeriod has passed.
func (a Audit) isDue(object objectstore.Object, storeTime time.Time) bool {
	isUnchanged := object.ModifiedAt.Before(a.StoreTime) && !storeTime.Before(a.StoreTime)
	return a.isScrubDue(object.Name, storeTime) || !isUnchanged || slices.Contains(a.DamagedNames, object.Name)
}

func (a Audit) isScrubDue(name string, storeTime time.Time) bool {
	offset := time.Duration(xxh3.HashString(name) % uint64(scrubPeriod))
	return !a.StoreTime.Add(offset).Truncate(scrubPeriod).Equal(storeTime.Add(offset).Truncate(scrubPeriod))
}

// recordAudit adopts what catalog shows, and saves the result in the generation for restores and later audits.
func (a *Archiver) recordAudit(ctx context.Context, catalog *Catalog) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	isFull := a.recentScope == catalogScope{}
	a.state.isAudited, a.state.newest, a.recentScope = true, Snapshot{}, catalogScope{}
	if count := len(catalog.Snapshots); count > 0 {
		newest := catalog.Snapshots[count-1]
		if generation, _ := catalog.FindGeneration(newest.Generation); catalog.findReach(newest) == generation.getSequence() {
			a.state.newest, a.recentScope = newest, catalog.getScope(newest)
		}
	}
	if catalog.highestNumber > a.state.highestNumber {
		a.state.generation, a.state.highestNumber = Generation{}, catalog.highestNumber
	}
	audited := a.state.generation
	if audited.Number == 0 {
		return nil
	}
	audited.Audit = Audit{
		StoreTime: catalog.storeTime, FullStoreTime: audited.Audit.FullStoreTime, SnapshotID: catalog.getLastSnapshot().ID, DamagedNames: catalog.damagedNames,
	}
	if isFull {
		audited.Audit.FullStoreTime = catalog.storeTime
	}
	return a.saveGenerationLocked(ctx, audited)
}
