package metadata

import (
	"context"
	"fmt"
	"maps"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/shard"
)

// RaiseWatermarks merges watermarks into the shard's (D2). It returns
// ErrConflict if record is no longer the current one or another call
// intervened, so that a late call can neither lower nor remove a watermark.
func (s *Store) RaiseWatermarks(ctx context.Context, shardID int, record shard.Record, watermarks shard.Watermarks) error {
	stored, revision, err := s.readWatermarks(ctx, shardID)
	merged := stored.Merge(watermarks)
	if err != nil || maps.Equal(merged, stored) {
		return err
	}
	value := encode(merged)
	swap := buildSwap(s.formatKey(watermarksPrefix, shardID, ""), revision, value)
	swap.conditions = append(swap.conditions,
		clientv3.Compare(clientv3.ModRevision(s.formatKey(shardsPrefix, shardID, recordName)), "=", record.Revision),
		clientv3.Compare(clientv3.Value(s.formatKey(shardsPrefix, shardID, identityName)), "=", record.StoreID))
	if _, err := s.commitSwap(ctx, swap, value); err != nil {
		return fmt.Errorf("raise watermarks of shard=%d: %w", shardID, err)
	}
	return nil
}

// ReadWatermarks returns the shard's watermarks, or nil if there are none.
func (s *Store) ReadWatermarks(ctx context.Context, shardID int) (shard.Watermarks, error) {
	watermarks, _, err := s.readWatermarks(ctx, shardID)
	return watermarks, err
}

func (s *Store) readWatermarks(ctx context.Context, shardID int) (watermarks shard.Watermarks, revision int64, err error) {
	response, err := s.run(ctx, clientv3.OpGet(s.formatKey(watermarksPrefix, shardID, "")))
	if err != nil {
		return nil, 0, fmt.Errorf("read watermarks of shard=%d: %w", shardID, err)
	}
	entry := getEntry(response, 0)
	err = decode(entry, &watermarks)
	return watermarks, entry.GetModRevision(), err
}
