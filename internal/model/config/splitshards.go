package config

import (
	"fmt"
	"slices"
)

// ListShards returns the shards that the file gives nodes to. It accepts a cluster that is not validated yet.
func (c *Cluster) ListShards() []int {
	shards := make([]int, min(max(c.ShardCount, 0), MaxShardCount))
	for shardID := range shards {
		shards[shardID] = shardID
	}
	return append(shards, c.SplitShards...)
}

func (c *Cluster) hasShard(shardID int) bool {
	return shardID >= 0 && shardID < c.ShardCount || slices.Contains(c.SplitShards, shardID)
}

func (v *validator) checkSplitShards(c *Cluster) {
	for index, shardID := range c.SplitShards {
		isValid := shardID >= c.ShardCount && shardID < MaxShardCount && slices.Index(c.SplitShards, shardID) == index
		v.check(isValid, fmt.Sprintf("split_shards[%d]", index), shardID, "expected different numbers from shard_count=%d to %d", c.ShardCount, MaxShardCount-1)
	}
}
