package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/snapshot"
)

// ErrNotCovered means that a repository cannot restore to a target.
var ErrNotCovered = errors.New("target is not covered by the backup")

// Target is where a restore stops. The zero Target is the end of the archive.
type Target struct {
	// GTID, unless zero, is the last transaction to restore or, if IsExclusive
	// is set, the first to leave out.
	GTID        gtid.GTID
	IsExclusive bool
	// Time, unless zero, leaves out the first frame built after it and all that follow.
	Time time.Time
}

// Plan says how to reach a target: a snapshot, then the log after it.
type Plan struct {
	Repository Repository
	Generation Generation
	Snapshot   Snapshot
	// last and lastTime bound the transactions to restore; a zero lastTime does not.
	last     gtid.Sequence
	lastTime time.Time
	// target is checked against its frame, as the catalog may hold its epoch only in a summary.
	target gtid.GTID
	// highestEpoch is the highest of the whole repository.
	highestEpoch gtid.Epoch
}

// PlanRestore chooses the newest snapshot from which the log reaches target.
func (r Repository) PlanRestore(ctx context.Context, target Target) (Plan, error) {
	catalog, err := r.ReadCatalog(ctx)
	if err != nil {
		return Plan{}, err
	}
	plan := Plan{Repository: r, lastTime: target.Time, target: target.GTID}
	for _, generation := range catalog.Generations {
		plan.highestEpoch = max(plan.highestEpoch, generation.End.Position().Epoch)
	}
	for _, candidate := range slices.Backward(catalog.Snapshots) {
		generation, isCovered := catalog.FindGeneration(candidate.Generation)
		plan.Snapshot, plan.Generation, plan.last = candidate, generation, generation.End.Position().Sequence
		if target.GTID != (gtid.GTID{}) {
			isCovered, plan.last = isCovered && generation.End.History.MayContain(target.GTID), target.GTID.Sequence
			if target.IsExclusive {
				plan.last--
			}
		}
		if !target.Time.IsZero() {
			isCovered = isCovered && !target.Time.Before(candidate.Time) && !target.Time.After(generation.CurrentAt)
		}
		if isCovered && candidate.getSequence() <= plan.last {
			return plan, nil
		}
	}
	var windows []string
	for _, window := range catalog.ListWindows() {
		windows = append(windows, window.String())
	}
	return Plan{}, fmt.Errorf("restore shard=%d of cluster_id=%s: %w, which has [%s]", r.Shard, r.ClusterID, ErrNotCovered, strings.Join(windows, "; "))
}

// Window is the range of targets that one generation can restore.
type Window struct {
	Generation    int       `json:"generation"`
	FirstGTID     gtid.GTID `json:"first_gtid"`
	LastGTID      gtid.GTID `json:"last_gtid"`
	FirstTime     time.Time `json:"first_time"`
	LastTime      time.Time `json:"last_time"`
	SnapshotCount int       `json:"snapshot_count"`
	// SnapshotSize is the size in bytes of the newest snapshot.
	SnapshotSize int64 `json:"snapshot_size"`
}

func (w Window) String() string {
	return fmt.Sprintf("gtid %s to %s, time %s to %s", w.FirstGTID, w.LastGTID, w.FirstTime.Format(time.RFC3339Nano), w.LastTime.Format(time.RFC3339Nano))
}

// ListWindows returns a window for each generation that has a snapshot.
func (c Catalog) ListWindows() (windows []Window) {
	for _, generation := range c.Generations {
		window := Window{Generation: generation.Number, LastGTID: generation.End.Position().GTID, LastTime: generation.CurrentAt}
		for _, s := range c.Snapshots {
			if s.Generation != generation.Number {
				continue
			}
			if window.SnapshotCount == 0 {
				window.FirstGTID, window.FirstTime = s.Checkpoint.Position().GTID, s.Time
			}
			window.SnapshotCount, window.SnapshotSize = window.SnapshotCount+1, snapshot.SumSizes(s.Files)
		}
		if window.SnapshotCount > 0 {
			windows = append(windows, window)
		}
	}
	return windows
}
