package routing_test

import (
	"bytes"
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

const fleetShardCount = 64

// fleetFixture is a client with a stream to each shard.
type fleetFixture struct {
	nodes   *routingtest.Cluster
	cluster *routing.Cluster
	streams []*routing.Stream
	// No new connection reaches the addresses that start with deadPrefix.
	deadPrefix atomic.Pointer[string]
	// writeCount counts the batches of commands.
	writeCount, reportCount, acceptedCount, refusedCount atomic.Int64
}

type countingSocket struct {
	net.Conn
	fixture *fleetFixture
}

func (s countingSocket) Write(data []byte) (int, error) {
	if s.fixture.writeCount.Add(1); bytes.Contains(data, []byte("CASCADE.UNREACHABLE")) {
		s.fixture.reportCount.Add(1)
	}
	return s.Conn.Write(data)
}

func runFleet(t *testing.T, test func(*testing.T, *fleetFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleetFixture{nodes: routingtest.NewCluster(t.Context(), fleetShardCount, func() routingtest.Handler {
			return func(string, []string) string { return "+OK\r\n" }
		})}
		identity := routing.Identity{Password: "secret"}
		f.cluster = routing.NewCluster(&routing.Dialer{Dial: func(ctx context.Context, address string) (net.Conn, error) {
			if prefix := f.deadPrefix.Load(); prefix != nil && strings.HasPrefix(address, *prefix) {
				f.refusedCount.Add(1)
				return nil, errors.New("connection refused")
			}
			f.acceptedCount.Add(1)
			socket, err := f.nodes.Dial(ctx, address)
			return countingSocket{socket, f}, err
		}}, []string{"voter5:1", "reader1:1"}, identity)
		t.Cleanup(f.cluster.Close)
		if err := f.cluster.Connect(t.Context()); err != nil {
			t.Fatal(err)
		}
		for shard := range fleetShardCount {
			f.streams = append(f.streams, f.cluster.GetShard(shard).OpenStream(t.Context(), routing.StreamOptions{Identity: identity, HasStandby: true}))
		}
		time.Sleep(time.Minute)
		f.resetCounts()
		test(t, f)
	})
}

func (f *fleetFixture) resetCounts() {
	f.writeCount.Store(0)
	f.acceptedCount.Store(0)
	f.refusedCount.Store(0)
}

func TestIdleClientCostsAFleetAboutTwoRequestsPerSecond(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleetFixture) {
		const seconds = 600
		if time.Sleep(seconds * time.Second); f.writeCount.Load() > 2.5*seconds || f.acceptedCount.Load() > 0 {
			t.Errorf("request_count=%d connection_count=%d in %d s", f.writeCount.Load(), f.acceptedCount.Load(), seconds)
		}
		f.nodes.Publish("voter2:1")
		synctest.Wait()
		for shard := range fleetShardCount {
			if primary := f.cluster.GetShard(shard).GetPrimary(); !strings.HasPrefix(primary, "voter2:") {
				t.Fatalf("shard=%d has primary=%s at the instant of the election", shard, primary)
			}
		}
	})
}

func TestClientBacksOffWhileEveryVoterIsDead(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleetFixture) {
		f.deadPrefix.Store(new("voter"))
		f.nodes.Update(func(state *routingtest.State) { state.ClosesVoterConnections = true })
		f.nodes.Publish("voter1:1")
		for _, stream := range f.streams {
			stream.Probe(func() {})
		}
		time.Sleep(time.Minute)
		f.resetCounts()
		const seconds = 20
		time.Sleep(seconds * time.Second)
		t.Logf("each second: accepted=%d refused=%d", f.acceptedCount.Load()/seconds, f.refusedCount.Load()/seconds)
		// Without a backoff, a watch and a standby to each voter are tried 4 times a second.
		if f.acceptedCount.Load() > seconds || f.refusedCount.Load() > seconds*fleetShardCount*5*2*4/2 {
			t.Errorf("the survivors have accepted connection_count=%d in %d s, and the dead voters refused %d", f.acceptedCount.Load(), seconds, f.refusedCount.Load())
		}
		f.nodes.Update(func(state *routingtest.State) { state.PromotedAddress = "relay1:1" })
		if synctest.Wait(); f.cluster.GetShard(fleetShardCount-1).GetPrimary() != "relay1:64" {
			t.Errorf("primary=%s at the instant of a forced failover", f.cluster.GetShard(fleetShardCount-1).GetPrimary())
		}
	})
}

func TestLongWatchDelaysNoReportOfUnreachablePrimary(t *testing.T) {
	runFleet(t, func(t *testing.T, f *fleetFixture) {
		f.deadPrefix.Store(new("voter1:10"))
		f.nodes.Pause("voter1:10")
		f.streams[9].Probe(func() {})
		if time.Sleep(5 * time.Second); f.reportCount.Load() == 0 {
			t.Error("the silent primary was not reported within 5 s")
		}
	})
}

func TestForcedFailoverIsFoundOnNodesWithoutSubscriptions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := newNodes(t)
		nodes.Update(func(state *routingtest.State) { state.LacksSubscriptions = true })
		shard := connectShard(t, &routing.Dialer{Dial: nodes.Dial}, "voter1:1", "writer")
		time.Sleep(time.Minute)
		nodes.Update(func(state *routingtest.State) { state.PromotedAddress = "relay1:1" })
		if time.Sleep(1100 * time.Millisecond); shard.GetPrimary() != "relay1:1" {
			t.Errorf("primary=%s, expected relay1:1", shard.GetPrimary())
		}
	})
}
