package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/topology"
)

// SwapLayoutIfUnchanged is SwapLayout that also returns ErrConflict if guard has
// changed since it was read.
func (s *Store) SwapLayoutIfUnchanged(ctx context.Context, shard int, layout topology.Layout, guard Document) error {
	isUnchanged := clientv3.Compare(clientv3.ModRevision(s.formatDocumentKey(guard.Key)), "=", guard.Revision)
	if err := s.swapLayout(ctx, shard, layout, isUnchanged); err != nil {
		return fmt.Errorf("swap layout of shard=%d at revision=%d with key=%s unchanged: %w", shard, layout.Revision, guard.Key, err)
	}
	return nil
}
