package discovery

import (
	"maps"
	"reflect"
	"slices"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// snapshot is what one node has read from the store, and heard from the other shards. It must not be changed.
type snapshot struct {
	nodeapi.RouteSource
	routes  *topology.Routes
	answers map[int]nodeapi.Route
}

// isNewerThan ranks two snapshots of one store.
func (s *snapshot) isNewerThan(other *snapshot) bool {
	if s.IsStoreLost != other.IsStoreLost {
		return other.IsStoreLost
	}
	return s.routes.Revision > other.routes.Revision
}

// listNodesHashes returns the RouteSubscription.NodesHashes of a node with routes, which may be nil.
func listNodesHashes(routes *topology.Routes) (hashes []uint64) {
	for index := 0; routes != nil && index < len(routes.Shards); index++ {
		hashes = append(hashes, routes.Shards[index].NodesHash)
	}
	return hashes
}

// buildBatch returns what latest has changed since sent, which is nil at first. It omits the members of which the receiver has nodesHashes.
func buildBatch(sent, latest *snapshot, nodesHashes []uint64) nodeapi.RouteBatch {
	batch := nodeapi.RouteBatch{RouteSource: latest.RouteSource, Revision: latest.routes.Revision, Shards: map[int]topology.ShardRoute{}, Answers: map[int]nodeapi.Route{}}
	if sent == nil {
		sent = &snapshot{routes: new(topology.Routes)}
	}
	if sent.routes.Slots != latest.routes.Slots {
		batch.Slots = latest.routes.Slots
	}
	for shard, route := range latest.routes.Shards {
		if shard < len(sent.routes.Shards) {
			if old := sent.routes.Shards[shard]; route.NodesHash == old.NodesHash && route.HasSameServers(old) && slices.Equal(route.Unavailable, old.Unavailable) {
				continue
			}
		}
		if shard < len(nodesHashes) && route.NodesHash != 0 && route.NodesHash == nodesHashes[shard] {
			route.Nodes, route.Admissions = nil, nil
		}
		batch.Shards[shard] = route
	}
	for shard, answer := range latest.answers {
		if !reflect.DeepEqual(answer, sent.answers[shard]) {
			batch.Answers[shard] = answer
		}
	}
	return batch
}

// applyBatch returns the snapshot that batch leads to, or previous itself if that is the same. Its routes may be nil at first.
func applyBatch(previous *snapshot, batch nodeapi.RouteBatch) *snapshot {
	if batch.Slots == nil && (previous.routes == nil || len(batch.Shards)+len(batch.Answers) == 0 && batch.RouteSource == previous.RouteSource && batch.Revision == previous.routes.Revision) {
		return previous
	}
	next := &snapshot{RouteSource: batch.RouteSource, routes: &topology.Routes{Slots: batch.Slots}, answers: map[int]nodeapi.Route{}}
	if batch.Slots == nil || previous.routes != nil && previous.routes.Slots.InitialShardCount == batch.Slots.InitialShardCount {
		next.routes = previous.routes.Clone()
	}
	next.routes.MergeSlots(batch.Slots)
	next.routes.Revision = batch.Revision
	for shard, route := range batch.Shards {
		if shard < 0 || shard >= hashslot.Count {
			continue
		}
		// A store that is being rebuilt lacks some shards, which still serve on their last known routes.
		switch known := next.routes.AddShard(shard); {
		case route.Nodes == nil && route.NodesHash == 0 && len(next.routes.Slots.ListRanges(shard)) > 0:
		case route.Nodes == nil && route.NodesHash == known.NodesHash:
			route.Nodes, route.Admissions = known.Nodes, known.Admissions
			fallthrough
		default:
			*known = route
		}
	}
	maps.Copy(next.answers, previous.answers)
	for shard, answer := range batch.Answers {
		if shard == answer.Shard && shard >= 0 {
			next.answers[shard] = answer
		}
	}
	return next
}
