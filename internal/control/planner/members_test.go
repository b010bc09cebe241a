package planner

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/durability"
)

func TestRemovedIDReturnsOnlyToItsOwnShard(t *testing.T) {
	fleet := map[int]metadata.Shard{0: {Layout: metadata.NewLayout(nil, durability.Majority)}, 1: {Layout: metadata.NewLayout(nil, durability.Majority)}}
	fleet[0].Layout.MinIssueTimes["removed"] = metadata.AllRevoked
	for shardID, isAccepted := range []bool{true, false} {
		node := metadata.NodeSpec{ID: "removed", Shard: shardID, Host: "host", ClientAddress: "host:1", PeerAddress: "host:2", AdminAddress: "host:3"}
		if _, err := SelectShards(adminapi.Request{Kind: adminapi.KindAddNode, Node: &node}, fleet); (err == nil) != isAccepted {
			t.Errorf("the addition to shard=%d returned %v; expected is_accepted=%t", shardID, err, isAccepted)
		}
	}
}
