package metadata

import (
	"cmp"
	"context"
	"slices"

	"github.com/klauspost/compress/s2"
	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// WatchShard calls onChange with the shard's view, once the shard exists, and
// after each change, until ctx ends. It may skip or repeat a view. After a
// rebuild of the store a view has another StoreID and an unrelated revision.
func (s *Store) WatchShard(ctx context.Context, shard int, onChange func(topology.ShardView)) {
	var current topology.Shard
	s.watch(ctx, s.formatKey(shardsPrefix, shard, ""), func(changes update) error {
		if changes.isComplete {
			current = topology.Shard{}
		}
		for _, entry := range changes.entries {
			_, name, _ := s.parseKey(shardsPrefix, entry.Key)
			if err := updateShard(&current, name, entry, changes.header); err != nil {
				return err
			}
		}
		if current.CheckRecord() == nil {
			s.bootThrottle.allowRetry()
			onChange(current.BuildView())
		}
		return nil
	})
}

// WatchRoutes calls onChange with the routes, once the cluster exists, and
// after each change of them, until ctx ends. lastKnown may be nil.
func (s *Store) WatchRoutes(ctx context.Context, lastKnown *topology.Routes, onChange func(*topology.Routes)) {
	current := cmp.Or(lastKnown, &topology.Routes{})
	defer s.watchErrors.Delete(s.prefix + routesPrefix) // A node ends this watch once a voter passes it the routes.
	s.watch(ctx, s.prefix+routesPrefix, func(changes update) error {
		next := current.Clone()
		if index := slices.IndexFunc(changes.entries, s.isClusterRecord); index >= 0 {
			var cluster clusterRecord
			if err := decode(changes.entries[index], &cluster); err != nil {
				return err
			}
			// While a lost store is rebuilt, the shards that it does not have
			// yet still serve, on their last known routes.
			if next.Slots == nil || next.Slots.InitialShardCount != cluster.ShardCount {
				next = topology.NewRoutes(cluster.ShardCount)
			}
			for shard := range next.Shards {
				next.Shards[shard].Unavailable = nil // Its key may have been deleted.
			}
		}
		for _, entry := range changes.entries {
			if shard, name, ok := s.parseKey(routesPrefix, entry.Key); ok && shard < hashslot.Count && next.Slots != nil {
				// Voters write their shard's route, and one of them must not stop the routes of the others.
				if err := updateRoutes(next, shard, name, entry, changes.isComplete); err != nil {
					s.logger.Warn("ignoring an invalid route", "shard", shard, "error", err)
				}
			}
		}
		s.SetShardCount(len(next.Shards))
		next.Revision = changes.header.Revision
		if !changes.isComplete && len(changes.entries) > 0 { // A member that catches up sends old events under its newest header.
			next.Revision = changes.entries[len(changes.entries)-1].ModRevision
		}
		if current = next; len(current.Shards) > 0 {
			onChange(current)
		}
		return nil
	})
}

// SetShardCount tells a node that does not watch the routes how large the fleet is, which paces the probes of its watches.
func (s *Store) SetShardCount(count int) { s.shardCount.Store(int32(count)) }

func (s *Store) isClusterRecord(entry *mvccpb.KeyValue) bool {
	return string(entry.Key) == s.prefix+clusterKey
}

// updateRoutes applies the key of shard that has name to routes, which is a clone. isComplete is true if entry is part of a read of all keys, in their order.
func updateRoutes(routes *topology.Routes, shard int, name string, entry *mvccpb.KeyValue, isComplete bool) error {
	if name == slotsName {
		var received hashslot.Ranges
		err := cmp.Or(decode(entry, &received), received.Validate())
		if err == nil && shard >= routes.Slots.InitialShardCount {
			routes.MergeSlots(routes.Slots.Assign(shard, received))
		}
		return err
	}
	route := *routes.AddShard(shard)
	err := updateRoute(&route, name, entry)
	if err != nil || name == nodesName && len(route.Nodes) == 0 && shard >= routes.Slots.InitialShardCount && len(routes.Slots.ListRanges(shard)) > 0 {
		return err // Only an old copy of the store calls a split canceled whose child has slots.
	}
	if name == nodesName && isComplete {
		route.Source = nil // Its key follows, unless it has been deleted.
	}
	routes.Shards[shard] = route
	return nil
}

// updateRoute sets the part of r that is stored under name.
func updateRoute(r *topology.ShardRoute, name string, entry *mvccpb.KeyValue) (err error) {
	switch name {
	case primaryName:
		var route primaryRoute
		err = decode(entry, &route)
		r.SetPrimary(route.Epoch, route.Primary)
	case nodesName:
		var nodes []routedNode
		if r.NodesHash = 0; len(entry.Value) > 0 { // A canceled split deletes the key.
			r.NodesHash = xxh3.Hash(entry.Value) | 1
			entry.Value, err = s2.Decode(nil, entry.Value)
			err = cmp.Or(err, decode(entry, &nodes))
		}
		r.Nodes, r.Admissions = nil, nil // Earlier routes share the old ones.
		for _, node := range nodes {
			if r.Nodes = append(r.Nodes, node.NodeSpec); len(node.Admission.KeyIDs) > 0 || node.Admission.MinNotBefore != 0 {
				if r.Admissions == nil {
					r.Admissions = map[string]network.Admission{}
				}
				r.Admissions[node.ID] = node.Admission
			}
		}
	case unavailableName:
		r.Unavailable = nil
		err = decode(entry, &r.Unavailable)
	case sourceName:
		r.Source = nil
		err = decode(entry, &r.Source)
	}
	return err
}
