// Package gateway presents a whole cluster as one server that never fails over.
//
// Each client is a stream that passes through three parts, none of which waits for the next
// until a bound is reached:
//
//	session (validates) -> pipeline (routes) -> frontend.Output (restores the order, and writes)
//
// The pipeline submits requests to routing streams, which clients with the same account
// share, and relays replies without decoding them.
package gateway

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

// DefaultRequestTimeout is the default of Options.RequestTimeout.
var DefaultRequestTimeout = timeouts.Default.ForwardTimeout

const (
	// DefaultBufferSize is the default of Options.BufferSize.
	DefaultBufferSize = 256 << 20
	// DefaultMaxConnections is the default of Options.MaxConnections.
	DefaultMaxConnections = 10_000
	// guaranteedSize is the memory that a client gets whatever the others hold.
	guaranteedSize = 32 << 10
	// timeoutCheckInterval is the resolution of every timeout of a connection.
	timeoutCheckInterval = 50 * time.Millisecond
	// catchUpDuration is how long no timeout is checked after a long pause of the process.
	catchUpDuration = 500 * time.Millisecond
	// connectInterval is the delay between attempts to reach the first node.
	connectInterval = 250 * time.Millisecond
)

// Options configures Serve.
type Options struct {
	// Cluster must not be connected yet.
	Cluster *routing.Cluster
	// TLS is nil for plaintext clients.
	TLS *tls.Config
	// RequiresAuthentication makes the gateway itself refuse a client's commands
	// until a node has accepted its credentials.
	RequiresAuthentication bool
	// AdvertisedAddress is the HOST:PORT in topology replies. It defaults to the
	// address, or TLS server name, that the client connected to.
	AdvertisedAddress string
	// RequestTimeout is how long a request waits for a shard that answers nothing.
	RequestTimeout time.Duration
	// BufferSize is the budget in bytes for the requests and replies of all clients.
	BufferSize     int
	MaxConnections int
	Logger         *slog.Logger
}

// gateway is what the connections share.
type gateway struct {
	Options
	loop          *eventloop.Loop
	memory        *frontend.Memory
	upstreams     *upstreamPool
	authenticator *authenticator
	acceptedCount atomic.Int64
	logLimiter    rate.Sometimes
	busy          busyList
	shares        *shareTable
}

// Serve serves the clients of a TCP listener until ctx ends, or the first contact with the
// cluster shows wrong credentials or certificates. It then closes listener, and each connection after a whole pipeline.
func Serve(ctx context.Context, listener net.Listener, options Options) error {
	poller, err := eventloop.NewPoller()
	if err != nil {
		return fmt.Errorf("start the event loop for clients: %w", err)
	}
	return serve(ctx, listener, poller, options)
}

func serve(ctx context.Context, listener net.Listener, poller eventloop.Poller, options Options) error {
	options.RequestTimeout = cmp.Or(options.RequestTimeout, DefaultRequestTimeout)
	var checking sync.WaitGroup
	defer checking.Wait()
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	flusher := new(routing.Flusher)
	g := &gateway{shares: newShareTable(),
		Options:       options,
		logLimiter:    rate.Sometimes{Interval: time.Second},
		loop:          eventloop.Start(poller, flusher),
		authenticator: newAuthenticator(lifetime, options.Cluster, options.RequestTimeout),
	}
	defer g.loop.Close()
	flusher.Loop = g.loop
	g.memory = frontend.NewMemory(frontend.MemoryOptions{
		Size: cmp.Or(options.BufferSize, DefaultBufferSize), GuaranteedSize: guaranteedSize, OnEviction: g.reportEviction,
	})
	g.upstreams = newUpstreamPool(lifetime, options.Cluster, g.memory, flusher)
	checking.Go(func() { scheduleTimeoutChecks(lifetime, options.RequestTimeout, g.checkTimeouts) })
	services, ctx := errgroup.WithContext(ctx)
	// Clients wait in the kernel's backlog during the first attempt, so a restart in a healthy cluster fails no request.
	firstAttempt, endFirstAttempt := context.WithTimeout(ctx, options.RequestTimeout/2)
	defer endFirstAttempt()
	services.Go(func() error { return g.connect(ctx, endFirstAttempt) })
	<-firstAttempt.Done()
	services.Go(func() error { return g.acceptClients(ctx, lifetime, listener) })
	return services.Wait()
}

// connect returns once a node has described the cluster, or ctx has ended.
func (g *gateway) connect(ctx context.Context, afterAttempt func()) error {
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, connectInterval) {
		err := g.Cluster.Connect(ctx)
		switch afterAttempt(); {
		case err == nil:
			g.Logger.Info("connected", "shard_count", g.Cluster.ShardCount())
			return nil
		case routing.IsConfigurationError(err):
			return err
		}
		g.logLimiter.Do(func() { g.Logger.Warn("no node answers; retrying", "error", err) })
	}
	return nil
}

// acceptClients stops accepting when ctx ends. Connections last at most for lifetime.
func (g *gateway) acceptClients(ctx, lifetime context.Context, listener net.Listener) error {
	bounded := boundedListener{listener, ctx, semaphore.NewWeighted(int64(cmp.Or(g.MaxConnections, DefaultMaxConnections)))}
	return network.Serve(ctx, bounded, g.Logger, func(ctx context.Context, accepted net.Conn) {
		err := g.loop.Add(accepted, func(socket *eventloop.Socket) {
			defer bounded.permits.Release(1)
			c := newConnection(lifetime, g, socket)
			defer context.AfterFunc(ctx, c.beginShutdown)()
			c.run()
		})
		if err != nil {
			bounded.permits.Release(1)
			g.Logger.Warn("cannot serve a connection", "error", err)
		}
	})
}

// boundedListener takes a permit for each connection. Without one, clients wait in the kernel's backlog.
type boundedListener struct {
	net.Listener
	ctx     context.Context
	permits *semaphore.Weighted
}

func (l boundedListener) Accept() (net.Conn, error) {
	if err := l.permits.Acquire(l.ctx, 1); err != nil {
		return nil, err
	}
	accepted, err := l.Listener.Accept()
	if err != nil {
		l.permits.Release(1)
	}
	return accepted, err
}

// checkTimeouts spares each request a timer of its own.
func (g *gateway) checkTimeouts(now time.Time) {
	g.memory.RelievePressure()
	for _, c := range g.busy.takeAll() {
		c.isListed.Store(false)
		if c.checkTimeouts(now); c.pipeline.hasOperations() || c.shutdownAt.Load() != nil && c.Context.Err() == nil {
			c.requestTimeoutCheck()
		}
	}
}

func (g *gateway) reportEviction(evicted *frontend.Connection, size int) {
	g.logWarning(evicted, "disconnected a stalled client under memory pressure", "buffer_bytes", size)
}

func (g *gateway) logWarning(client *frontend.Connection, message string, attributes ...any) {
	g.logLimiter.Do(func() {
		g.Logger.Warn(message, append(attributes, "client_address", client.Socket.RemoteAddr().String())...)
	})
}

// scheduleTimeoutChecks calls check until ctx ends. If a pause of this process has used up
// requestTimeout by itself, it first leaves time to read the replies that have arrived meanwhile.
func scheduleTimeoutChecks(ctx context.Context, requestTimeout time.Duration, check func(now time.Time)) {
	for previous := time.Now(); wakeup.Sleep(ctx, timeoutCheckInterval); {
		now := time.Now()
		if now.Sub(previous) > max(requestTimeout, 2*catchUpDuration) {
			wakeup.Sleep(ctx, catchUpDuration)
		} else {
			check(now)
		}
		previous = now
	}
}
