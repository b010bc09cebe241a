package planner

import (
	"testing"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestRemovedIDReturnsOnlyToItsOwnShard(t *testing.T) {
	fleet := map[int]topology.Shard{0: {Layout: topology.NewLayout(nil, durability.Majority)}, 1: {Layout: topology.NewLayout(nil, durability.Majority)}}
	fleet[0].Layout.MinIssueTimes["removed"] = topology.AllRevoked
	for shardID, isAccepted := range []bool{true, false} {
		node := topology.NodeSpec{ID: "removed", Shard: shardID, Host: "host", ClientAddress: "host:1", PeerAddress: "host:2", AdminAddress: "host:3"}
		if _, err := SelectShards(adminapi.Request{Kind: adminapi.KindAddNode, Node: &node}, fleet); (err == nil) != isAccepted {
			t.Errorf("the addition to shard=%d returned %v; expected is_accepted=%t", shardID, err, isAccepted)
		}
	}
}

func TestOnlyVoterReplacesVoter(t *testing.T) {
	fleet := map[int]topology.Shard{0: newShard(0).Shard}
	reader := topology.NodeSpec{ID: "new", Role: shard.RoleReader, Host: "host", ClientAddress: "host:1", PeerAddress: "host:2", AdminAddress: "host:3"}
	for id, isAccepted := range map[string]bool{"v5": false, "east-reader0": true} {
		for _, request := range []adminapi.Request{
			{Kind: adminapi.KindReplaceNode, Nodes: []string{id}, Node: &reader},
			{Kind: adminapi.KindReplaceHost, Host: "host-" + id, Members: []topology.NodeSpec{reader}},
		} {
			if _, err := SelectShards(request, fleet); (err == nil) != isAccepted {
				t.Errorf("%v returned %v; expected is_accepted=%t", request, err, isAccepted)
			}
		}
	}
}

func TestAdmissionFollowsKeysWhateverTheirStartTime(t *testing.T) {
	view := Shard{Health: map[string]Health{}}
	view.Layout = topology.NewLayout([]topology.NodeSpec{{ID: "reader"}}, "")
	view.Layout.MinIssueTimes["reader"] = topology.AllRevoked
	for _, keyID := range []string{"added", "renewed"} {
		health := Health{Reachable: true}
		health.Status.Certificate = network.Certificate{KeyID: keyID, NotBefore: 10}
		view.Health["reader"] = health
		view.Layout = AdmitCertificates(view)
	}
	for keyID, expected := range map[string]bool{"leaked": false, "added": true, "renewed": true} {
		if actual := view.Layout.GetAdmission("reader").Accepts(network.Certificate{KeyID: keyID, NotBefore: 10}); actual != expected {
			t.Errorf("key_id=%s has is_accepted=%t, expected %t", keyID, actual, expected)
		}
	}
}
