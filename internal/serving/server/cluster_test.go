package server

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor/executortest"
)

// expandNodeIDs replaces each "#name" by that node's identifier.
func expandNodeIDs(text string) string {
	for _, id := range []string{"self", "other", "far", "foreign"} {
		text = strings.ReplaceAll(text, "#"+id, formatNodeID(id))
	}
	return text
}

func TestTopologyReplies(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		// The routes name no primary for this shard yet: the node knows it first.
		f.Follow(2, "other")
		c := f.connect()
		c.send("CLUSTER SLOTS", "CLUSTER NODES", "CASCADE.ROUTE 1", "CASCADE.ROUTE 2").expectReplies(
			expandNodeIDs("[[0 8191 [foreign 6379 #foreign]] [8192 16383 [other 6379 #other] [self 6379 #self]]]"),
			expandNodeIDs("#foreign foreign:6379@0 master - 0 0 7 connected 0-8191\n"+
				"#other other:6379@0 master - 0 0 2 connected 8192-16383\n"+
				"#self self:6379@0 myself,slave #other 0 0 2 connected\n"),
			"[2 2 other:6379 [[far:6379 reader remote] [other:6379 voter home] [self:6379 voter home]]]",
			"-ERR shard")
		c.send("CLIENT SETNAME ledger,region=remote", "CLUSTER SLOTS").expectReplies("OK",
			expandNodeIDs("[[0 8191 [foreign 6379 #foreign]] [8192 16383 [other 6379 #other] [far 6379 #far]]]"))
		if info := c.send("CLUSTER INFO").takeReplies()[0]; !strings.HasPrefix(info, "cluster_state:ok\r\ncluster_slots_assigned:16384\r\n") {
			f.t.Errorf("CLUSTER INFO = %q, expected all slots served", info)
		}
	})
}

// newFleetRoutes returns 64 shards of 29 nodes.
func newFleetRoutes() *topology.Routes {
	routes := topology.NewRoutes(64)
	for shardID := range routes.Shards {
		route := &routes.Shards[shardID]
		for _, kind := range []struct {
			region string
			role   shard.Role
			count  int
		}{
			{"east", shard.RoleReader, 10}, {"east", shard.RoleRelay, 2}, {"home", shard.RoleVoter, 5},
			{"west", shard.RoleReader, 10}, {"west", shard.RoleRelay, 2},
		} {
			for index := range kind.count {
				id := fmt.Sprintf("s%d-%s-%s%d", shardID, kind.region, kind.role, index)
				route.Nodes = append(route.Nodes, newNodeSpec(id, kind.role, kind.region))
			}
		}
		route.Epoch, route.Primary = 9, fmt.Sprintf("s%d-home-voter0", shardID)
	}
	return routes
}

func TestFleetTopologyIsSmallAndRegional(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.routes.Store(newFleetRoutes())
		reply := f.connect().send("CLIENT SETNAME region=west", "CLUSTER SLOTS").takeReplies()[1]
		nodeCount, readerCount := strings.Count(reply, " 6379 "), strings.Count(reply, "west-reader")
		if nodeCount != 64*(1+maxListedReplicas) || readerCount != 64*maxListedReplicas {
			f.t.Errorf("node_count=%d reader_count=%d, expected a primary and %d readers a shard", nodeCount, readerCount, maxListedReplicas)
		}
	})
}

func TestSelectReplicasSpreadsClients(t *testing.T) {
	route := newFleetRoutes().Shards[0]
	route.Nodes[0].Drained = true
	clientCounts := make(map[string]int)
	for clientHash := range uint64(90) {
		for _, node := range selectReplicas(route, "east", clientHash) {
			clientCounts[node.ID]++
		}
	}
	for _, reader := range route.Nodes[1:10] {
		if count := clientCounts[reader.ID]; count != 10*maxListedReplicas {
			t.Errorf("client_count=%d for node=%s, expected %d", count, reader.ID, 10*maxListedReplicas)
		}
	}
}

func TestWaitPrimary(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		c.send("CASCADE.WAITPRIMARY 0 1000", "CASCADE.WAITPRIMARY -1 0").expectReplies("[1 1 self:6379]", "-ERR")
		c.send("CASCADE.WAITPRIMARY 1 1000").expectNoReply()
		time.Sleep(time.Second)
		c.expectReplies("[1 1 self:6379]")

		c.send("CASCADE.WAITPRIMARY 1 1000").send("PING").expectNoReply()
		f.Follow(2, "other")
		c.expectReplies("[1 2 other:6379]", "PONG")

		c.send("CASCADE.WAITPRIMARY 2 1000").expectNoReply()
		progress := f.server.executor.Progress()
		progress.IsCandidate = true
		f.server.executor.Observe(progress)
		c.expectReplies("[1 2 other:6379 self:6379]")

		c.send("CASCADE.WAITPRIMARY 2 60000").socket.Close()
		synctest.Wait()
		if count := f.server.connections.count(); count != 0 {
			f.t.Errorf("connection_count=%d after the client left, expected 0", count)
		}
	})
}

