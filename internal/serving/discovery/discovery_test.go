package discovery

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// newRoutes returns shards of five voters, whose admin address is "SHARD VOTER".
func newRoutes(shardCount int, epoch gtid.Epoch) *topology.Routes {
	routes := topology.NewRoutes(shardCount)
	for index := range routes.Shards {
		routes.Shards[index].SetPrimary(epoch, "stored")
		for voter := range 5 {
			routes.Shards[index].Nodes = append(routes.Shards[index].Nodes,
				topology.NodeSpec{Role: shard.RoleVoter, AdminAddress: fmt.Sprint(index, voter)})
		}
	}
	return routes
}

func TestOnlyCurrentVoterOverridesStore(t *testing.T) {
	answers := map[string]nodeapi.Route{
		"1 1": {ClusterID: "other", Shard: 1, Epoch: 9, Primary: "foreign", IsCurrent: true},
		"1 2": {ClusterID: "own", Shard: 7, Epoch: 9, Primary: "misplaced", IsCurrent: true},
		"1 3": {ClusterID: "own", Shard: 1, Epoch: 2, Primary: "isolated"},
		"1 4": {ClusterID: "own", Shard: 1, Epoch: 3, Primary: "elected", IsCurrent: true},
	}
	synctest.Test(t, func(t *testing.T) {
		var isPartitioned atomic.Bool
		table := NewTable("own", 0, func(ctx context.Context, address string) (nodeapi.Route, error) {
			if route, found := answers[address]; found && !isPartitioned.Load() {
				return route, nil
			}
			<-ctx.Done()
			return nodeapi.Route{}, ctx.Err()
		})
		table.getShard(1).preferredVoter.Store(0)
		go table.Run(t.Context())
		expectRoute := func(expectedPrimary string, expectedReach bool) {
			t.Helper()
			table.RequestVerification()
			time.Sleep(2 * queryTimeout)
			if primary, reaches := table.Load().Shards[1].Primary, table.ReachesOtherShard(); primary != expectedPrimary || reaches != expectedReach {
				t.Fatalf("primary=%s reaches_other_shard=%t, expected %s and %t", primary, reaches, expectedPrimary, expectedReach)
			}
		}
		table.Swap(newRoutes(2, 1))
		expectRoute("elected", true)
		isPartitioned.Store(true)
		table.Swap(newRoutes(2, 2))
		expectRoute("elected", false)
		table.Swap(newRoutes(2, 4))
		expectRoute("stored", false)
	})
}

func TestQueriesFollowDemandAtBoundedRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queryCount atomic.Int64
		table := NewTable("own", 0, func(_ context.Context, address string) (nodeapi.Route, error) {
			queryCount.Add(1)
			route := nodeapi.Route{ClusterID: "own", Epoch: 2, Primary: "elected", IsCurrent: true}
			_, err := fmt.Sscan(address, &route.Shard)
			return route, err
		})
		table.Swap(newRoutes(64, 1))
		go table.Run(t.Context())
		if time.Sleep(time.Minute); queryCount.Load() != 0 {
			t.Errorf("query_count=%d without clients, expected 0", queryCount.Load())
		}
		const duration = 4 * time.Second
		for range duration / time.Millisecond {
			table.RequestVerification()
			time.Sleep(time.Millisecond)
		}
		if count, primary := queryCount.Load(), table.Load().Shards[63].Primary; count > int64(duration/queryInterval) || primary != "elected" {
			t.Errorf("query_count=%d primary=%s, expected at most %d and the elected one", count, primary, duration/queryInterval)
		}
	})
}
