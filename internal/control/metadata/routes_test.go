package metadata

import (
	"testing"

	"github.com/klauspost/compress/s2"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// newRoutesWithChild returns the saved routes of a node that knows shard 1 as an attached child with one member.
func newRoutesWithChild(hasForked bool) *topology.Routes {
	routes := topology.NewRoutes(1)
	*routes.AddShard(1) = topology.ShardRoute{Epoch: 1, Nodes: []topology.NodeSpec{{ID: "voter"}}, Source: &topology.SplitSource{}}
	if hasForked {
		routes.MergeSlots(routes.Slots.Assign(1, hashslot.Ranges{{First: 5, Last: 9}}))
	}
	return routes
}

func TestCanceledSplitOfOldStoreKeepsMembersOfShardWithSlots(t *testing.T) {
	for hasForked, expectedCount := range map[bool]int{true: 1, false: 0} {
		routes := newRoutesWithChild(hasForked)
		if err := updateRoutes(routes, 1, nodesName, &mvccpb.KeyValue{}, true); err != nil || len(routes.Shards[1].Nodes) != expectedCount {
			t.Errorf("has_forked=%t: route=%+v, error=%v; expected node_count=%d", hasForked, routes.Shards[1], err, expectedCount)
		}
	}
}

// The node was down when the key of the source was deleted.
func TestCompleteReadDropsSourceOfDetachedChild(t *testing.T) {
	for _, isComplete := range []bool{false, true} {
		routes, entry := newRoutesWithChild(true), &mvccpb.KeyValue{Value: s2.Encode(nil, []byte(`[{"id":"voter"}]`))}
		if err := updateRoutes(routes, 1, nodesName, entry, isComplete); err != nil || routes.IsDetachedChild(1) != isComplete {
			t.Errorf("is_complete=%t: route=%+v, error=%v", isComplete, routes.Shards[1], err)
		}
	}
}
