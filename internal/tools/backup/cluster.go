package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// ClusterBackup backs up some shards, and every shard that their logs show to be split from them.
type ClusterBackup struct {
	// BuildOptions must set SnapshotLimit, which also bounds the concurrent single backups.
	BuildOptions func(shard int) Options
	// IsFollowing selects Archiver.Follow in place of Archiver.BackUp.
	IsFollowing bool

	mutex        sync.Mutex
	repositories map[int]Repository
	// failures are kept apart from the group's error, since one shard's failure must not cost the others their backup.
	failures []error
}

// Run starts with shards, and returns the repositories that it has used.
func (c *ClusterBackup) Run(ctx context.Context, shards []int) ([]Repository, error) {
	c.repositories = make(map[int]Repository)
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		c.startShard(ctx, group, shard)
	}
	err := group.Wait()
	repositories := slices.SortedFunc(maps.Values(c.repositories), func(a, b Repository) int { return cmp.Compare(a.Shard, b.Shard) })
	return repositories, errors.Join(err, errors.Join(c.failures...))
}

func (c *ClusterBackup) startShard(ctx context.Context, group *errgroup.Group, shard int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isStarted := c.repositories[shard]; isStarted {
		return
	}
	options := c.BuildOptions(shard)
	options.OnChild = func(child int) { c.startShard(ctx, group, child) }
	c.repositories[shard] = options.Repository
	group.Go(func() error { return c.backUpShard(ctx, options) })
}

func (c *ClusterBackup) backUpShard(ctx context.Context, options Options) error {
	archiver, err := NewArchiver(ctx, options)
	if err != nil {
		return err
	}
	if c.IsFollowing {
		archiver.Follow(ctx)
		return nil
	}
	if err := options.SnapshotLimit.Acquire(ctx, 1); err != nil {
		return err
	}
	defer options.SnapshotLimit.Release(1)
	if err := archiver.BackUp(ctx); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.failures = append(c.failures, fmt.Errorf("back up shard=%d: %w", options.Repository.Shard, err))
	}
	return nil
}
