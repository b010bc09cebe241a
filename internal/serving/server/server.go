// Package server speaks the Redis Cluster protocol to the clients of one node.
//
// Each connection has a task on an event loop, which parses requests, answers those that
// need no primary, and submits the others to the executor in groups. The loop sends
// the replies in the order of the requests. Neither waits for the other, so a client
// may pipeline as deeply as the memory budget allows.
package server

import (
	"cmp"
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/base/suspension"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/wal"
	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/slotload"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/frontend"
)

// The defaults of Options.
const (
	DefaultMaxConnections = 20_000
	DefaultBufferSize     = 256 << 20
	DefaultMaxStaleness   = 10 * time.Second
)

// Options configures a Server.
type Options struct {
	ClusterID string
	NodeID    string
	Shard     int
	Executor  *executor.Executor
	Engine    executor.Engine
	// Channels may be nil. A payment to another shard is then answered as pending.
	Channels Channels
	// Log holds the transactions of the change feed.
	Log *wal.Log
	// Routes returns the current routes, or nil until they are known.
	Routes func() *topology.Routes
	// Voters observes the nodes of Shard in Routes. It may be nil if they never change.
	Voters *VoterWatch
	// VerifyRoutes is called when a client is told of another shard's primary. It
	// must not block, and may be nil.
	VerifyRoutes func()
	// GetConnectivity may be nil for a node that is always Connected.
	GetConnectivity func() Connectivity
	// ReportUnreachable takes the epoch of a primary to which a client cannot connect, and whether the client may write. It may be nil.
	ReportUnreachable func(epoch gtid.Epoch, isWriter bool)
	// GetTLSConfig is called for each handshake. Nil disables TLS.
	GetTLSConfig func(*tls.ClientHelloInfo) (*tls.Config, error)
	// Dial connects to the client address of a member of the shard. Nil disables forwarding.
	Dial network.DialFunc
	// Users must authenticate, if there are any.
	Users config.Accounts
	// AnonymousRole is the role of every client if there are no Users. The default is config.RolePayments.
	AnonymousRole  config.AccountRole
	MaxConnections int
	// BufferSize is the budget in bytes for the requests and replies of all connections.
	BufferSize int
	// MaxStaleness is how long a replica serves reads without contact with the primary's history.
	MaxStaleness time.Duration
	// Suspensions, which may be nil, add to the age of the data.
	Suspensions *suspension.Tracker
	// LoadMeter may be nil.
	LoadMeter *slotload.Meter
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
	logLimiter rate.Sometimes
	localSpecs []commandspec.Spec
	tlsConfig  *tls.Config
	// clockAwaitedAt is when waitForClock first waited.
	clockAwaitedAt atomic.Pointer[time.Time]
	newPoller      func() (eventloop.Poller, error)

	topology    *topologyView
	memory      *frontend.Memory
	scheduler   *scheduler
	forwarder   *forwarder
	connections registry
	// outdatedClients has each *connection of markIfOutdated.
	outdatedClients sync.Map
}

// New returns a Server. Options that are zero take their defaults.
func New(options Options) *Server {
	options.MaxConnections = cmp.Or(options.MaxConnections, DefaultMaxConnections)
	options.AnonymousRole = cmp.Or(options.AnonymousRole, config.RolePayments)
	options.BufferSize = cmp.Or(options.BufferSize, DefaultBufferSize)
	options.MaxStaleness = cmp.Or(options.MaxStaleness, DefaultMaxStaleness)
	options.Suspensions = cmp.Or(options.Suspensions, suspension.NewTracker(suspension.ReadTotal))
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.Voters = cmp.Or(options.Voters, new(VoterWatch))
	if options.VerifyRoutes == nil {
		options.VerifyRoutes = func() {}
	}
	if options.ReportUnreachable == nil {
		options.ReportUnreachable = func(gtid.Epoch, bool) {}
	}
	if options.GetConnectivity == nil {
		options.GetConnectivity = func() Connectivity { return Connected }
	}
	s := &Server{
		options:     options,
		executor:    options.Executor,
		logLimiter:  rate.Sometimes{Interval: time.Second},
		localSpecs:  listLocalSpecs(),
		newPoller:   eventloop.NewPoller,
		connections: registry{members: make(map[*connection]*list.Element), socketReleased: wakeup.New()},
	}
	s.connections.limit.Store(int64(options.MaxConnections))
	s.topology = &topologyView{options: &s.options}
	s.memory = frontend.NewMemory(frontend.MemoryOptions{Size: options.BufferSize, OnEviction: s.reportEviction})
	s.connections.getUptime = s.memory.GetUptime
	s.metrics = newMetrics(s)
	s.scheduler = newScheduler(s)
	s.forwarder = newForwarder(s)
	if options.GetTLSConfig != nil {
		s.tlsConfig = &tls.Config{GetConfigForClient: s.startHandshake}
	}
	return s
}

func (s *Server) reportEviction(evicted *frontend.Connection, size int) {
	s.metrics.closedConnections.WithLabelValues("stalled").Inc()
	s.options.Logger.Warn("disconnected a stalled client under memory pressure", "client_address", evicted.Socket.RemoteAddr().String(), "buffer_bytes", size)
}

// startHandshake runs between the arrival of hello and the computation of the answer.
func (s *Server) startHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	socket := hello.Conn.(*eventloop.Socket)
	if socket.MoveTo(s.scheduler.handshake.pool); socket.InputContext().Err() != nil {
		return nil, net.ErrClosed // The client has timed out in the queue.
	}
	return s.options.GetTLSConfig(hello)
}

// Serve accepts connections until ctx ends, and then returns nil. It closes
// listener, sends the replies that are outstanding, and returns only when no
// connection uses the engine any more.
func (s *Server) Serve(ctx context.Context, listener net.Listener) error {
	poller, err := s.newPoller()
	if err != nil {
		return fmt.Errorf("start the event loop for clients: %w", err)
	}
	s.forwarder.ctx = ctx
	loop := eventloop.Start(poller, nil)
	defer loop.Close()
	bounded := boundedListener{listener, &s.connections, s.metrics.countRefusedConnection}
	return network.Serve(ctx, bounded, s.options.Logger, func(ctx context.Context, accepted net.Conn) {
		err := loop.Add(accepted, func(socket *eventloop.Socket) {
			defer s.connections.releaseSocket()
			newConnection(ctx, s, loop, socket).run()
		})
		if err != nil {
			s.connections.releaseSocket()
			s.options.Logger.Warn("cannot serve a connection", "error", err)
		}
	})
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

// NeedsHandover reports whether connections that are in use leave no room for a new one, and most of them would stay with this node.
// The others belong to gateways, or have sent requests for the primary, and would fill its successor too.
func (s *Server) NeedsHandover() bool {
	return s.connections.isFull() && s.connections.primaryBoundCount.Load() < s.connections.limit.Load()/2
}
