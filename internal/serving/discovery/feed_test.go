package discovery

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	fleetShardCount = 64
	memberCount     = 29
	// settleDuration outlasts the replacement of a silent source, and the return to a preferred one.
	settleDuration = time.Minute
)

// testShard is shard 0 of a fleet. A member's ID and admin address are its index, and the first five are voters.
type testShard struct {
	t       *testing.T
	members map[string]*testMember
	stored  atomic.Pointer[topology.Routes]
	// These count for all members.
	watchCount, queryCount, batchCount, sentMemberCount atomic.Int64
	electedPrimary                                      atomic.Pointer[string]
}

type testMember struct {
	*Feed
	isPaused, isStoreLost atomic.Bool
}

func startShard(t *testing.T) *testShard {
	s := &testShard{t: t, members: map[string]*testMember{}}
	routes := newRoutes(fleetShardCount, 1)
	routes.Shards[0].Nodes = nil
	for index := range routes.Shards {
		routes.Shards[index].NodesHash = 1
	}
	for index := range memberCount {
		id, role := fmt.Sprintf("%02d", index), shard.RoleReader
		if index < 5 {
			role = shard.RoleVoter
		}
		routes.Shards[0].Nodes = append(routes.Shards[0].Nodes, topology.NodeSpec{ID: id, AdminAddress: id, Role: role})
		member := new(testMember)
		member.Feed = NewFeed(FeedOptions{
			NodeID: id, Table: NewTable("own", 0, s.queryRoute), Peers: s, HasLostShard: func() bool { return false }, OnRoutes: func(*topology.Routes) {},
			DescribeStore: func() nodeapi.RouteSource { return nodeapi.RouteSource{IsStoreLost: member.isStoreLost.Load()} },
			WatchStore: func(ctx context.Context, _ *topology.Routes, onChange func(*topology.Routes)) {
				s.watchStore(ctx, member, onChange)
			},
		}, nil)
		s.members[id] = member
	}
	s.stored.Store(routes)
	var tasks sync.WaitGroup
	t.Cleanup(tasks.Wait)
	for _, member := range s.members {
		tasks.Go(func() { member.Run(t.Context()) })
		tasks.Go(func() { member.Table.Run(t.Context()) })
	}
	time.Sleep(settleDuration)
	return s
}

func (s *testShard) watchStore(ctx context.Context, member *testMember, onChange func(*topology.Routes)) {
	s.watchCount.Add(1)
	defer s.watchCount.Add(-1)
	for seen := (*topology.Routes)(nil); wakeup.Sleep(ctx, 10*time.Millisecond); {
		if latest := s.stored.Load(); latest != seen && !member.isStoreLost.Load() && !member.isPaused.Load() {
			seen = latest
			onChange(latest)
		}
	}
}

func (s *testShard) queryRoute(_ context.Context, address string) (nodeapi.Route, error) {
	s.queryCount.Add(1)
	route := nodeapi.Route{ClusterID: "own", Epoch: 1000, Primary: *s.electedPrimary.Load(), IsCurrent: true}
	_, err := fmt.Sscan(address, &route.Shard)
	return route, err
}

func (s *testShard) FollowRoutes(ctx context.Context, address string, request nodeapi.RouteSubscription, onBatch func(nodeapi.RouteBatch) error) error {
	return s.members[address].Serve(ctx, request, func(batch nodeapi.RouteBatch) error {
		if !wakeup.PollUntil(ctx, func() bool { return !s.members[address].isPaused.Load() }) {
			return ctx.Err()
		}
		s.batchCount.Add(1)
		for _, route := range batch.Shards {
			s.sentMemberCount.Add(int64(len(route.Nodes)))
		}
		var received nodeapi.RouteBatch
		if encoded, _ := json.Marshal(batch); json.Unmarshal(encoded, &received) != nil {
			s.t.Errorf("batch=%s does not decode", encoded)
		}
		return onBatch(received)
	})
}

