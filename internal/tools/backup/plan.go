package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"example.com/cascade/internal/model/frame"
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
	// Time, unless zero, leaves out the frames built after it.
	Time time.Time
}

func (t Target) String() string {
	switch {
	case t.IsExclusive:
		return "before gtid " + t.GTID.String()
	case t.GTID.Sequence > 0:
		return "gtid " + t.GTID.String()
	case !t.Time.IsZero():
		return "time " + t.Time.UTC().Format(time.RFC3339Nano)
	}
	return "the end of the archive"
}

// Plan says how to reach a target: a snapshot, then the log after it.
type Plan struct {
	Repository Repository
	Generation Generation
	// Last is the last transaction to restore. It was the shard's last at Time.
	Last gtid.GTID
	Time time.Time
	// isTimeLate is set if Time is only an upper bound of the time of a GTID target.
	isTimeLate bool
	// Snapshots holds those from which the log reaches Last, newest first.
	Snapshots []Snapshot
	// base, unless nil, leads to the fork that has created the shard. Snapshots are then those of base.
	base *Plan
	// chunks is the contiguous log after base, or the oldest of Snapshots.
	chunks []chunk
	// highestEpoch is the highest of the whole repository.
	highestEpoch gtid.Epoch
}

// AlignTargets gives each shard whose target is zero the time of the earliest
// GTID target, if there is one. targets is indexed by shard, and source is any
// repository of their cluster.
func AlignTargets(ctx context.Context, source Repository, targets []Target) error {
	var earliest time.Time
	for shard, target := range targets {
		if source.Shard = shard; target.GTID.Sequence == 0 || !slices.Contains(targets, Target{}) {
			continue
		}
		plan, err := source.PlanRestore(ctx, target)
		if err != nil {
			return err
		}
		if plan.isTimeLate {
			return fmt.Errorf("the backup lacks the time of gtid=%s on shard=%d, at which the other shards would stop; pass --time too", target.GTID, shard)
		}
		if earliest.IsZero() || plan.Time.Before(earliest) {
			earliest = plan.Time
		}
	}
	for shard := range targets {
		if targets[shard] == (Target{}) {
			targets[shard].Time = earliest
		}
	}
	return nil
}

// PlanRestore finds the transaction at target, and the snapshots that lead there. It excludes only
// objects that it has failed to read itself: what an audit could not read may be readable again.
func (r Repository) PlanRestore(ctx context.Context, target Target) (Plan, error) {
	catalog, err := r.readCatalog(ctx, catalogScope{})
	if err != nil {
		return Plan{}, err
	}
	catalog.suspectNames = map[string]bool{}
	for _, name := range catalog.damagedNames {
		catalog.suspectNames[name] = true
	}
	plan, err := r.planInRepository(ctx, catalog, target)
	if errors.Is(err, ErrNotCovered) {
		return r.planFromSource(ctx, catalog, target, err)
	}
	return plan, err
}

func (r Repository) planInRepository(ctx context.Context, catalog *Catalog, target Target) (Plan, error) {
	var failures []error
	for catalog.classifyObjects(nil); ; {
		plan, err := r.planInCatalog(ctx, catalog, target)
		if err == nil {
			err = plan.verifyObjects(ctx, catalog.suspectNames)
		}
		var failed objectError
		if err == nil {
			return plan, nil
		} else if !errors.Is(err, ErrDamaged) || !errors.As(err, &failed) {
			return Plan{}, errors.Join(append([]error{err}, failures...)...)
		}
		failures = append(failures, err)
		catalog.classifyObjects(append(catalog.damagedNames, failed.name))
	}
}

// verifyObjects reads those objects of the newest snapshot and the log after it for which isSuspect is set.
func (p Plan) verifyObjects(ctx context.Context, isSuspect map[string]bool) error {
	newest := p.Snapshots[0]
	parts := slices.DeleteFunc(slices.Clone(newest.Parts), func(part StoredPart) bool {
		return !isSuspect[p.Repository.formatName(filesDirectory, part.Object)]
	})
	chunks := slices.DeleteFunc(slices.Clone(p.chunks), func(stored chunk) bool {
		return !isSuspect[stored.Name] || stored.last <= newest.getSequence() || stored.first > p.Last.Sequence
	})
	return snapshot.RunStreams(ctx, streamCount, len(parts)+len(chunks), func(ctx context.Context, index int) error {
		if index < len(parts) {
			return p.Repository.verifyPart(ctx, parts[index])
		}
		_, err := p.Repository.readChunk(ctx, chunks[index-len(parts)])
		return err
	})
}

