package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"net"
	"time"

	"github.com/valkey-io/valkey-go"
)

const (
	dialTimeout = 2 * time.Second
	// A scale is log2 of the number of calls in flight. Further calls wait for a
	// free entry. These bound it for the connections to one primary.
	minPipelineScale = 10
	maxPipelineScale = 13
	// replicaScale and controlScale are the same for replica reads and for
	// discovery.
	replicaScale = 10
	controlScale = 2
	// bufferSizePerCall sizes a connection's read and write buffers.
	bufferSizePerCall = 16
)

// getPipelineScale falls with the shard count, as each shard's part of the calls
// does, because valkey-go allocates every entry in advance.
func (c *Client) getPipelineScale() int {
	return max(minPipelineScale, maxPipelineScale+1-bits.Len(uint(len(c.shards))))
}

// connection is a pipelined connection to one node that redials on demand and
// never re-sends a command.
type connection struct {
	address string
	// close fails the calls in flight at once, without waiting for the node.
	close    context.CancelFunc
	lifetime context.Context
	opened   chan struct{} // Closed once pipeline is set.
	pipeline valkey.Client
}

// openConnection starts connecting to address and returns without waiting.
func (c *Client) openConnection(address string, scale int) *connection {
	n := &connection{address: address, opened: make(chan struct{})}
	n.lifetime, n.close = context.WithCancel(c.lifetime)
	go func() {
		// With ForceSingleClient the only error is that of the first dial, and
		// the pipeline is usable: the first call dials again and reports it.
		n.pipeline, _ = valkey.NewClient(valkey.ClientOption{
			InitAddress:         []string{address},
			Username:            c.options.Username,
			Password:            c.options.Password,
			ClientSetInfo:       valkey.DisableClientSetInfo,
			Dialer:              net.Dialer{Timeout: dialTimeout},
			ConnWriteTimeout:    c.options.ResponseTimeout,
			RingScaleEachConn:   scale,
			ReadBufferEachConn:  max(4096, bufferSizePerCall<<scale),
			WriteBufferEachConn: max(4096, bufferSizePerCall<<scale),
			PipelineMultiplex:   -1, // One socket.
			BlockingPipeline:    -1, // Large batches use that socket too.
			ForceSingleClient:   true,
			AlwaysPipelining:    true,
			DisableCache:        true,
			DisableRetry:        true,
			DialCtxFn: func(context.Context, string, *net.Dialer, *tls.Config) (net.Conn, error) {
				return n.dial(&c.options)
			},
		})
		close(n.opened)
		context.AfterFunc(n.lifetime, n.pipeline.Close)
	}()
	return n
}

// dial opens a socket that is closed when the connection's lifetime ends.
// Closing the socket itself matters: valkey-go's Close and tls.Conn.Close both
// wait for a silent peer.
func (n *connection) dial(options *Options) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(n.lifetime, dialTimeout)
	defer cancel()
	conn, err := options.Dial(ctx, n.address)
	if err != nil {
		return nil, &dialError{address: n.address, cause: err}
	}
	socket := &boundSocket{Conn: conn, unbind: context.AfterFunc(n.lifetime, func() { _ = conn.Close() })}
	if options.TLS == nil {
		return socket, nil
	}
	config := options.TLS.Clone()
	if host, _, err := net.SplitHostPort(n.address); err == nil && config.ServerName == "" {
		config.ServerName = host
	}
	session := tls.Client(socket, config)
	if err := session.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, &dialError{address: n.address, cause: err}
	}
	return session, nil
}

func (n *connection) isOpened() bool {
	select {
	case <-n.opened:
		return true
	default:
		return false
	}
}

// send pipelines commands and returns one result for each.
func (n *connection) send(ctx context.Context, commands ...[]string) []Reply {
	select {
	case <-n.opened:
	case <-ctx.Done():
		return repeatError(&dialError{address: n.address, cause: ctx.Err()}, len(commands))
	}
	completed := make([]valkey.Completed, len(commands))
	for index, command := range commands {
		completed[index] = n.pipeline.B().Arbitrary(command...).Build()
	}
	return n.pipeline.DoMulti(ctx, completed...)
}

// connectionPool is the set of connections to a primary.
type connectionPool struct {
	address     string
	connections []*connection
	idle        chan *connection
	// standby, unless nil, is used in place of connections that are still being opened.
	standby *connection
}

func (c *Client) openConnectionPool(address string, standby *connection) *connectionPool {
	count := c.options.ConnectionCount
	pool := &connectionPool{address: address, idle: make(chan *connection, count), standby: standby}
	scale := max(controlScale, c.getPipelineScale()+1-bits.Len(uint(count)))
	for range count {
		connection := c.openConnection(address, scale)
		pool.connections = append(pool.connections, connection)
		pool.idle <- connection
	}
	return pool
}

// send runs commands on the connection that has been idle for longest, or else
// pipelines them on a random one.
func (p *connectionPool) send(ctx context.Context, commands ...[]string) []Reply {
	var chosen *connection
	select {
	case idle := <-p.idle:
		defer func() { p.idle <- idle }()
		chosen = idle
	default:
		chosen = p.connections[rand.N(len(p.connections))]
	}
	if p.standby != nil && !chosen.isOpened() {
		chosen = p.standby
	}
	return chosen.send(ctx, commands...)
}

func (p *connectionPool) close() {
	if p.standby != nil {
		p.standby.close()
	}
	for _, connection := range p.connections {
		connection.close()
	}
}

// boundSocket is a socket that a context's callback closes. Closing it earlier
// unregisters the callback.
type boundSocket struct {
	net.Conn
	unbind func() bool
}

func (s *boundSocket) Close() error {
	s.unbind()
	return s.Conn.Close()
}

// dialError is a failure to connect, so no command was sent.
type dialError struct {
	address string
	cause   error
}

func (e *dialError) Error() string {
	return fmt.Sprintf("connect to address=%s: %v", e.address, e.cause)
}

func (e *dialError) Unwrap() error {
	return e.cause
}