func (s *testShard) QueryRouteSource(ctx context.Context, address string, request nodeapi.RouteSourceQuery) (nodeapi.RouteSource, error) {
	if s.members[address].isPaused.Load() {
		<-ctx.Done()
		return nodeapi.RouteSource{}, ctx.Err()
	}
	return s.members[address].HandleQuery(request), nil
}

func (s *testShard) changeStore(change func(*topology.Routes)) {
	next := s.stored.Load().Clone()
	next.Revision++
	change(next)
	s.stored.Store(next)
}

func (s *testShard) publishPrimary(shard int, primary string) {
	s.changeStore(func(routes *topology.Routes) { routes.Shards[shard].SetPrimary(routes.Shards[shard].Epoch+1, primary) })
}

func (s *testShard) expectPrimary(shard int, expected string, delay time.Duration) {
	s.t.Helper()
	time.Sleep(delay)
	for id, member := range s.members {
		if route := member.Table.Load().Shards[shard]; !member.isPaused.Load() && (route.Primary != expected || len(route.Nodes) != 5) {
			s.t.Fatalf("member=%s has primary=%s and node_count=%d for shard=%d after %v, expected %s and 5", id, route.Primary, len(route.Nodes), shard, delay, expected)
		}
	}
}

func (s *testShard) expectWatchCount(expected int64) {
	s.t.Helper()
	if actual := s.watchCount.Load(); actual != expected {
		s.t.Fatalf("watch_count=%d, expected %d", actual, expected)
	}
}

func TestTwoVotersWatchAndVerifyForTheirShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		s.expectWatchCount(sourceCount)
		s.batchCount.Store(0)
		s.sentMemberCount.Store(0)
		for shard := 1; shard < fleetShardCount; shard++ {
			s.publishPrimary(shard, "drained")
			time.Sleep(15 * time.Millisecond)
		}
		s.expectPrimary(fleetShardCount-1, "drained", 2*maxBatchInterval)
		if count, maxCount := s.batchCount.Load(), int64(sourceCount*memberCount*7); count > maxCount || s.sentMemberCount.Load() > 0 {
			t.Errorf("batch_count=%d sent_member_count=%d for a second of changes, expected at most %d and 0", count, s.sentMemberCount.Load(), maxCount)
		}

		s.changeStore(func(routes *topology.Routes) {
			*routes.AddShard(fleetShardCount) = topology.ShardRoute{Nodes: routes.Shards[1].Nodes, NodesHash: 1, Primary: "child"}
			routes.MergeSlots(routes.Slots.Assign(fleetShardCount, hashslot.Ranges{{First: 300, Last: 300}}))
		})
		if s.expectPrimary(fleetShardCount, "child", 2*maxBatchInterval); s.members["20"].Table.Load().Slots.GetOwner(300) != fleetShardCount {
			t.Error("a reader has missed the split")
		}

		s.electedPrimary.Store(new("elected"))
		for _, member := range s.members {
			member.isStoreLost.Store(true)
			member.RequestVerification()
		}
		s.expectPrimary(fleetShardCount-1, "elected", 3*fleetShardCount*queryInterval)
		if count, maxCount := s.queryCount.Load(), int64(2*sourceCount*fleetShardCount); count > maxCount {
			t.Errorf("query_count=%d, expected at most %d", count, maxCount)
		}
	})
}

func TestRoutesArriveWhileSourcesFail(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := startShard(t)
		s.members["00"].isPaused.Store(true)
		s.publishPrimary(1, "one source paused")
		s.expectPrimary(1, "one source paused", maxBatchInterval)

		s.members["04"].isStoreLost.Store(true)
		s.publishPrimary(1, "both sources fail")
		s.expectPrimary(1, "both sources fail", silenceTimeout+time.Second)

		for _, id := range []string{"01", "02", "03", "04"} {
			s.members[id].isPaused.Store(true)
		}
		s.publishPrimary(1, "no voter")
		s.expectPrimary(1, "no voter", silenceTimeout+time.Second)

		for _, member := range s.members {
			member.isPaused.Store(false)
			member.isStoreLost.Store(false)
		}
		s.expectPrimary(1, "no voter", settleDuration)
		s.expectWatchCount(sourceCount)
	})
}
