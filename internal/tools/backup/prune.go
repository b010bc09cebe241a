package backup

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/base/objectstore"
)

// prune deletes what is not needed to restore to retention before the newest snapshot, or later.
// catalog must be of the whole repository. It deletes a description before the objects described,
// so an interruption leaves only garbage.
func (r Repository) prune(ctx context.Context, catalog *Catalog, retention, snapshotInterval time.Duration) error {
	return r.deleteObjects(ctx, r.listExpiredObjects(catalog, retention, snapshotInterval))
}

// listExpiredObjects returns the names that prune deletes, in order. catalog must have a snapshot.
func (r Repository) listExpiredObjects(catalog *Catalog, retention, snapshotInterval time.Duration) (names []string) {
	oldest := findOldestNeeded(catalog.Snapshots, retention, snapshotInterval)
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
		if isUsageKnown && !isUsed[name] && catalog.storeTime.Sub(object.ModifiedAt) >= retention {
			names = append(names, object.Name)
		}
	}
	return names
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
