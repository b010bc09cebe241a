package metadata

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/topology"
)

// RenewSignatures replaces each statement of stored by the result of renew, unless that is nil or the statement has changed since.
func (s *Store) RenewSignatures(ctx context.Context, shardID int, stored topology.Shard, renew func(signed []byte) ([]byte, error)) error {
	var writes []clientv3.Op
	for name, signed := range map[string][]byte{signedLayoutName: stored.SignedLayout, signedRecoveryName: stored.SignedRecovery} {
		renewed, err := renew(signed)
		if err != nil {
			return fmt.Errorf("renew %s of shard=%d: %w", name, shardID, err)
		}
		if key := s.formatKey(shardsPrefix, shardID, name); renewed != nil {
			isUnchanged := clientv3.Compare(clientv3.Value(key), "=", string(signed))
			writes = append(writes, clientv3.OpTxn([]clientv3.Cmp{isUnchanged}, []clientv3.Op{clientv3.OpPut(key, string(renewed))}, nil))
		}
	}
	if err := s.runInBatches(ctx, writes); err != nil {
		return fmt.Errorf("renew the signatures of shard=%d: %w", shardID, err)
	}
	return nil
}
