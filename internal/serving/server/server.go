// Package server speaks the Redis Cluster protocol to the clients of one node.
//
// Each connection has two goroutines. The reader parses requests, answers those
// that need no primary, and submits the others to the executor in groups. The
// writer sends the replies in the order of the requests. Neither waits for the
// other, so a client may pipeline as deeply as the memory budget allows.
package server

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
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

const (
	// maxStorageReaders bounds the connections that read storage at once, and
	// with that both the threads blocked on the disk and the goroutines that
	// compete with replication for the processors.
	maxStorageReaders = 128
	// closeTimeout bounds the wait for a client to take its last replies.
	closeTimeout = time.Second
)

// Options configures a Server.
type Options struct {
	NodeID   string
	Shard    int
	Executor *executor.Executor
	Engine   executor.Engine
	// Routes returns the current routes, or nil until they are known.
	Routes func() *metadata.Routes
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
	startedAt  time.Time
	localSpecs []command.Spec

	budget *memorybudget.Budget
	// overdraft and storageReaders are semaphores.
	overdraft       chan struct{}
	storageReaders  chan struct{}
	evictionLimiter rate.Sometimes

	mutex            sync.Mutex
	connections      map[*connection]struct{}
	lastConnectionID int64
}

// New returns a Server. Options that are zero take their defaults.
func New(options Options) *Server {
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.BufferSize = cmp.Or(options.BufferSize, DefaultBufferSize)
	options.MaxStaleness = cmp.Or(options.MaxStaleness, DefaultMaxStaleness)
	options.TokenTimeout = cmp.Or(options.TokenTimeout, DefaultTokenTimeout)
	options.StallTimeout = cmp.Or(options.StallTimeout, DefaultStallTimeout)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	s := &Server{
		options:         options,
		executor:        options.Executor,
		startedAt:       time.Now(),
		localSpecs:      listLocalSpecs(),
		budget:          memorybudget.NewBudget(options.BufferSize),
		overdraft:       make(chan struct{}, 1),
		storageReaders:  make(chan struct{}, maxStorageReaders),
		evictionLimiter: rate.Sometimes{Interval: options.StallTimeout / 10},
		connections:     make(map[*connection]struct{}),
	}
	s.metrics = newMetrics(s)
	return s
}

// Serve accepts connections until ctx ends, and then returns nil. It closes
// listener, sends the replies that are outstanding, and returns only when no
// connection uses the engine any more.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	return network.Serve(ctx, listener, s.options.Logger, s.serveSocket)
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	defer socket.Close()
	c := newConnection(ctx, s, socket)
	defer c.cancel(nil)
	if !s.addConnection(c) {
		s.metrics.closedConnections.WithLabelValues("max_connections").Inc()
		_ = socket.SetDeadline(time.Now().Add(closeTimeout)) // The connection is closed either way.
		_, _ = socket.Write([]byte("-ERR max number of clients reached\r\n"))
		return
	}
	defer s.removeConnection(c)
	c.run()
}

func (s *Server) addConnection(c *connection) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.options.MaxConnections {
		return false
	}
	s.lastConnectionID++
	c.id, s.connections[c] = s.lastConnectionID, struct{}{}
	return true
}

func (s *Server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
}

func (s *Server) listConnections() []*connection {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Keys(s.connections))
}

func (s *Server) countConnections() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.connections)
}
