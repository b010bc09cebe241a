package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"

	"example.com/cascade/internal/base/objectstore"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/replication/snapshot"
)

// This file follows splits. A child's first generation starts at its fork, so until the child
// has a snapshot, a restore takes its source's backup up to there, and then the child's log.

// listForks returns the forks with which shard has given slots away up to the end of g.
func (g Generation) listForks(shard int) []split.Fork {
	if g.End.Configuration == "" {
		return nil
	}
	membership, _ := durability.ParseMembership(g.End.Configuration) // Nodes have parsed it before they committed it.
	return slices.DeleteFunc(slices.Clone(membership.Ownership.ListForks()), func(fork split.Fork) bool { return fork.Source != shard })
}

func (a *Archiver) reportChildren(generation Generation) {
	for _, fork := range generation.listForks(a.options.Repository.Shard) {
		if a.options.OnChild != nil {
			a.options.OnChild(fork.Child)
		}
	}
}

// startAtForkLocked begins the first generation of a child at its fork, if its first ancestor has a backup and a donor has that log.
func (a *Archiver) startAtForkLocked(ctx context.Context) error {
	if a.state.highestNumber > 0 || a.options.Repository.Shard < a.options.ShardCount {
		return nil
	}
	isPurged := false
	err := a.tryDonors(ctx, func(donor Donor) error {
		fork := donor.Ownership.FindFork(a.options.Repository.Shard)
		if fork == nil {
			return fmt.Errorf("donor=%s has not reached the fork of shard=%d", donor.URL, a.options.Repository.Shard)
		}
		// The shards between the two may be starting their backups at this moment too.
		ancestor, catalog := a.options.Repository, Catalog{}
		for next := fork; next != nil; next = donor.Ownership.FindFork(next.Source) {
			ancestor.Shard = next.Source
		}
		if err := catalog.readGenerations(ctx, ancestor); err != nil || catalog.highestNumber == 0 {
			return err
		}
		start, err := a.newClient(donor).GetCheckpoint(ctx, fork.Last.Sequence)
		if isPurged = isPurged || snapshot.IsDiscontinuity(err); err != nil {
			return err
		}
		return a.saveGenerationLocked(ctx, Generation{
			Number: 1, ShardCount: a.options.ShardCount, Start: fork.Last.Sequence, End: start, FormatVersion: donor.FormatVersion, Fork: fork,
		})
	})
	if isPurged && !isLocationError(err) {
		a.options.Logger.Warn("no node has the log from the fork on; the times before the first snapshot cannot be restored", "error", err)
		return nil
	}
	return err
}

// planFromSource is planInRepository with the source's backup in place of a snapshot at the fork. It returns notCovered if there is no such generation.
func (r Repository) planFromSource(ctx context.Context, catalog *Catalog, target Target, notCovered error) (Plan, error) {
	index := slices.IndexFunc(catalog.Generations, func(g Generation) bool { return g.Fork != nil && g.Fork.Source < r.Shard })
	if index < 0 {
		return Plan{}, notCovered
	}
	generation := catalog.Generations[index]
	base, err := r.planFork(ctx, *generation.Fork)
	if err != nil {
		return Plan{}, errors.Join(notCovered, err)
	}
	catalog.listedSnapshots = slices.Insert(catalog.listedSnapshots, 0, Snapshot{
		Generation: generation.Number, Checkpoint: gtid.Checkpoint{History: gtid.Set{}.Extend(base.Last)}, Time: base.Time, LastFrameTime: base.Time,
	})
	plan, err := r.planInRepository(ctx, catalog, target)
	if err == nil {
		plan.base, plan.Snapshots = &base, base.Snapshots
	}
	return plan, err
}

// planFork plans the child of fork as it was at the fork, from its source's backup.
func (r Repository) planFork(ctx context.Context, fork split.Fork) (Plan, error) {
	r.Shard = fork.Source
	plan, err := r.PlanRestore(ctx, Target{GTID: fork.Last})
	plan.highestEpoch = max(plan.highestEpoch, fork.ChildEpoch)
	return plan, err
}

// getSnapshotRepository returns the repository that holds p.Snapshots.
func (p Plan) getSnapshotRepository() Repository {
	if p.base != nil {
		return p.base.getSnapshotRepository()
	}
	return p.Repository
}

// ListForks returns the forks with which the shard had given slots away at the target.
func (p Plan) ListForks() []split.Fork {
	return slices.DeleteFunc(p.Generation.listForks(p.Repository.Shard), func(fork split.Fork) bool {
		// The frame that imposes a fork follows its Last.
		return fork.Last.Sequence > p.Last.Sequence || fork.IsImposed && fork.Last.Sequence == p.Last.Sequence
	})
}

// hasArchive reports whether r has any generation, snapshot or log, even one that no restore can use.
func (r Repository) hasArchive(ctx context.Context) (bool, error) {
	for directory, pattern := range documentNamePatterns {
		if objects, err := r.listOwnObjects(ctx, r.formatName(directory), "", pattern); err != nil || len(objects) > 0 {
			return true, err
		}
	}
	objects, err := r.Store.List(ctx, r.formatName(logDirectory), "")
	return slices.ContainsFunc(objects, func(object objectstore.Object) bool { return chunkNamePattern.MatchString(path.Base(object.Name)) }), err
}

// PlanShards plans the first shardCount shards of r's cluster and each shard whose fork their plans include, so that every slot has
// one owner. targets is indexed by shard. A shard beyond it stops with its source.
// Without a target, a child that has no archive gets the plan of its source up to the fork.
func (r Repository) PlanShards(ctx context.Context, shardCount int, targets []Target) (map[int]Plan, error) {
	plans := make(map[int]Plan)
	var addShard func(shard int, target Target, fork *split.Fork) error
	addShard = func(shard int, target Target, fork *split.Fork) error {
		if r.Shard = shard; shard < len(targets) {
			target = targets[shard]
		}
		if fork != nil && target == (Target{}) {
			isArchived, err := r.hasArchive(ctx)
			if err != nil {
				return err
			}
			if !isArchived {
				plans[shard], err = r.planFork(ctx, *fork)
				return err
			}
		}
		plan, err := r.PlanRestore(ctx, target)
		if plans[shard] = plan; err != nil {
			return err
		}
		if target != (Target{}) {
			target = Target{Time: plan.Time}
		}
		for _, next := range plan.ListForks() {
			if err := addShard(next.Child, target, &next); err != nil {
				return err
			}
		}
		return nil
	}
	for shard := range shardCount {
		if err := addShard(shard, Target{}, nil); err != nil {
			return nil, err
		}
	}
	return plans, nil
}

// ReadShardCount returns the number of shards that r's cluster had before any split.
func (r Repository) ReadShardCount(ctx context.Context) (int, error) {
	var catalog Catalog
	if err := catalog.readGenerations(ctx, r); err != nil {
		return 0, err
	}
	if len(catalog.Generations) == 0 {
		return 0, fmt.Errorf("shard=%d of cluster_id=%s has no readable generation: %w: %q", r.Shard, r.ClusterID, ErrNotCovered, catalog.documentDamage)
	}
	return catalog.Generations[0].ShardCount, nil
}
