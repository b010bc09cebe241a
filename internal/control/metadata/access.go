package metadata

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// MayVote reports whether node takes part in the elections of a shard with
// record. A demoted voter does until it has left the ack set.
func MayVote(node topology.NodeSpec, record shard.Record) bool {
	isNode := func(member durability.Member) bool { return member.ID == node.ID }
	return node.Role == shard.RoleVoter || slices.ContainsFunc(record.GetMembership().ListMembers(), isNode)
}

// Grant is what one node may do in the store: read the routes and its shard's
// keys, write its boot record and, as a voter, write what an election decides.
type Grant struct {
	readablePrefixes, writableKeys []string
	recordKey, routeKey            string
	// writeLimiter is shared by all grants of the node.
	writeLimiter *rate.Limiter
}

// etcd keeps every version of a key for up to a minute, and refuses all writes once they fill its
// quota of 2 GiB. These limits hold one node to about 20 MiB of it through each member.
// A primary writes up to 16 KB a second.
const (
	maxWriteRate  = 256 << 10
	maxWriteBurst = 4 << 20
	// putOverhead is charged for each put, whatever its size.
	putOverhead = 1 << 10
)

// CheckRead returns an error unless the range from key to rangeEnd is readable.
// An empty rangeEnd means key alone.
func (g Grant) CheckRead(key, rangeEnd []byte) error {
	start, end := string(key), string(rangeEnd)
	for _, prefix := range g.readablePrefixes {
		if strings.HasPrefix(start, prefix) && (end == "" || start < end && end <= clientv3.GetPrefixRangeEnd(prefix)) {
			return nil
		}
	}
	return fmt.Errorf("may not read key=%.256q with range_end=%.256q", key, rangeEnd)
}

// CheckTransaction returns an error unless the grant covers both branches of request.
func (g Grant) CheckTransaction(request *etcdserverpb.TxnRequest) error {
	for _, condition := range request.Compare {
		if err := g.CheckRead(condition.Key, condition.RangeEnd); err != nil {
			return err
		}
	}
	for _, operation := range slices.Concat(request.Success, request.Failure) {
		if err := g.checkOperation(operation); err != nil {
			return err
		}
	}
	return nil
}

func (g Grant) checkOperation(operation *etcdserverpb.RequestOp) error {
	if read := operation.GetRequestRange(); read != nil {
		return g.CheckRead(read.Key, read.RangeEnd)
	}
	if nested := operation.GetRequestTxn(); nested != nil {
		return g.CheckTransaction(nested)
	}
	put := operation.GetRequestPut()
	if put == nil {
		return errors.New("may not delete keys")
	}
	if !slices.Contains(g.writableKeys, string(put.Key)) {
		return fmt.Errorf("may not write key=%.256q", put.Key)
	}
	if !g.writeLimiter.AllowN(time.Now(), putOverhead+len(put.Value)) {
		return fmt.Errorf("may not write more than rate=%d bytes a second", maxWriteRate)
	}
	return checkValue(&mvccpb.KeyValue{Key: put.Key, Value: put.Value}, g.recordKey, g.routeKey)
}

// checkValue refuses a record or a route that its readers could not decode.
func checkValue(entry *mvccpb.KeyValue, recordKey, routeKey string) error {
	switch string(entry.Key) {
	case recordKey:
		if _, err := decodeShardRecord(entry, &etcdserverpb.ResponseHeader{}); !errors.Is(err, topology.ErrRestoredStore) {
			return err
		}
	case routeKey:
		return decode(entry, &primaryRoute{})
	}
	return nil
}

// AccessPolicy derives each node's Grant from its present role in the store.
// It is safe for concurrent use.
type AccessPolicy struct {
	keySpace
	shardCount int
	readKey    func(ctx context.Context, key string) (*mvccpb.KeyValue, error)
	// configuredShards gives the members of the shards that the store lacks.
	configuredShards map[string]int

	mutex sync.Mutex
	// layouts holds each shard's last decoded layout, and likelyShards the shard
	// in which each node was last seen.
	layouts      map[int]topology.Layout
	likelyShards map[string]int
	// writeLimiters has an entry for each member that has sent a request.
	writeLimiters map[string]*rate.Limiter
}

