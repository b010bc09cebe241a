package cli

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/tools/backup"
)

const splitShardsUsage = "`shards` that splits had added to the backup that will be restored"

// planShards returns at least the plans of the shards of nodes. It refuses a cluster whose shards are not those of the backup at targets.
// archived lists the backup's repositories. Only a backup with splits needs the plans of all shards.
func planShards(ctx context.Context, cluster *config.Cluster, nodes []config.Node, archived []backup.Repository, targets []backup.Target) (map[int]backup.Plan, error) {
	source := archived[0]
	shardCount, err := source.ReadShardCount(ctx)
	if err != nil {
		return nil, err
	}
	plans, hasSplits := make(map[int]backup.Plan), len(cluster.SplitShards) > 0 || archived[len(archived)-1].Shard >= shardCount
	for _, node := range nodes {
		if _, isPlanned := plans[node.Shard]; isPlanned || hasSplits || node.Shard >= shardCount {
			continue
		}
		source.Shard = node.Shard
		if plans[node.Shard], err = source.PlanRestore(ctx, targets[node.Shard]); err != nil {
			return nil, err
		}
		hasSplits = len(plans[node.Shard].ListForks()) > 0
	}
	if hasSplits {
		if plans, err = source.PlanShards(ctx, shardCount, targets); err != nil {
			return nil, err
		}
	}
	splitShards := slices.DeleteFunc(slices.Sorted(maps.Keys(plans)), func(shard int) bool { return shard < shardCount })
	switch listed := slices.Sorted(slices.Values(cluster.SplitShards)); {
	case hasSplits && (shardCount != cluster.ShardCount || !slices.Equal(splitShards, listed)):
		return nil, fmt.Errorf("at this target the backup has shard_count=%d and split_shards=%s, but the new cluster has shard_count=%d and split_shards=%s; "+
			"set both keys in its cluster file, and give it nodes for exactly those shards", shardCount, formatShards(splitShards), cluster.ShardCount, formatShards(listed))
	case shardCount != cluster.ShardCount:
		return nil, fmt.Errorf("the backup has shard_count=%d, but the new cluster has shard_count=%d", shardCount, cluster.ShardCount)
	}
	return plans, nil
}

// formatShards returns shards as a YAML list.
func formatShards(shards []int) string { return strings.ReplaceAll(fmt.Sprint(shards), " ", ",") }

// describeOmittedShards warns of archived shards that a restore without a target leaves out, or returns "".
func describeOmittedShards(cluster *config.Cluster, archived []backup.Repository) string {
	var omitted []int
	for _, repository := range archived {
		if !slices.Contains(cluster.ListShards(), repository.Shard) {
			omitted = append(omitted, repository.Shard)
		}
	}
	if len(omitted) == 0 {
		return ""
	}
	return fmt.Sprintf("the writes of shards=%s are left out, because the archives of their sources end before the splits. ", formatShards(omitted))
}

// describeUnarchivedShards warns of the shards that plans restore from their sources alone, or returns "".
func describeUnarchivedShards(plans map[int]backup.Plan) string {
	unarchived := slices.DeleteFunc(slices.Sorted(maps.Keys(plans)), func(shard int) bool { return plans[shard].Repository.Shard == shard })
	if len(unarchived) == 0 {
		return ""
	}
	return fmt.Sprintf("the location has nothing of shards=%s, so they are restored as of their splits, without any later write. ", formatShards(unarchived))
}

// describeEarlierTarget advises a target that precedes that of refused. It names a time only if every shard's archive covers it.
func describeEarlierTarget(ctx context.Context, plans map[int]backup.Plan, refused backup.Plan) string {
	earliest := slices.MinFunc(slices.Collect(maps.Values(plans)), func(a, b backup.Plan) int { return a.Time.Compare(b.Time) })
	shardCount := earliest.Generation.ShardCount
	_, err := earliest.Repository.PlanShards(ctx, shardCount, slices.Repeat([]backup.Target{{Time: earliest.Time}}, shardCount))
	if err != nil || !earliest.Time.Before(refused.Time) {
		return "Give each shard a --gtid from before that split, within the ranges of `cascade backup list`, and then run `cascade reconcile --repair`"
	}
	return fmt.Sprintf("Restore every node with --time %s, at which shard=%d stops", earliest.Time.UTC().Format(time.RFC3339Nano), earliest.Repository.Shard)
}
