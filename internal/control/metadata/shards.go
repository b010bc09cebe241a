package metadata

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// ErrConflict reports that a record changed after it was read.
var ErrConflict = errors.New("the record changed concurrently")

// clusterRecord is written once. Nonce tells a rebuilt store from a lost one.
type clusterRecord struct {
	ShardCount int    `json:"shard_count"`
	Nonce      string `json:"nonce"`
}

// ReadShards returns every shard that exists, from one linearizable read.
func (s *Store) ReadShards(ctx context.Context) (map[int]topology.Shard, error) {
	return s.readShards(ctx, s.prefix+shardsPrefix)
}

// ReadShard returns one shard, which is zero if it does not exist.
func (s *Store) ReadShard(ctx context.Context, shard int) (topology.Shard, error) {
	shards, err := s.readShards(ctx, s.formatKey(shardsPrefix, shard, ""))
	return shards[shard], err
}

func (s *Store) readShards(ctx context.Context, prefix string) (map[int]topology.Shard, error) {
	response, err := s.run(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, fmt.Errorf("read store prefix=%s: %w", prefix, err)
	}
	shards := make(map[int]topology.Shard)
	for _, entry := range response.Responses[0].GetResponseRange().Kvs {
		if id, name, ok := s.parseKey(shardsPrefix, entry.Key); ok {
			shard := shards[id]
			if err := updateShard(&shard, name, entry, response.Header); err != nil {
				return nil, err
			}
			shards[id] = shard
		}
	}
	return shards, nil
}

// updateShard sets the part of s that is stored under name.
func updateShard(s *topology.Shard, name string, entry *mvccpb.KeyValue, header *etcdserverpb.ResponseHeader) (err error) {
	switch name {
	case recordName:
		s.Record, err = decodeShardRecord(entry, header)
		s.Restored = errors.Is(err, topology.ErrRestoredStore)
		// Voters write this key, and one of them must not disable the other shards.
		if s.IsDamaged = err != nil && !s.Restored; s.IsDamaged {
			s.Record.Revision = entry.ModRevision
		}
		return nil
	case layoutName:
		s.Layout = topology.Layout{Revision: entry.ModRevision, StoreID: s.Layout.StoreID}
		err = decode(entry, &s.Layout)
	case identityName:
		s.Layout.StoreID = string(entry.Value)
	case signedLayoutName:
		s.SignedLayout = entry.Value
	case signedRecoveryName:
		s.SignedRecovery = entry.Value
	}
	return err
}

// SwapLayout writes layout if the stored one is at layout.Revision, and
// otherwise returns ErrConflict.
func (s *Store) SwapLayout(ctx context.Context, shard int, layout topology.Layout) error {
	if err := s.swapLayout(ctx, shard, layout); err != nil {
		return fmt.Errorf("swap layout of shard=%d at revision=%d: %w", shard, layout.Revision, err)
	}
	return nil
}

func (s *Store) swapLayout(ctx context.Context, shard int, layout topology.Layout, conditions ...clientv3.Cmp) error {
	swap, value, err := s.buildLayoutSwap(shard, layout)
	if err != nil {
		return err
	}
	swap.conditions = append(swap.conditions, conditions...)
	_, err = s.commitSwap(ctx, swap, value)
	return err
}

// buildLayoutSwap returns the transaction that stores layout, with its encoding as value, and applies writes.
func (s *Store) buildLayoutSwap(shard int, layout topology.Layout, writes ...clientv3.Op) (swap transaction, value string, err error) {
	signatures, err := s.buildSignatures(shard, layout, nil)
	value, writes = encode(layout), append(slices.Concat(writes, signatures, s.buildShardLimit(shard, layout)), s.buildNodesRoute(shard, layout))
	return buildSwap(s.formatKey(shardsPrefix, shard, layoutName), layout.Revision, value, writes...), value, err
}

// buildSignatures returns the writes of the statements of layout and, unless that is nil, of the history of record.
func (s *Store) buildSignatures(shardID int, layout topology.Layout, record *shard.Record) ([]clientv3.Op, error) {
	if s.signer.Sign == nil {
		return nil, nil
	}
	signed, err := s.signer.SignLayout(shardID, layout)
	writes := []clientv3.Op{clientv3.OpPut(s.formatKey(shardsPrefix, shardID, signedLayoutName), string(signed))}
	if err == nil && record != nil {
		signed, err = s.signer.SignRecovery(shardID, *record)
		writes = append(writes, clientv3.OpPut(s.formatKey(shardsPrefix, shardID, signedRecoveryName), string(signed)))
	}
	return writes, err
}

// commitSwap returns the revision of value, or ErrConflict if the key has
// another value. An attempt that lost to an earlier attempt is no conflict.
func (s *Store) commitSwap(ctx context.Context, swap transaction, value string) (int64, error) {
	response, err := s.commit(ctx, routine, swap)
	if err != nil {
		return 0, err
	}
	result := getSwapResult(response)
	if string(result.GetValue()) != value {
		return 0, ErrConflict
	}
	return result.ModRevision, nil
}

