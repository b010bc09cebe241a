package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/topology"
)

// SwapLayoutAndGuard is SwapLayoutIfUnchanged that also rewrites guard, and returns it at its new revision. Of two
// changes to different shards that were planned from the same read of guard, only one succeeds.
func (s *Store) SwapLayoutAndGuard(ctx context.Context, shard int, layout topology.Layout, guard Document) (Document, error) {
	swap, value, err := s.buildLayoutSwap(shard, layout, clientv3.OpPut(s.formatDocumentKey(guard.Key), "claimed"))
	if err == nil {
		swap.conditions = append(swap.conditions, clientv3.Compare(clientv3.ModRevision(s.formatDocumentKey(guard.Key)), "=", guard.Revision))
		guard.Revision, err = s.commitSwap(ctx, swap, value)
	}
	if err != nil {
		return guard, fmt.Errorf("swap layout of shard=%d at revision=%d with key=%s: %w", shard, layout.Revision, guard.Key, err)
	}
	return guard, nil
}
