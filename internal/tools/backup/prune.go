package backup

import (
	"context"
	"math"
	"path"
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// prune deletes what no restore to cutoff or later needs. It keeps the newest
// complete and verified snapshot before cutoff, and all that follows it. It
// deletes a description before the objects described, so an interruption leaves
// only garbage.
func (r Repository) prune(ctx context.Context, cutoff time.Time) error {
	catalog, err := r.ReadCatalog(ctx)
	if err != nil || len(catalog.Snapshots) == 0 {
		return err
	}
	firstKept := 0
	for index, s := range catalog.Snapshots {
		if s.IsVerified && s.Time.Before(cutoff) {
			firstKept = index
		}
	}
	kept := catalog.Snapshots[firstKept:]
	// An incomplete snapshot stays while it is of use if its objects are recovered.
	for _, s := range slices.Concat(catalog.Snapshots[:firstKept], catalog.incomplete) {
		if s.Time.After(kept[0].Time) && s.getSequence() >= kept[0].getSequence() {
			kept = append(kept, s)
		} else if err := r.Store.Delete(ctx, r.formatSnapshotName(s.ID)); err != nil {
			return err
		}
	}
	for _, generation := range catalog.Generations {
		switch {
		case generation.Number == kept[0].Generation:
			err = r.deleteChunks(ctx, generation.Number, kept[0].getSequence())
		case generation.Number < kept[0].Generation:
			if err = r.deleteChunks(ctx, generation.Number, math.MaxUint64); err == nil {
				err = r.Store.Delete(ctx, r.formatGenerationName(generation.Number))
			}
		}
		if err != nil {
			return err
		}
	}
	return r.deleteUnusedFiles(ctx, kept, cutoff)
}

func (r Repository) deleteChunks(ctx context.Context, generation int, last gtid.Sequence) error {
	chunks, err := r.listChunks(ctx, generation)
	for _, chunk := range chunks {
		if err == nil && chunk.last <= last {
			err = r.Store.Delete(ctx, chunk.name)
		}
	}
	return err
}

// deleteUnusedFiles spares files newer than cutoff, in case another process is
// taking a snapshot.
func (r Repository) deleteUnusedFiles(ctx context.Context, kept []Snapshot, cutoff time.Time) error {
	isUsed := map[string]bool{}
	for _, s := range kept {
		for _, part := range s.Parts {
			isUsed[part.Object] = true
		}
	}
	objects, err := r.Store.List(ctx, r.formatName(filesDirectory))
	for _, object := range objects {
		if err == nil && !isUsed[path.Base(object.Name)] && object.ModifiedAt.Before(cutoff) {
			err = r.Store.Delete(ctx, object.Name)
		}
	}
	return err
}
