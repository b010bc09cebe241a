//go:build faults

package controller

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/etcdmember/storetest"
	"example.com/cascade/internal/control/nodeapi/nodetest"
	"example.com/cascade/internal/testing/skiptest"
)

const maxShardsPerCore = 32

// TestFleet operates shards of 29 simulated nodes. With -v it prints timings,
// which include the work of the simulated nodes in the same process.
func TestFleet(t *testing.T) {
	for _, shardCount := range []int{64, 256} {
		t.Run(fmt.Sprint(shardCount), func(t *testing.T) { operateFleet(t, shardCount) })
	}
}

func operateFleet(t *testing.T, shardCount int) {
	if coreCount := runtime.GOMAXPROCS(0); coreCount*maxShardsPerCore < shardCount {
		skiptest.SkipUnsupported(t, "core_count=%d cannot run three controllers and the nodes of shard_count=%d", coreCount, shardCount)
	}
	cluster := storetest.NewCluster(t, 3)
	cluster.ShardCount = shardCount
	for shard := range shardCount {
		nodetest.AddShard(cluster, shard, []string{"east", "west"}, 10)
	}
	var s *simulation
	measure := func(name string, run func()) {
		start := time.Now()
		run()
		t.Logf("%s: %v", name, time.Since(start).Round(time.Millisecond))
	}
	execute := func(request adminapi.Request) { measure(request.String(), func() { s.execute(request) }) }
	measureStatus := func() {
		for range 3 {
			measure("status", func() { s.waitForStatus(func(adminapi.Status) bool { return true }) })
		}
	}
	countPrimaries := func(zone string) (count int) {
		for _, shard := range s.waitForShards(func(shard adminapi.ShardStatus) bool { return shard.Converged }).Shards {
			if primary, _ := shard.FindNode(shard.Primary); primary.Zone == zone {
				count++
			}
		}
		return count
	}

	measure("start and bootstrap", func() { s = startSimulation(t, cluster, nil) })
	measureStatus()
	execute(adminapi.Request{Kind: adminapi.KindDrain, Target: "a"})
	if count := countPrimaries("a"); count != 0 {
		t.Errorf("the drained zone has %d primaries", count)
	}
	execute(adminapi.Request{Kind: adminapi.KindUndrain, Target: "a"})
	execute(adminapi.Request{Kind: adminapi.KindRebalance})
	if count := countPrimaries("c"); count != shardCount/5+1 {
		t.Errorf("after a rebalance the host of zone c, one of five, has %d of %d primaries", count, shardCount)
	}
	if count := countPrimaries("a"); count != 2*(shardCount/5) && count != 2*(shardCount/5)+1 && count != 2*(shardCount/5)+2 {
		t.Errorf("after a rebalance the two hosts of zone a have %d of %d primaries", count, shardCount)
	}
	execute(adminapi.Request{Kind: adminapi.KindVerify})

	measure("lose zone b and the leading controller, until every tree is repaired", func() {
		s.stops[s.waitForStatus(func(status adminapi.Status) bool { return status.Leader != "" }).Leader]()
		for id, shard := range s.Shards {
			shard.Change(s.ctx, func() { shard.IsDown[fmt.Sprintf("s%d-v3", id)], shard.IsDown[fmt.Sprintf("s%d-v4", id)] = true, true })
		}
		s.waitForShards(func(shard adminapi.ShardStatus) bool {
			return shard.Writable && !slices.ContainsFunc(shard.Nodes, func(node adminapi.NodeStatus) bool {
				return node.Zone != "b" && node.Parent == "" && node.ID != shard.Primary
			})
		})
	})
	for id, shard := range s.Shards {
		shard.Change(s.ctx, func() { shard.IsSilent[fmt.Sprintf("s%d-west-reader1", id)] = true })
	}
	t.Log("with a silent node in every shard:")
	measureStatus()
}