// NewAccessPolicy returns the policy of cluster's store. readKey returns an etcd
// member's own copy of a key, or nil if it is absent.
func NewAccessPolicy(cluster *config.Cluster, readKey func(ctx context.Context, key string) (*mvccpb.KeyValue, error)) *AccessPolicy {
	configuredShards := make(map[string]int)
	for _, node := range cluster.Nodes {
		configuredShards[node.ID] = node.Shard
	}
	return &AccessPolicy{
		keySpace: newKeySpace(cluster.ID), shardCount: cluster.ShardCount, readKey: readKey,
		configuredShards: configuredShards, layouts: make(map[int]topology.Layout), likelyShards: maps.Clone(configuredShards),
		writeLimiters: make(map[string]*rate.Limiter),
	}
}

// FindGrant returns an error if nodeID is not a member of any shard, or its certificate is revoked.
func (p *AccessPolicy) FindGrant(ctx context.Context, nodeID string, certificate network.Certificate) (Grant, error) {
	p.mutex.Lock()
	likelyShard := p.likelyShards[nodeID]
	p.mutex.Unlock()
	configuredShard, isConfigured := p.configuredShards[nodeID]
	shardLimit, err := p.readShardLimit(ctx)
	if err != nil {
		return Grant{}, err
	}
	for offset := range shardLimit {
		shardID := (likelyShard + offset) % shardLimit
		layout, err := p.readLayout(ctx, shardID)
		if err != nil {
			return Grant{}, err
		}
		if node, isMember := layout.Nodes[nodeID]; isMember {
			if !layout.GetAdmission(nodeID).Accepts(certificate) {
				return Grant{}, errors.New("has a certificate that the node's removal has revoked")
			}
			return p.buildGrant(ctx, node)
		}
		if layout.Revision == 0 && isConfigured && configuredShard == shardID {
			return p.buildGrant(ctx, topology.NodeSpec{ID: nodeID, Shard: shardID})
		}
	}
	return Grant{}, errors.New("is not a controller or a member of any shard")
}

func (p *AccessPolicy) readLayout(ctx context.Context, shardID int) (topology.Layout, error) {
	entry, err := p.readKey(ctx, p.formatKey(shardsPrefix, shardID, layoutName))
	if err != nil {
		return topology.Layout{}, err
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if entry.GetModRevision() > p.layouts[shardID].Revision {
		layout := topology.Layout{Revision: entry.ModRevision}
		if err := decode(entry, &layout); err != nil {
			return topology.Layout{}, err
		}
		p.layouts[shardID] = layout
		for id := range layout.Nodes {
			p.likelyShards[id] = shardID
		}
	}
	return p.layouts[shardID], nil
}

func (p *AccessPolicy) getWriteLimiter(nodeID string) *rate.Limiter {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.writeLimiters[nodeID] == nil {
		p.writeLimiters[nodeID] = rate.NewLimiter(maxWriteRate, maxWriteBurst)
	}
	return p.writeLimiters[nodeID]
}

func (p *AccessPolicy) buildGrant(ctx context.Context, node topology.NodeSpec) (Grant, error) {
	formatKey := func(prefix, name string) string { return p.formatKey(prefix, node.Shard, name) }
	grant := Grant{
		readablePrefixes: []string{p.prefix + routesPrefix, formatKey(shardsPrefix, ""), formatKey(bootPrefix, ""), formatKey(watermarksPrefix, "")},
		writableKeys:     []string{formatKey(bootPrefix, node.ID)},
		writeLimiter:     p.getWriteLimiter(node.ID),
	}
	var record storedRecord
	entry, err := p.readKey(ctx, formatKey(shardsPrefix, recordName))
	if err != nil {
		return Grant{}, err
	}
	_ = decode(entry, &record) // A damaged record must not keep the nodes from reading routes.
	if MayVote(node, record.Record) {
		grant.recordKey, grant.routeKey = formatKey(shardsPrefix, recordName), formatKey(routesPrefix, primaryName)
		grant.writableKeys = append(grant.writableKeys, grant.recordKey, grant.routeKey, formatKey(watermarksPrefix, ""), formatKey(watermarksPrefix, marksName))
	}
	return grant, nil
}