func TestWaitPrimaryEndsOnceWhenListedVotersChange(t *testing.T) {
	voters := new(VoterWatch)
	runServer(t, Options{Voters: voters}, func(f *fixture) {
		routes := f.routes.Load()
		voters.Observe(routes, 1)
		lister, other := f.connect(), f.connect()
		lister.send("CASCADE.ROUTE 1").expectReplies("[2 1 self:6379 [[far:6379 reader remote] [other:6379 voter home] [self:6379 voter home]]]")
		other.send("CASCADE.WAITPRIMARY 1 60000")
		lister.send("CASCADE.WAITPRIMARY 1 60000")
		voters.Observe(routes, 1)
		lister.expectNoReply()

		voters.Observe(topology.NewRoutes(2), 1)
		synctest.Wait()
		start := time.Now()
		if lister.expectReplies("[1 1 self:6379]"); time.Since(start) > 0 {
			f.t.Errorf("the reply came after elapsed=%s, expected it at once", time.Since(start))
		}
		other.expectNoReply()
		lister.send("CASCADE.WAITPRIMARY 1 60000").expectNoReply()
	})
}

func TestClusterClientsConnect(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addresses := []string{listener.Addr().String()}
	f := startFixture(t, Options{}, listener)
	routes := topology.NewRoutes(2)
	for shard := range routes.Shards {
		routes.Shards[shard].Epoch, routes.Shards[shard].Primary = 1, executortest.NodeID
		routes.Shards[shard].Nodes = []topology.NodeSpec{{ID: executortest.NodeID, ClientAddress: addresses[0]}}
	}
	f.routes.Store(routes)

	for _, version := range []int{2, 3} {
		client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: addresses, Protocol: version})
		defer client.Close()
		shards, err := client.ClusterShards(t.Context()).Result()
		if err != nil || len(shards) != 2 || shards[1].Nodes[0].Role != "master" {
			t.Fatalf("go-redis protocol=%d: CLUSTER SHARDS = %+v, %v", version, shards, err)
		}
		if count, err := client.Incr(t.Context(), "{a}").Result(); count != int64(version-1) || err != nil {
			t.Fatalf("go-redis protocol=%d: INCR = %d, %v", version, count, err)
		}
	}
	client, err := valkey.NewClient(valkey.ClientOption{InitAddress: addresses})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	values, err := client.Do(t.Context(), client.B().Mget().Key("{a}").Build()).AsStrSlice()
	if !slices.Equal(values, []string{"2"}) || err != nil || client.Mode() != valkey.ClientModeCluster {
		t.Fatalf("valkey-go mode=%s: MGET = %q, %v", client.Mode(), values, err)
	}
}

func TestPrimaryThatLostItsShardDoesNotListItself(t *testing.T) {
	for connectivity, expected := range map[Connectivity]string{
		ShardUnreachable: expandNodeIDs("[[0 8191 [foreign 6379 #foreign]]]"),
		Isolated:         "-CLUSTERDOWN",
	} {
		runServer(t, Options{GetConnectivity: func() Connectivity { return connectivity }}, func(f *fixture) {
			f.connect().send("CLUSTER SLOTS").expectReplies(expected)
		})
	}
}

func TestRoutesSubscriptionListsOnlyChanges(t *testing.T) {
	voters := new(VoterWatch)
	runServer(t, Options{Voters: voters}, func(f *fixture) {
		publish := func(change func(*topology.Routes)) {
			routes := f.routes.Load().Clone()
			change(routes)
			f.routes.Store(routes)
			voters.Observe(routes, 1)
		}
		publish(func(routes *topology.Routes) { routes.Shards[0].Nodes = nil })
		c := f.connect()
		c.send("CASCADE.ROUTES -1", "CASCADE.ROUTES 60000").expectReplies("-ERR",
			"[ 0 [2 7  []] 1 [2 1 self:6379 [[far:6379 reader remote] [other:6379 voter home] [self:6379 voter home]]]]")
		c.send("CASCADE.ROUTES 60000")
		publish(func(routes *topology.Routes) { routes.Shards[1].Unavailable = []string{"far"} })
		c.expectNoReply()
		publish(func(routes *topology.Routes) { routes.AddShard(2).Source = &topology.SplitSource{Shard: 1} })
		c.expectReplies("[ 2 [2 0  []  1]]")
		publish(func(routes *topology.Routes) {
			routes.Slots = routes.Slots.Assign(2, hashslot.Ranges{{First: 9000, Last: 9000}})
		})
		c.send("CASCADE.ROUTES 60000").expectReplies(`[{"initial_shard_count":2,"splits":{"2":[[9000,9000]]}}]`)
	})
}
