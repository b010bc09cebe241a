package node

import (
	"testing"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestLogMembershipPermitsVoting(t *testing.T) {
	view := &topology.ShardView{Nodes: map[string]topology.NodeSpec{
		"voter": {ID: "voter", Role: shard.RoleVoter}, "demoted": {ID: "demoted", Role: shard.RoleReader}, "reader": {ID: "reader", Role: shard.RoleReader},
	}}
	peers := new(Host).listPeers(view, []string{"demoted", "removed"})
	for id, expected := range map[string]bool{"voter": true, "demoted": true, "reader": false, "removed": false} {
		if peers[id].MayVote != expected {
			t.Errorf("node=%s has MayVote=%t, expected %t", id, peers[id].MayVote, expected)
		}
	}
}
