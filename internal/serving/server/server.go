// Package server speaks the Redis Cluster protocol to the clients of one node.
//
// Each connection has a reader goroutine, which parses requests, answers those that
// need no primary, and submits the others to the executor in groups. The dispatcher
// sends the replies in the order of the requests. Neither waits for the other, so a
// client may pipeline as deeply as the memory budget allows.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

// The defaults of Options.
const (
	DefaultMaxConnections = 20_000
	DefaultBufferSize     = 256 << 20
	DefaultMaxStaleness   = 10 * time.Second
	DefaultTokenTimeout   = time.Second
	DefaultStallTimeout   = time.Second
)

// closeTimeout bounds the wait for a client to take its last replies.
const closeTimeout = time.Second

// Options configures a Server.
type Options struct {
	ClusterID string
	NodeID    string
	Shard     int
	Executor  *executor.Executor
	Engine    executor.Engine
	// Log holds the transactions of the change feed.
	Log *wal.Log
	// Routes returns the current routes, or nil until they are known.
	Routes func() *metadata.Routes
	// VerifyRoutes is called when a client is told of another shard's primary. It
	// must not block, and may be nil.
	VerifyRoutes func()
	// GetConnectivity may be nil for a node that is always Connected.
	GetConnectivity func() Connectivity
	// Users must authenticate, if there are any.
	Users          config.Accounts
	MaxConnections int
	// BufferSize is the budget in bytes for the requests and replies of all connections.
	BufferSize int
	// MaxStaleness is how long a replica serves reads without contact with the primary's history.
	MaxStaleness time.Duration
	// TokenTimeout is how long READAFTER waits for its token.
	TokenTimeout time.Duration
	// StallTimeout is how long a client may keep memory from others by not
	// reading its replies or not finishing its request.
	StallTimeout time.Duration
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// Logger defaults to discarding.
	Logger *slog.Logger
}

// Server serves client connections.
type Server struct {
	options    Options
	executor   *executor.Executor
	metrics    *metrics
	clock      clock
	localSpecs []command.Spec

	topology    *topology
	memory      *memoryPool
	scheduler   *scheduler
	dispatcher  *dispatcher
	connections registry
}

// New returns a Server. Options that are zero take their defaults.
func New(options Options) *Server {
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.BufferSize = cmp.Or(options.BufferSize, DefaultBufferSize)
	options.MaxStaleness = cmp.Or(options.MaxStaleness, DefaultMaxStaleness)
	options.TokenTimeout = cmp.Or(options.TokenTimeout, DefaultTokenTimeout)
	options.StallTimeout = cmp.Or(options.StallTimeout, DefaultStallTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.VerifyRoutes == nil {
		options.VerifyRoutes = func() {}
	}
	if options.GetConnectivity == nil {
		options.GetConnectivity = func() Connectivity { return Connected }
	}
	s := &Server{
		options:     options,
		executor:    options.Executor,
		clock:       clock{time.Now()},
		localSpecs:  listLocalSpecs(),
		scheduler:   newScheduler(),
		dispatcher:  newDispatcher(),
		connections: registry{members: make(map[*connection]struct{})},
	}
	s.connections.limit.Store(int64(options.MaxConnections))
	s.topology = &topology{&s.options}
	s.memory = newMemoryPool(options.BufferSize, options.StallTimeout, s.clock, s.evictStalledClients)
	s.metrics = newMetrics(s)
	return s
}

// Serve accepts connections until ctx ends, and then returns nil. It closes
// listener, sends the replies that are outstanding, and returns only when no
// connection uses the engine any more.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return network.Serve(ctx, boundedListener{listener, &s.connections, s.metrics.countRefusedConnection}, s.options.Logger, s.serveSocket)
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	defer s.connections.socketCount.Add(-1)
	defer socket.Close()
	c := newConnection(ctx, s, socket)
	defer c.cancel(nil)
	if !s.connections.add(c) {
		s.metrics.countRefusedConnection()
		_ = socket.SetDeadline(time.Now().Add(closeTimeout)) // The connection is closed either way.
		_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
		return
	}
	defer s.connections.remove(c)
	c.run()
}

// CountAccepted returns the number of sockets accepted so far.
func (s *Server) CountAccepted() uint64 { return s.connections.acceptedCount.Load() }

// CountSockets returns the number of file descriptors that clients hold.
func (s *Server) CountSockets() int { return int(s.connections.socketCount.Load()) }

// LimitSockets lowers the limit on connections below MaxConnections, if necessary, so
// that clients hold at most count file descriptors. It closes no connection.
func (s *Server) LimitSockets(count int) (connectionLimit int) {
	connectionLimit = max(1, min(s.options.MaxConnections, count-maxRefusalCount))
	s.connections.limit.Store(int64(connectionLimit))
	return connectionLimit
}
