package metadata

import (
	"context"
	"fmt"
	"strconv"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/topology"
)

// shardLimitKey holds a number above that of every child shard, in the form of formatShardLimit.
const shardLimitKey = controlPrefix + "shard_limit"

// formatShardLimit pads the number, because the store compares values as text.
func formatShardLimit(limit int) string { return fmt.Sprintf("%05d", limit) }

// buildShardLimit returns the write that makes the limit cover a child shard, or none for any other.
func (s *Store) buildShardLimit(shard int, layout topology.Layout) []clientv3.Op {
	if layout.Split == nil {
		return nil
	}
	isCovered := clientv3.Compare(clientv3.Value(s.prefix+shardLimitKey), ">", formatShardLimit(shard))
	return []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{isCovered}, nil, []clientv3.Op{clientv3.OpPut(s.prefix+shardLimitKey, formatShardLimit(shard+1))})}
}

// buildSplitWrites returns the writes that accompany the layout of a child shard, or none for any other.
func (s *Store) buildSplitWrites(shard int, layout topology.Layout) []clientv3.Op {
	if layout.Split == nil || layout.Split.Fork == nil {
		return nil
	}
	return []clientv3.Op{putIfChanged(s.formatKey(routesPrefix, shard, slotsName), encode(layout.Split.Fork.Slots))}
}

// CreateChild is ReplaceShard for the child of a new split. It also rewrites guard, as SwapLayoutAndGuard does.
func (s *Store) CreateChild(ctx context.Context, shard int, child topology.Shard, guard Document) error {
	swap, value, err := s.buildShardSwap(shard, child.Record, child.Layout, append(s.buildShardLimit(shard, child.Layout), clientv3.OpPut(s.formatDocumentKey(guard.Key), "claimed"))...)
	if err == nil {
		swap.conditions = append(swap.conditions, clientv3.Compare(clientv3.ModRevision(s.formatDocumentKey(guard.Key)), "=", guard.Revision))
		_, err = s.commitSwap(ctx, swap, value)
	}
	if err != nil {
		return fmt.Errorf("create shard=%d with key=%s: %w", shard, guard.Key, err)
	}
	return nil
}

// readShardLimit returns a number above that of every shard.
func (p *AccessPolicy) readShardLimit(ctx context.Context) (int, error) {
	entry, err := p.readKey(ctx, p.prefix+shardLimitKey)
	limit, _ := strconv.Atoi(string(entry.GetValue())) // It is absent before the first split.
	return max(limit, p.shardCount), err
}