func (r Repository) planInCatalog(ctx context.Context, catalog *Catalog, target Target) (Plan, error) {
	if err := catalog.readFramesBeforeGap(ctx, r); err != nil {
		return Plan{}, err
	}
	windows := catalog.ListWindows()
	for _, window := range slices.Backward(windows) {
		if plan, err := r.planInWindow(ctx, catalog, window, target); !errors.Is(err, ErrNotCovered) {
			return plan, err
		}
	}
	var contents []string
	for _, window := range windows {
		contents = append(contents, window.String())
	}
	return Plan{}, fmt.Errorf("restore shard=%d of cluster_id=%s to %s: %w, which has [%s]",
		r.Shard, r.ClusterID, target, ErrNotCovered, strings.Join(append(contents, catalog.Damage...), "; "))
}

func (r Repository) planInWindow(ctx context.Context, catalog *Catalog, window Window, target Target) (plan Plan, err error) {
	plan = Plan{Repository: r, Last: window.FirstGTID, Time: window.FirstTime}
	plan.Generation, _ = catalog.FindGeneration(window.Generation)
	plan.chunks, _ = selectContiguous(catalog.chunks[window.Generation], window.FirstGTID.Sequence)
	switch {
	case target.GTID.Sequence > 0:
		err = plan.locateGTID(ctx, window, target)
	case !target.Time.IsZero():
		err = plan.locateTime(ctx, window, target.Time)
	case window.Generation == catalog.highestNumber && window.LastGTID.Sequence == plan.Generation.getSequence():
		plan.Last, plan.Time = window.LastGTID, window.LastTime
	default:
		err = ErrNotCovered // Less than everything must be asked for by name.
	}
	for _, generation := range catalog.Generations {
		plan.highestEpoch = max(plan.highestEpoch, generation.End.Position().Epoch)
		if generation.Fork != nil {
			plan.highestEpoch = max(plan.highestEpoch, generation.Fork.ChildEpoch)
		}
	}
	for _, s := range slices.Backward(catalog.Snapshots) {
		if s.Generation == window.Generation && window.FirstGTID.Sequence <= s.getSequence() && s.getSequence() <= plan.Last.Sequence {
			plan.Snapshots = append(plan.Snapshots, s)
		}
	}
	return plan, err
}

// locateGTID moves Last from the start of window to target. It reads the
// target's frame, which has its time and proves its epoch.
func (p *Plan) locateGTID(ctx context.Context, window Window, target Target) error {
	id := target.GTID
	if id == window.FirstGTID && !target.IsExclusive {
		p.Time, p.isTimeLate = cmp.Or(window.firstFrameTime, p.Time), window.firstFrameTime.IsZero()
		return nil
	}
	if id.Sequence <= window.FirstGTID.Sequence || id.Sequence > window.LastGTID.Sequence {
		return ErrNotCovered
	}
	frames, err := p.Repository.readChunk(ctx, p.chunks[slices.IndexFunc(p.chunks, func(c chunk) bool { return c.last >= id.Sequence })])
	if err != nil {
		return err
	}
	found := frames[slices.IndexFunc(frames, func(f frame.Frame) bool { return f.Position().Sequence >= id.Sequence })]
	if found.Epoch() != id.Epoch {
		return ErrNotCovered
	}
	if p.Last, p.Time = id, found.Time(); target.IsExclusive {
		p.Last.Sequence, p.Time = id.Sequence-1, p.Time.Add(-time.Nanosecond)
	}
	if p.Last.Sequence < found.FirstSequence() {
		p.Last = found.Previous().GTID
	}
	return nil
}

// locateTime moves Last from the start of window to the last frame built by limit.
func (p *Plan) locateTime(ctx context.Context, window Window, limit time.Time) (err error) {
	if limit.Before(window.FirstTime) || limit.After(window.LastTime) {
		return ErrNotCovered
	}
	p.Time = limit
	// The last chunk that the search rejects is the last one that starts by limit.
	sort.Search(len(p.chunks), func(index int) bool {
		var frames []frame.Frame
		if err == nil {
			frames, err = p.Repository.readChunk(ctx, p.chunks[index])
		}
		for _, next := range frames {
			if next.Time().After(limit) {
				break
			}
			if next.Position().Sequence > p.Last.Sequence {
				p.Last = next.Position().GTID
			}
		}
		return err != nil || frames[0].Time().After(limit)
	})
	return err
}
