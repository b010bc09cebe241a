package server

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/eventloop/eventlooptest"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/executor/executortest"
)

// The node under test is in shard 1 of 2, which owns the hash tag {a}. Shard 0 owns {b}.
const (
	movedToOther   = "-MOVED 15495 other:6379"
	movedToForeign = "-MOVED 3300 foreign:6379"
)

// batchTimeout exceeds the time for which the executor keeps a batch open.
const batchTimeout = 10 * time.Millisecond

func newNodeSpec(id string, role shard.Role, region string) topology.NodeSpec {
	return topology.NodeSpec{ID: id, Role: role, Region: region, ClientAddress: id + ":6379"}
}

func newTestRoutes() *topology.Routes {
	routes := topology.NewRoutes(2)
	routes.Shards[0].Epoch, routes.Shards[0].Primary = 7, "foreign"
	routes.Shards[0].Nodes = []topology.NodeSpec{newNodeSpec("foreign", shard.RoleVoter, "home")}
	routes.Shards[1].Nodes = []topology.NodeSpec{
		newNodeSpec("far", shard.RoleReader, "remote"),
		newNodeSpec("other", shard.RoleVoter, "home"),
		newNodeSpec(executortest.NodeID, shard.RoleVoter, "home"),
	}
	return routes
}

type fixture struct {
	*executortest.Node
	t      *testing.T
	server *Server
	routes atomic.Pointer[topology.Routes]
	pipes  pipeListener
	// shardClock starts unsynchronized.
	shardClock *shardclock.Clock
	// isDiskFull makes the executor refuse new data.
	isDiskFull atomic.Bool
	// stop ends the server and the executor, and waits for both.
	stop func()
}

// startFixture serves listener as the primary of epoch 1, which commits at once.
func startFixture(t *testing.T, options Options, listener net.Listener) *fixture {
	return startFixtureWithRole(t, options, listener, func(f *fixture) { f.Promote(1) })
}

func startFixtureWithRole(t *testing.T, options Options, listener net.Listener, setRole func(*fixture)) *fixture {
	f := &fixture{Node: new(executortest.Node), t: t, shardClock: shardclock.New(time.Now, time.Time{})}
	f.routes.Store(newTestRoutes())
	options.NodeID, options.Shard, options.Engine, options.Routes = executortest.NodeID, 1, &f.Engine, f.routes.Load
	options.AnonymousRole = cmp.Or(options.AnonymousRole, config.RoleReadWrite)
	options.Executor = executor.New(executor.Options{Shard: 1, Engine: &f.Engine, Replicator: f.Node, CheckSpace: f.checkSpace, ShardClock: f.shardClock})
	f.Observer, f.server = options.Executor, New(options)
	if _, isInMemory := listener.(pipeListener); isInMemory {
		f.server.newPoller = eventlooptest.NewPoller
	}
	f.SetBehavior(executortest.Behavior{IsAutomatic: true})
	setRole(f)

	f.stop = startServices(t, options.Executor, f.server, listener)
	return f
}

func (f *fixture) checkSpace() error {
	if f.isDiskFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

// startServices runs until stop is called or the test ends, and then checks that nothing leaked.
func startServices(t testing.TB, executor *executor.Executor, server *Server, listener net.Listener) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var services errgroup.Group
	services.Go(func() error { return executor.Run(ctx) })
	services.Go(func() error { return server.Serve(ctx, listener) })
	stop = func() {
		cancel()
		if err := services.Wait(); err != nil {
			t.Error(err)
		}
		if used := server.memory.Used(); !server.memory.IsUnused() {
			t.Errorf("after shutdown: buffer_bytes=%d, expected 0 and no overcommit", used)
		}
		for name, share := range server.scheduler.shares {
			if size := share.data.pendingSize.Load() + share.pipelinedPayment.pendingSize.Load(); size != 0 {
				t.Errorf("after shutdown: account=%q has pending_size=%d, expected 0", name, size)
			}
		}
	}
	t.Cleanup(stop)
	return stop
}

