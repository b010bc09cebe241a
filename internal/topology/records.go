package topology

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/gtid"
	"example.com/cascade/internal/protocol"
)

var (
	// ErrNoShardRecord reports that no operator has created the shard (S4).
	ErrNoShardRecord = errors.New("the store has no shard record: run `cascade bootstrap` for a new cluster, or `cascade recover-store` if the store was lost")
	// ErrRestoredStore reports a shard record that was written to another etcd
	// cluster, and so may be out of date (S3).
	ErrRestoredStore = errors.New("the store was restored from a backup: run `cascade recover-store`")
)

// primaryRoute is the part of a shard record that the whole fleet watches.
type primaryRoute struct {
	Epoch   gtid.Epoch `json:"epoch"`
	Primary string     `json:"primary"`
}

// ReadBoot returns, from one linearizable read, what a starting node needs (D1, D2).
// It and SwapBoot fail at once while either is in flight or backing off.
func (s *Store) ReadBoot(ctx context.Context, shard int, nodeID string) (view protocol.BootView, err error) {
	err = s.bootThrottle.call(func() error {
		view, err = s.readBoot(ctx, shard, nodeID)
		return err
	})
	return view, err
}

func (s *Store) readBoot(ctx context.Context, shard int, nodeID string) (protocol.BootView, error) {
	response, err := s.run(ctx,
		clientv3.OpGet(s.formatKey(shardsPrefix, shard, recordName)),
		clientv3.OpGet(s.formatKey(bootPrefix, shard, nodeID)),
		clientv3.OpGet(s.formatKey(watermarksPrefix, shard, "")))
	if err != nil {
		return protocol.BootView{}, fmt.Errorf("read boot record of node=%s: %w", nodeID, err)
	}
	var watermarks protocol.Watermarks
	record, recordErr := decodeShardRecord(getEntry(response, 0), response.Header)
	boot, bootErr := decodeBootRecord(getEntry(response, 1))
	if err := errors.Join(recordErr, bootErr, decode(getEntry(response, 2), &watermarks)); err != nil {
		return protocol.BootView{}, fmt.Errorf("read shard=%d: %w", shard, err)
	}
	return protocol.BootView{Record: record, Boot: boot, Watermark: watermarks[nodeID]}, nil
}

// SwapBoot writes record if the stored one is at record.Revision, and returns
// the current record in either case. After an error the outcome is unknown.
func (s *Store) SwapBoot(ctx context.Context, shard int, nodeID string, record protocol.BootRecord) (protocol.BootRecord, error) {
	var response *clientv3.TxnResponse
	err := s.bootThrottle.call(func() (err error) {
		response, err = s.commit(ctx, routine, buildSwap(s.formatKey(bootPrefix, shard, nodeID), record.Revision, encode(record)))
		return err
	})
	if err != nil {
		return protocol.BootRecord{}, fmt.Errorf("swap boot record of node=%s: %w", nodeID, err)
	}
	return decodeBootRecord(getSwapResult(response))
}

// SwapShard writes record if the stored one is at record.Revision and has its
// StoreID, and returns the current record in either case. It never creates a
// record (S4). After an error the outcome is unknown.
func (s *Store) SwapShard(ctx context.Context, shard int, record protocol.ShardRecord) (protocol.ShardRecord, error) {
	swap := buildSwap(s.formatKey(shardsPrefix, shard, recordName), record.Revision, encode(record), s.buildPrimaryRoute(shard, record))
	// Revisions of a rebuilt store can coincide with those of the lost one.
	identity := clientv3.Value(s.formatKey(shardsPrefix, shard, identityName))
	swap.conditions = append(swap.conditions, clientv3.Compare(identity, "=", record.StoreID))
	response, err := s.commit(ctx, urgent, swap)
	if err != nil {
		return protocol.ShardRecord{}, fmt.Errorf("swap record of shard=%d at revision=%d: %w", shard, record.Revision, err)
	}
	return decodeShardRecord(getSwapResult(response), response.Header)
}

// PutWatermarks replaces the shard's watermarks (D2). A late attempt can
// restore older ones, which only weakens the check until the next call.
func (s *Store) PutWatermarks(ctx context.Context, shard int, watermarks protocol.Watermarks) error {
	if _, err := s.run(ctx, clientv3.OpPut(s.formatKey(watermarksPrefix, shard, ""), encode(watermarks))); err != nil {
		return fmt.Errorf("put watermarks of shard=%d: %w", shard, err)
	}
	return nil
}

// ReadWatermarks returns the shard's watermarks, or nil if there are none.
func (s *Store) ReadWatermarks(ctx context.Context, shard int) (watermarks protocol.Watermarks, err error) {
	response, err := s.run(ctx, clientv3.OpGet(s.formatKey(watermarksPrefix, shard, "")))
	if err != nil {
		return nil, fmt.Errorf("read watermarks of shard=%d: %w", shard, err)
	}
	err = decode(getEntry(response, 0), &watermarks)
	return watermarks, err
}

func (s *Store) buildPrimaryRoute(shard int, record protocol.ShardRecord) clientv3.Op {
	return putIfChanged(s.formatKey(routesPrefix, shard, primaryName), encode(primaryRoute{record.PrimaryEpoch, record.Primary}))
}

// formatStoreID binds a store identity to the etcd cluster that issued header.
// A backup restored under a new cluster token thereby loses its identity.
func formatStoreID(header *etcdserverpb.ResponseHeader, nonce string) string {
	return fmt.Sprintf("%016x-%s", header.ClusterId, nonce)
}

// decodeShardRecord returns the record even with ErrRestoredStore.
func decodeShardRecord(entry *mvccpb.KeyValue, header *etcdserverpb.ResponseHeader) (protocol.ShardRecord, error) {
	if entry == nil {
		return protocol.ShardRecord{}, ErrNoShardRecord
	}
	record := protocol.ShardRecord{Revision: entry.ModRevision}
	if err := decode(entry, &record); err != nil {
		return protocol.ShardRecord{}, err
	}
	if !strings.HasPrefix(record.StoreID, formatStoreID(header, "")) {
		return record, ErrRestoredStore
	}
	return record, nil
}

func decodeBootRecord(entry *mvccpb.KeyValue) (protocol.BootRecord, error) {
	record := protocol.BootRecord{Revision: entry.GetModRevision()}
	err := decode(entry, &record)
	return record, err
}