// InitializeCluster records shardCount, or checks it against the recorded one.
// It returns the store identity to give shards, which ends in nonce.
func (s *Store) InitializeCluster(ctx context.Context, shardCount int, nonce string) (storeID string, err error) {
	response, err := s.commit(ctx, routine, buildSwap(s.prefix+clusterKey, 0, encode(clusterRecord{shardCount, rand.Text()})))
	if err != nil {
		return "", fmt.Errorf("initialize cluster: %w", err)
	}
	var cluster clusterRecord
	if err := decode(getSwapResult(response), &cluster); err != nil {
		return "", err
	}
	if cluster.ShardCount != shardCount {
		return "", fmt.Errorf("initialize cluster with shard_count=%d: the store has shard_count=%d, which no split changes; keep that value in the cluster file", shardCount, cluster.ShardCount)
	}
	return formatStoreID(response.Header, nonce), nil
}

// ReplaceShard gives a shard a new identity, record and layout, and deletes
// its boot records and marks. It returns ErrConflict unless the stored
// record is at record.Revision, where 0 creates the shard.
//
// Only an operator's command may call it (S4). If the shard has ever had a
// primary, its voters must have adopted record.StoreID first (S3), unless
// record has their origin (S7).
func (s *Store) ReplaceShard(ctx context.Context, shard int, record shard.Record, layout topology.Layout) error {
	return s.ReplaceShards(ctx, map[int]topology.Shard{shard: {Record: record, Layout: layout}})
}

// ReplaceShards is ReplaceShard for all of shards, or for none.
func (s *Store) ReplaceShards(ctx context.Context, shards map[int]topology.Shard) error {
	ids := slices.Sorted(maps.Keys(shards))
	var conditions []clientv3.Cmp
	var writes []clientv3.Op
	last := ids[len(ids)-1]
	for _, id := range ids[:len(ids)-1] {
		swap, _, err := s.buildShardSwap(id, shards[id].Record, shards[id].Layout)
		if err != nil {
			return fmt.Errorf("replace shard=%d: %w", id, err)
		}
		conditions, writes = append(conditions, swap.conditions...), append(writes, clientv3.OpTxn(nil, swap.onSuccess, nil))
	}
	// A transaction writes a key only once, and a child has a higher number than its source.
	swap, value, err := s.buildShardSwap(last, shards[last].Record, shards[last].Layout, append(writes, s.buildShardLimit(last, shards[last].Layout)...)...)
	if err == nil {
		swap.conditions = append(swap.conditions, conditions...)
		_, err = s.commitSwap(ctx, swap, value)
	}
	if err != nil {
		return fmt.Errorf("replace shards=%v: %w", ids, err)
	}
	return nil
}

// buildShardSwap returns the transaction of ReplaceShard, with the encoding of record as value, and applies writes.
func (s *Store) buildShardSwap(shard int, record shard.Record, layout topology.Layout, writes ...clientv3.Op) (swap transaction, value string, err error) {
	layout.StoreID = record.StoreID
	signatures, err := s.buildSignatures(shard, layout, &record)
	value = encodeShardRecord(record)
	return buildSwap(s.formatKey(shardsPrefix, shard, recordName), record.Revision, value, append(append(writes, signatures...),
		clientv3.OpPut(s.formatKey(shardsPrefix, shard, identityName), record.StoreID),
		clientv3.OpPut(s.formatKey(shardsPrefix, shard, layoutName), encode(layout)),
		clientv3.OpDelete(s.formatKey(bootPrefix, shard, ""), clientv3.WithPrefix()),
		clientv3.OpDelete(s.formatKey(watermarksPrefix, shard, ""), clientv3.WithPrefix()),
		s.buildPrimaryRoute(shard, record),
		s.buildNodesRoute(shard, layout))...), value, err
}

// PutUnavailable sets ShardRoute.Unavailable of the given shards, in as few
// transactions as possible: each one sends a message to every node.
func (s *Store) PutUnavailable(ctx context.Context, nodeIDs map[int][]string) error {
	var writes []clientv3.Op
	for shard, ids := range nodeIDs {
		if key := s.formatKey(routesPrefix, shard, unavailableName); len(ids) == 0 {
			writes = append(writes, clientv3.OpDelete(key)) // Deleting an absent key wakes no watcher.
		} else {
			writes = append(writes, putIfChanged(key, encode(ids)))
		}
	}
	if err := s.runInBatches(ctx, writes); err != nil {
		return fmt.Errorf("put unavailable nodes: %w", err)
	}
	return nil
}

// routedNode is a member as other shards know it. Its Admission lets them refuse a revoked certificate.
type routedNode struct {
	topology.NodeSpec
	Admission network.Admission `json:"admission,omitzero"`
}

// buildNodesRoute compresses the members, because draining a zone sends
// those of every shard to every node.
func (s *Store) buildNodesRoute(shard int, layout topology.Layout) clientv3.Op {
	nodes := []routedNode{}
	for _, node := range layout.ListRoutedNodes() {
		nodes = append(nodes, routedNode{node, layout.GetAdmission(node.ID)})
	}
	sourceKey := s.formatKey(routesPrefix, shard, sourceName)
	writeSource := clientv3.OpDelete(sourceKey)
	if layout.Source != nil {
		writeSource = putIfChanged(sourceKey, encode(layout.Source))
	}
	writeNodes := putIfChanged(s.formatKey(routesPrefix, shard, nodesName), string(s2.EncodeBest(nil, []byte(encode(nodes)))))
	return clientv3.OpTxn(nil, append(s.buildSplitWrites(shard, layout), writeNodes, writeSource), nil)
}
