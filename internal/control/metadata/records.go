package metadata

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// primaryRoute is the part of a shard record that the whole fleet watches.
type primaryRoute struct {
	Epoch   gtid.Epoch `json:"epoch"`
	Primary string     `json:"primary"`
}

// ReadBoot returns, from one linearizable read, what a starting node needs (D1, D2).
// It fails at once while another call is in flight or backing off.
func (s *Store) ReadBoot(ctx context.Context, shard int, nodeID string) (view shard.BootView, err error) {
	err = s.bootThrottle.call(func() error {
		view, err = s.readBoot(ctx, shard, nodeID)
		return err
	})
	return view, err
}

func (s *Store) readBoot(ctx context.Context, shardID int, nodeID string) (shard.BootView, error) {
	response, err := s.run(ctx,
		clientv3.OpGet(s.formatKey(shardsPrefix, shardID, recordName)),
		clientv3.OpGet(s.formatKey(bootPrefix, shardID, nodeID)),
		clientv3.OpGet(s.formatKey(watermarksPrefix, shardID, "")),
		clientv3.OpGet(s.formatKey(watermarksPrefix, shardID, marksName)))
	if err != nil {
		return shard.BootView{}, fmt.Errorf("read boot record of node=%s: %w", nodeID, err)
	}
	var boot shard.BootRecord
	var watermarks shard.Watermarks
	var marks shard.StoredMarks
	record, recordErr := decodeShardRecord(getEntry(response, 0), response.Header)
	if err := errors.Join(recordErr, decode(getEntry(response, 1), &boot), decode(getEntry(response, 2), &watermarks), decode(getEntry(response, 3), &marks)); err != nil {
		return shard.BootView{}, fmt.Errorf("read shard=%d: %w", shardID, err)
	}
	return shard.BootView{Record: record, Boot: boot, Watermark: watermarks[nodeID], Marks: marks}, nil
}

// SwapShard writes record if the stored one is at record.Revision and has its
// StoreID, and returns the current record in either case. It never creates a
// record (S4). After an error the outcome is unknown.
func (s *Store) SwapShard(ctx context.Context, shardID int, record shard.Record) (shard.Record, error) {
	swap := buildSwap(s.formatKey(shardsPrefix, shardID, recordName), record.Revision, encodeShardRecord(record), s.buildPrimaryRoute(shardID, record))
	// Revisions of a rebuilt store can coincide with those of the lost one.
	identity := clientv3.Value(s.formatKey(shardsPrefix, shardID, identityName))
	swap.conditions = append(swap.conditions, clientv3.Compare(identity, "=", record.StoreID))
	response, err := s.commit(ctx, urgent, swap)
	if err != nil {
		return shard.Record{}, fmt.Errorf("swap record of shard=%d at revision=%d: %w", shardID, record.Revision, err)
	}
	return decodeShardRecord(getSwapResult(response), response.Header)
}

func (s *Store) buildPrimaryRoute(shard int, record shard.Record) clientv3.Op {
	return putIfChanged(s.formatKey(routesPrefix, shard, primaryName), encode(primaryRoute{record.PrimaryEpoch, record.Primary}))
}

// formatStoreID binds a store identity to the etcd cluster that issued header.
// A backup restored under a new cluster token thereby loses its identity.
func formatStoreID(header *etcdserverpb.ResponseHeader, nonce string) string {
	return fmt.Sprintf("%016x-%s", header.ClusterId, nonce)
}

// storedRecord is a shard record in the store. With an origin, its recovery_source
// is text, which a build of format version 1 fails to decode and so cannot act on.
type storedRecord struct {
	shard.Record
	RecoverySource json.RawMessage `json:"recovery_source,omitempty"`
}

func encodeShardRecord(record shard.Record) string {
	if record.Origin == nil {
		return encode(record)
	}
	return encode(storedRecord{record, json.RawMessage(`"voters"`)})
}

// decodeShardRecord returns the record even with ErrRestoredStore.
func decodeShardRecord(entry *mvccpb.KeyValue, header *etcdserverpb.ResponseHeader) (shard.Record, error) {
	if entry == nil {
		return shard.Record{}, topology.ErrNoShardRecord
	}
	stored := storedRecord{Record: shard.Record{Revision: entry.ModRevision}}
	err := decode(entry, &stored)
	record := stored.Record
	if err == nil && record.Origin == nil {
		err = decode(entry, &record)
	}
	if err != nil {
		return shard.Record{}, err
	}
	if !strings.HasPrefix(record.StoreID, formatStoreID(header, "")) {
		return record, topology.ErrRestoredStore
	}
	return record, nil
}
