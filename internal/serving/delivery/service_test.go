package delivery

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
)

const voterCount = 3

// fixture runs the Service of a voter of shard 0. The other shards' voters announce their epochs, and confirm empty channels.
type fixture struct {
	*executortest.Node
	t       *testing.T
	routes  atomic.Pointer[topology.Routes]
	service *Service
	// leaderIndex selects the voter of each other shard that announces itself as the primary, if any.
	leaderIndex                     atomic.Int64
	dialCount, openCount, lastEpoch atomic.Int64
}

func runService(t *testing.T, shardCount int, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Node: new(executortest.Node), t: t}
		f.publishPrimaries(shardCount, 0)
		slots := f.routes.Load().Slots
		runner := executor.New(executor.Options{Engine: &f.Engine, Replicator: f.Node, GetSlots: func() *hashslot.Map { return slots }})
		f.Observer = runner
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		ctx, cancel := context.WithCancel(t.Context())
		service := New(ctx, Options{
			Executor: runner, Clock: shardclock.New(time.Now, time.Time{}), GetRoutes: f.routes.Load, Dial: f.dial, Logger: slog.New(slog.DiscardHandler),
		})
		f.service = service
		var tasks sync.WaitGroup
		tasks.Go(func() { _ = runner.Run(ctx) })
		tasks.Go(func() { _ = service.Run(ctx) })
		defer tasks.Wait()
		defer cancel()
		test(f)
	})
}

func (f *fixture) publishPrimaries(shardCount, voterIndex int) {
	routes := topology.NewRoutes(shardCount)
	for shardID := range routes.Shards {
		route := &routes.Shards[shardID]
		for index := range voterCount {
			id := fmt.Sprintf("s%d-%d", shardID, index)
			route.Nodes = append(route.Nodes, topology.NodeSpec{ID: id, Role: shard.RoleVoter, AdminAddress: fmt.Sprintf("s%d:%d", shardID, index)})
		}
		route.Primary = route.Nodes[voterIndex].ID
	}
	f.routes.Store(routes)
}

// dial connects to a voter of release 0.5.0, which has only one-way streams.
func (f *fixture) dial(_ context.Context, address string) (net.Conn, error) {
	f.dialCount.Add(1)
	f.openCount.Add(1)
	local, remote := net.Pipe()
	go func() {
		defer f.openCount.Add(-1)
		ctx, cancel := context.WithCancel(context.Background())
		defer cancel()
		input := bufio.NewReader(remote)
		if _, err := http.ReadRequest(input); err != nil {
			return
		}
		_, _ = io.WriteString(remote, "HTTP/1.1 101 Switching Protocols\r\n\r\n")
		accepted := new(Service).newStream(network.NewSocket(remote), input, peerIdentity{}, "", false)
		go f.announceEpochs(ctx, int64(address[len(address)-1]-'0'), accepted)
		for received := new(message); accepted.read(received) == nil; {
			f.lastEpoch.Store(int64(received.delivery.SourceEpoch))
			accepted.sendReceipt(&channel.Receipt{Header: received.delivery.Header})
		}
	}()
	return network.NewSocket(local), nil
}

func (f *fixture) announceEpochs(ctx context.Context, voterIndex int64, accepted *stream) {
	for {
		var epoch gtid.Epoch
		if f.leaderIndex.Load() == voterIndex {
			epoch = 1
		}
		accepted.announceEpoch(epoch)
		select {
		case <-ctx.Done():
			return
		case <-time.After(announceInterval):
		}
	}
}

// expectStreams advances the clock by duration, and then compares the number of dials so far and of open streams.
func (f *fixture) expectStreams(duration time.Duration, dialCount, openCount int64) {
	f.t.Helper()
	time.Sleep(duration)
	if synctest.Wait(); f.dialCount.Load() != dialCount || f.openCount.Load() != openCount {
		f.t.Fatalf("dial_count=%d and open_count=%d, expected %d and %d", f.dialCount.Load(), f.openCount.Load(), dialCount, openCount)
	}
}

func TestReelectedPrimaryReusesItsStreams(t *testing.T) {
	runService(t, 4, func(f *fixture) {
		for epoch := gtid.Epoch(1); epoch <= 5; epoch += 2 {
			f.Promote(epoch)
			if f.expectStreams(time.Second, 3, 3); f.lastEpoch.Load() != int64(epoch) {
				t.Fatalf("the last delivery has epoch=%d, expected %d", f.lastEpoch.Load(), epoch)
			}
			f.Follow(epoch+1, "other")
			f.expectStreams(idleTimeout/2, 3, 3)
		}
		f.expectStreams(idleTimeout, 3, 0)
		f.Promote(7)
		f.expectStreams(time.Second, 6, 3)
	})
}

func TestStreamsOutlastElectionsOfTheDestination(t *testing.T) {
	runService(t, 2, func(f *fixture) {
		f.Promote(1)
		f.expectStreams(time.Second, 1, 1)
		f.leaderIndex.Store(-1)
		f.expectStreams(2*announceInterval, voterCount, voterCount)
		for voterIndex := range voterCount {
			f.leaderIndex.Store(int64(voterIndex))
			f.publishPrimaries(2, voterIndex)
			f.expectStreams(2*announceInterval, voterCount, voterCount)
		}
		f.expectStreams(idleTimeout, voterCount, 1)
	})
}

func TestSearchForManyPrimariesIsPaced(t *testing.T) {
	const destinationCount = 255
	runService(t, destinationCount+1, func(f *fixture) {
		f.leaderIndex.Store(-1)
		f.Promote(1)
		time.Sleep(time.Second)
		if count := f.dialCount.Load(); count < destinationCount+dialBurst || count > destinationCount+dialBurst+dialRate {
			t.Fatalf("dial_count=%d after 1 s, expected %d plus at most %d", count, destinationCount+dialBurst, dialRate)
		}
		f.expectStreams(voterCount*destinationCount*time.Second/dialRate, voterCount*destinationCount, voterCount*destinationCount)
	})
}

// A payment that waits holds up its connection, which many clients may share.
func TestNoPaymentWaitsForAShardThatStaysDown(t *testing.T) {
	runService(t, 4, func(f *fixture) {
		expectWaits := func(delay time.Duration, expected bool) {
			t.Helper()
			time.Sleep(delay)
			for shardID := 1; shardID < 4; shardID++ {
				if f.service.MayOpenSoon(shardID) != expected {
					t.Errorf("a payment to shard=%d has is_waiting=%t after delay=%v", shardID, !expected, delay)
				}
			}
		}
		f.leaderIndex.Store(-1)
		f.Promote(1)
		expectWaits(500*time.Millisecond, true)
		expectWaits(time.Second, false)
		expectWaits(time.Minute, false)
		f.publishPrimaries(4, 1)
		expectWaits(500*time.Millisecond, true)
		expectWaits(time.Second, false)
	})
}

func TestFormerPrimaryDoesNotRedial(t *testing.T) {
	runService(t, 2, func(f *fixture) {
		f.Promote(1)
		f.expectStreams(time.Second, 1, 1)
		f.Follow(2, "other")
		f.expectStreams(idleTimeout/2, 1, 1)
		f.routes.Store(topology.NewRoutes(1)) // The next announcement ends the stream.
		f.expectStreams(2*announceInterval, 1, 0)
	})
}
