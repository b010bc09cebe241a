package metadata

import (
	"context"
	"errors"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/shard"
)

// marksName is the key of a shard's marks, below watermarksPrefix.
const marksName = "marks"

// RaiseMarks merges marks into the shard's (D9). It returns ErrConflict if
// marks.StoreID is not this store's, or another call intervened.
func (s *Store) RaiseMarks(ctx context.Context, shardID int, marks shard.StoredMarks) error {
	key := s.formatKey(watermarksPrefix, shardID, marksName)
	response, err := s.run(ctx, clientv3.OpGet(key))
	if err != nil {
		return fmt.Errorf("read marks of shard=%d: %w", shardID, err)
	}
	var stored shard.StoredMarks
	entry := getEntry(response, 0)
	if err := decode(entry, &stored); err != nil {
		return err
	}
	marks.Marks = stored.Marks.Merge(marks.Marks)
	if marks.StoreID == stored.StoreID && slices.Equal(marks.Marks, stored.Marks) {
		return nil
	}
	value := encode(marks)
	swap := buildSwap(key, entry.GetModRevision(), value)
	swap.conditions = append(swap.conditions, clientv3.Compare(clientv3.Value(s.formatKey(shardsPrefix, shardID, identityName)), "=", marks.StoreID))
	if _, err := s.commitSwap(ctx, swap, value); err != nil {
		return fmt.Errorf("raise marks of shard=%d: %w", shardID, err)
	}
	return nil
}

// ReadMarks returns the shard's marks, and its watermarks as marks.
func (s *Store) ReadMarks(ctx context.Context, shardID int) (shard.Marks, error) {
	response, err := s.run(ctx,
		clientv3.OpGet(s.formatKey(watermarksPrefix, shardID, marksName)),
		clientv3.OpGet(s.formatKey(watermarksPrefix, shardID, "")))
	if err != nil {
		return nil, fmt.Errorf("read marks of shard=%d: %w", shardID, err)
	}
	var stored shard.StoredMarks
	var watermarks shard.Watermarks
	err = errors.Join(decode(getEntry(response, 0), &stored), decode(getEntry(response, 1), &watermarks))
	return append(watermarks.ConvertToMarks(), stored.Marks...), err
}
