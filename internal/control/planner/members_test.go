package planner

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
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

func TestOnlyVoterReplacesVoter(t *testing.T) {
	fleet := map[int]metadata.Shard{0: newShard(0).Shard}
	reader := metadata.NodeSpec{ID: "new", Role: shard.RoleReader, Host: "host", ClientAddress: "host:1", PeerAddress: "host:2", AdminAddress: "host:3"}
	for id, isAccepted := range map[string]bool{"v5": false, "east-reader0": true} {
		for _, request := range []adminapi.Request{
			{Kind: adminapi.KindReplaceNode, Nodes: []string{id}, Node: &reader},
			{Kind: adminapi.KindReplaceHost, Host: "host-" + id, Members: []metadata.NodeSpec{reader}},
		} {
			if _, err := SelectShards(request, fleet); (err == nil) != isAccepted {
				t.Errorf("%v returned %v; expected is_accepted=%t", request, err, isAccepted)
			}
		}
	}
}
