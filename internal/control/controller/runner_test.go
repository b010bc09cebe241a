package controller

import (
	"fmt"
	"testing"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestEveryShardOfNewHostCopiesAtOnce(t *testing.T) {
	const shardCount = maxConcurrentSteps + 2
	s := startSimulation(t, newSmallCluster(t, shardCount), nil)
	request := adminapi.Request{Kind: adminapi.KindAddHost}
	for id := range shardCount { // These nodes never answer, like ones whose copies take hours.
		name := fmt.Sprintf("s%d-new", id)
		request.Members = append(request.Members, topology.NodeSpec{
			ID: name, Shard: id, Role: shard.RoleReader, Host: "new", Zone: "east-a", Region: "east",
			ClientAddress: name + "-client.simulated:1", PeerAddress: name + "-peer.simulated:1", AdminAddress: name + ".simulated:1",
		})
	}
	if _, err := s.client.Submit(s.ctx, request); err != nil {
		t.Fatal(err)
	}
	s.waitForShards(func(status adminapi.ShardStatus) bool {
		_, isAdded := status.FindNode(fmt.Sprintf("s%d-new", status.ID))
		return isAdded
	})
}
