package server

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	goredis "github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/maintnotifications"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/topology"
)

// The tests in this file show the README's known issues of direct libraries at a switchover, and are expected to fail.

// ioredis half-closes its connection to a node that a topology reply omits, and reads on.
func TestForwardedSetOfIORedisSucceedsAfterHalfClose(t *testing.T) {
	var reply string
	runSuccession(t, Options{}, func(s *succession) {
		local, remote := net.Pipe()
		s.former.pipes.sockets <- halfClosingPipe{remote}
		c := s.former.startClient(local).startReading().nameLibrary("ioredis")
		s.former.Follow(2, "other")
		c.send("SET {a} 1").expectReplies("OK")
		resume := s.successor.pauseReplication()
		c.send("SET {a} 2")
		halfClosingPipe{remote}.closeInput()
		time.Sleep(batchTimeout)
		resume()
		time.Sleep(forwardTimeout)
		reply = strings.Join(c.takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "SET got reply=%q, expected OK", reply)
}

func (s *succession) drainFormer() {
	routes := newTestRoutes()
	routes.Shards[1].Nodes[2].Drained = true
	s.former.routes.Store(routes)
	s.former.Follow(2, "other")
}

// Neither the function of ClusterClient.Watch in go-redis nor the dedicated client of valkey-go follows MOVED.
func TestWatchingClientGetsNoMovedFromDrainedNode(t *testing.T) {
	for library, request := range map[string]string{"go-redis": "GET {a}", "valkey": "WATCH {a}"} {
		t.Run(library, func(t *testing.T) {
			var reply string
			runSuccession(t, Options{}, func(s *succession) {
				s.drainFormer()
				c := s.former.connect().nameLibrary(library).watchKeys("{a}")
				time.Sleep(watchRedirectDelay)
				c.expectIncrement("[1]")
				reply = strings.Join(c.send(request).takeReplies(), ";")
			})
			knownissuetest.ExpectFailure(t, reply == movedToOther, "request=%q after EXEC got reply=%q, expected a result", request, reply)
		})
	}
}

// A MOVED of another shard makes redis.asyncio.RedisCluster close this connection, and re-send its write.
func TestWriteOfAsyncioSucceedsAtSwitchoverOfAnotherShard(t *testing.T) {
	var reply string
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		time.Sleep(time.Second)
		closed := f.connectRedisPyWithTLS()
		f.changeForeignPrimary()
		resume := f.pauseReplication()
		closed.send("INCR {a}").sendCloseNotify()
		resume()
		time.Sleep(time.Second)
		reply = strings.Join(f.connectRedisPyWithTLS().send("INCR {a}").takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "the re-sent INCR got reply=%q, expected 1", reply)
}

// With socket_timeout, the library can discard a reply that it has taken from the socket, so that its close causes no reset.
func TestWriteOfAsyncioAppliesOnceIfItDiscardsReply(t *testing.T) {
	var reply string
	runServer(t, Options{}, func(f *fixture) {
		time.Sleep(time.Second)
		closed := f.connectRedisPy()
		f.changeForeignPrimary()
		closed.send("INCR {a}").expectReplies("1")
		closed.closeSocket()
		c := f.connectRedisPy().send("INCR {a}")
		time.Sleep(time.Second)
		reply = strings.Join(c.takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, reply == "2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}

func newGoRedisClusterClient(dial func(ctx context.Context, address string) (net.Conn, error)) *goredis.ClusterClient {
	return goredis.NewClusterClient(&goredis.ClusterOptions{
		Addrs:  []string{"self:6379"},
		Dialer: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		// The library would otherwise resolve the nodes' names.
		MaintNotificationsConfig: &maintnotifications.Config{Mode: maintnotifications.ModeDisabled, EndpointType: maintnotifications.EndpointTypeNone},
	})
}

// Watch alone reloads the topology only once a minute.
func TestGoRedisThatOnlyWatchesLeavesDrainedNode(t *testing.T) {
	var hasLeft atomic.Bool
	runSuccession(t, Options{}, func(s *succession) {
		library := newGoRedisClusterClient(func(ctx context.Context, address string) (net.Conn, error) {
			if address == "other:6379" {
				hasLeft.Store(true)
				return s.successor.pipes.dial(ctx)
			}
			return s.former.pipes.dial(ctx)
		})
		defer library.Close()
		for second := range 30 {
			if err := library.Watch(s.former.t.Context(), func(*goredis.Tx) error { return nil }, "{a}"); err != nil {
				s.former.t.Fatalf("Watch returned error=%v at second=%d", err, second)
			}
			if second == 0 {
				s.drainFormer()
			}
			time.Sleep(time.Second)
		}
	})
	knownissuetest.ExpectFailure(t, !hasLeft.Load(), "has_left=%t at 30 s after the drain, expected a connection to the new primary", hasLeft.Load())
}

// The client has read its reply before it closes, so the second write is a new one.
func TestNewWriteSucceedsAfterCloseOfAsyncio(t *testing.T) {
	var reply string
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		time.Sleep(time.Second)
		f.changeForeignPrimary()
		time.Sleep(30 * time.Second)
		closed := f.connectRedisPyWithTLS()
		closed.send("INCR {a}").expectReplies("1")
		closed.sendCloseNotify()
		c := f.connectRedisPyWithTLS().send("INCR {a}")
		time.Sleep(time.Second)
		reply = strings.Join(c.takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "a new INCR got reply=%q, expected 2", reply)
}

// The library closes the pool of an omitted node after a minute, between the third and the last attempt of Watch.
func TestWatchOfGoRedisReportsNoFalseSuccessAfterRemovalOfPrimary(t *testing.T) {
	watchOnDeadPrimary := func(editRoute func(*topology.Routes)) (hasRun bool, err error) {
		runServer(t, Options{}, func(f *fixture) {
			f.Follow(2, "other")
			var isReloading atomic.Bool
			library := newGoRedisClusterClient(func(ctx context.Context, address string) (net.Conn, error) {
				if address != "other:6379" {
					return f.pipes.dial(ctx)
				}
				if !isReloading.Load() { // The reload asks the nodes in random order.
					time.Sleep(5 * time.Second)
				}
				return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
			})
			result := make(chan error)
			go func() {
				result <- library.Watch(f.t.Context(), func(*goredis.Tx) error { hasRun = true; return nil }, "{a}")
			}()
			time.Sleep(time.Second)
			routes := newTestRoutes()
			editRoute(routes)
			f.routes.Store(routes)
			f.Promote(3)
			isReloading.Store(true)
			library.ReloadState(f.t.Context())
			time.Sleep(3 * time.Second)
			isReloading.Store(false)
			err = errors.Join(<-result, library.Close())
			time.Sleep(2 * time.Minute) // The library's goroutines end.
		})
		return hasRun, err
	}
	if _, err := watchOnDeadPrimary(func(routes *topology.Routes) { routes.Shards[1].Unavailable = []string{"other"} }); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("with a listed node, Watch returned error=%v, expected that of the dial", err)
	}
	hasRun, err := watchOnDeadPrimary(func(routes *topology.Routes) { routes.Shards[1].Nodes = slices.Delete(routes.Shards[1].Nodes, 1, 2) })
	knownissuetest.ExpectFailure(t, !hasRun && err == nil, "Watch returned error=%v with has_run=%t", err, hasRun)
}
