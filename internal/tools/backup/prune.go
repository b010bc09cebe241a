package backup

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
)

// retentionPolicy holds the options of an Archiver that decide what expires.
type retentionPolicy struct{ retention, snapshotInterval time.Duration }

func (a *Archiver) getRetentionPolicy() retentionPolicy {
	return retentionPolicy{a.options.Retention, a.options.SnapshotInterval}
}

// prune deletes what no restore within the retention needs, if the newest snapshot has newestAge.
// catalog must be of the whole repository. It deletes a description before the objects described,
// so an interruption leaves only garbage.
func (r Repository) prune(ctx context.Context, catalog *Catalog, policy retentionPolicy, newestAge time.Duration) error {
	names, err := r.listExpiredObjects(ctx, catalog, policy, newestAge)
	if err != nil {
		return err
	}
	return r.deleteObjects(ctx, names)
}

// findOldestRetained returns the oldest snapshot that a restore of r's shard, or of a shard that descends from it, may need.
// Zero precedes every snapshot, and means that the log from the shard's own fork is needed too, with its source's backup.
func (r Repository) findOldestRetained(ctx context.Context, catalog *Catalog, policy retentionPolicy, newestAge time.Duration) (Snapshot, error) {
	if len(catalog.Snapshots) == 0 || len(catalog.Generations) == 0 {
		return Snapshot{}, nil
	}
	oldest := findOldestNeeded(catalog.Snapshots, policy.retention-newestAge, policy.snapshotInterval)
	current := catalog.Generations[len(catalog.Generations)-1].listForks(r.Shard)
	// A fork that a forced failover has imposed has another Last in the generation before.
	for _, generation := range catalog.Generations {
		for _, fork := range generation.listForks(r.Shard) {
			base, found := catalog.findBase(fork.Last)
			if !found || compareSnapshots(base, oldest) >= 0 || !slices.ContainsFunc(current, func(other split.Fork) bool { return other.Child == fork.Child }) {
				continue
			}
			child := Repository{r.Store, r.ClusterID, fork.Child}
			childCatalog, err := child.readCatalog(ctx, catalogScope{})
			if err != nil {
				return Snapshot{}, err
			}
			childOldest, err := child.findOldestRetained(ctx, childCatalog, policy, 0)
			if err != nil {
				return Snapshot{}, err
			}
			if childOldest.ID == "" {
				oldest = base
			}
		}
	}
	return oldest, nil
}

// findBase returns the newest snapshot from which the log reaches id, or zero if only the log from the shard's own fork does.
func (c *Catalog) findBase(id gtid.GTID) (base Snapshot, found bool) {
	isReached := func(generation Generation, start gtid.Sequence) bool {
		_, reached := selectContiguous(c.chunks[generation.Number], start)
		return start <= id.Sequence && id.Sequence <= reached && generation.End.History.MayContain(id)
	}
	for _, s := range slices.Backward(c.Snapshots) {
		if generation, _ := c.FindGeneration(s.Generation); isReached(generation, s.getSequence()) {
			return s, true
		}
	}
	return Snapshot{}, slices.ContainsFunc(c.Generations, func(g Generation) bool { return g.Fork != nil && isReached(g, g.Start) })
}

// listExpiredObjects returns the names that prune deletes, in order.
func (r Repository) listExpiredObjects(ctx context.Context, catalog *Catalog, policy retentionPolicy, newestAge time.Duration) (names []string, err error) {
	oldest, err := r.findOldestRetained(ctx, catalog, policy, newestAge)
	if err != nil {
		return nil, err
	}
	isUsed := map[string]bool{}
	for _, s := range catalog.listedSnapshots {
		if compareSnapshots(s, oldest) < 0 {
			names = append(names, r.formatSnapshotName(s.ID))
			continue
		}
		// An incomplete snapshot stays too: it is of use if its objects are recovered.
		for _, part := range s.Parts {
			isUsed[part.Object] = true
		}
	}
	for _, stored := range catalog.listedChunks {
		if stored.generation < oldest.Generation || stored.generation == oldest.Generation && stored.last <= oldest.getSequence() {
			names = append(names, stored.Name)
		}
	}
	for _, generation := range catalog.Generations {
		if generation.Number < oldest.Generation {
			names = append(names, r.formatGenerationName(generation.Number))
		}
	}
	// Any part may belong to a needed snapshot whose description is unreadable for now.
	isUsageKnown := !slices.ContainsFunc(catalog.damagedSnapshots, func(object objectstore.Object) bool { return !object.ModifiedAt.Before(oldest.storedAt) })
	for name, object := range catalog.listedParts {
		// A recent part stays, in case another process is taking a snapshot.
		if isUsageKnown && !isUsed[name] && catalog.storeTime.Sub(object.ModifiedAt) >= policy.retention-newestAge {
			names = append(names, object.Name)
		}
	}
	return names, nil
}

func (r Repository) deleteObjects(ctx context.Context, names []string) error {
	for _, name := range names {
		if err := r.Store.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// findOldestNeeded returns the newest verified one of snapshots that is at least retention older
// than the last, or else zero, which precedes every snapshot, incomplete ones too.
// The time between two snapshots is the lesser of what the donors'
// and the store's clocks show, so no single clock can age them. It counts for at most two snapshot
// intervals, which bounds what a jump of all clocks together can delete.
func findOldestNeeded(snapshots []Snapshot, retention, snapshotInterval time.Duration) Snapshot {
	var age time.Duration
	index := len(snapshots) - 1
	for ; index > 0 && (age < retention || !snapshots[index].IsVerified); index-- {
		newer, older := snapshots[index], snapshots[index-1]
		age += max(min(newer.Time.Sub(older.Time), newer.storedAt.Sub(older.storedAt), 2*snapshotInterval), 0)
	}
	if age < retention || !snapshots[index].IsVerified {
		return Snapshot{}
	}
	return snapshots[index]
}