// runServer runs test on in-memory connections and a synctest clock.
func runServer(t *testing.T, options Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) { test(startInMemory(t, options)) })
}

func startInMemory(t *testing.T, options Options) *fixture {
	pipes := pipeListener{make(chan net.Conn), make(chan struct{})}
	f := startFixture(t, options, pipes)
	f.pipes = pipes
	synctest.Wait()
	return f
}

// pauseReplication stops commits and confirmations until the returned function is called.
func (f *fixture) pauseReplication() (resume func()) {
	f.SetBehavior(executortest.Behavior{})
	return func() { f.SetBehavior(executortest.Behavior{IsAutomatic: true}) }
}

type pipeListener struct {
	sockets chan net.Conn
	closed  chan struct{}
}

func (l pipeListener) Accept() (net.Conn, error) {
	select {
	case socket := <-l.sockets:
		return socket, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l pipeListener) dial(ctx context.Context) (net.Conn, error) {
	local, remote := net.Pipe()
	select {
	case l.sockets <- remote:
		return local, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l pipeListener) Close() error   { close(l.closed); return nil }
func (l pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

// client sends and receives in the background, because a pipe has no buffer.
type client struct {
	t        *testing.T
	socket   net.Conn
	requests chan string

	mutex    sync.Mutex
	replies  []string
	isClosed bool
}

// connectWithoutReading returns a client that takes no reply before startReading.
func (f *fixture) connectWithoutReading() *client {
	local, _ := f.pipes.dial(context.Background()) // Only the context can make it fail.
	return f.startClient(local)
}

func (f *fixture) startClient(local net.Conn) *client {
	c := &client{t: f.t, socket: local, requests: make(chan string, 16)}
	go func() {
		for request := range c.requests {
			_, _ = local.Write([]byte(request)) // The reader notices a closed connection.
		}
	}()
	f.t.Cleanup(func() { close(c.requests); local.Close() })
	return c
}

func (f *fixture) connect() *client { return f.connectWithoutReading().startReading() }

func (c *client) startReading() *client {
	go func() {
		for input := bufio.NewReader(c.socket); !c.isClosed; {
			reply, err := executortest.ReadReply(input)
			c.mutex.Lock()
			if c.isClosed = err != nil; !c.isClosed {
				c.replies = append(c.replies, reply)
			}
			c.mutex.Unlock()
		}
	}()
	return c
}

func encodeRequests(requests ...string) string {
	var encoded resp.Writer
	for _, request := range requests {
		words := strings.Fields(request)
		encoded.WriteArray(len(words))
		for _, word := range words {
			encoded.WriteBulkString(word)
		}
	}
	return string(encoded.Buffer)
}

// send writes requests as one pipeline.
func (c *client) send(requests ...string) *client { return c.sendBytes(encodeRequests(requests...)) }

func (c *client) sendBytes(data string) *client {
	synctest.Wait()
	c.requests <- data
	synctest.Wait()
	return c
}

// takeReplies returns the replies since the previous call.
func (c *client) takeReplies() []string {
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	replies := c.replies
	c.replies = nil
	return replies
}

func (c *client) expectReplies(expected ...string) {
	c.t.Helper()
	executortest.CheckReplies(c.t, c.takeReplies(), expected...)
}

func (c *client) expectNoReply() {
	c.t.Helper()
	c.expectReplies()
}

func (c *client) expectClosed(expected bool) {
	c.t.Helper()
	synctest.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed != expected {
		c.t.Fatalf("is_closed=%v, expected %v", c.isClosed, expected)
	}
}

// formatEach returns format applied to 1 through count.
func formatEach(count int, format string) []string {
	items := make([]string, count)
	for index := range items {
		items[index] = fmt.Sprintf(format, index+1)
	}
	return items
}
