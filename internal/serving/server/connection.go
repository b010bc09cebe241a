package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

const authenticationTimeout = 30 * time.Second

var errConnectionLimit = errors.New("max number of clients reached")

// connection is one client. A request passes through its parts in this order:
//
//	session -> router -> pipeline -> output
//
// All but output belong to the socket's task.
type connection struct {
	server *Server
	socket *eventloop.Socket
	// transport is socket, or TLS on top of it.
	transport interface {
		io.ReadWriteCloser
		CloseWrite() error
	}
	// ctx ends when the server stops or the connection is aborted.
	ctx    context.Context
	cancel context.CancelFunc

	// These two describe the last read.
	receivedAt time.Time
	burstCount uint64
	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	// isDiscarding is set while the rest of an oversized request is read.
	isDiscarding bool
	// replies holds the replies that the task has written since the last flush.
	replies resp.Writer
	// idleSince is the uptime from which the task has waited for a request outside any transaction or watch, or 0, or idleEvicted.
	idleSince  atomic.Int64
	isAdmitted bool
	// isPrimaryBound is set once the connection counts towards registry.primaryBoundCount.
	isPrimaryBound bool

	session  session
	router   router
	pipeline pipeline
	output   output
	quota    quota
}

func newConnection(ctx context.Context, server *Server, loop *eventloop.Loop, socket *eventloop.Socket) *connection {
	c := &connection{server: server, socket: socket, transport: socket}
	if server.tlsConfig != nil {
		c.transport = tls.Server(socket, server.tlsConfig)
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.quota.initialize(server.memory, socket)
	c.output = output{loop: loop, abort: c.abort, ready: eventloop.SendQueue{Socket: socket, Writer: c.transport, Account: c.quota.account}}
	c.output.hasShrunk.L, socket.OnWritable = &c.output.mutex, &c.output
	c.session = session{server: server, socket: socket, account: c.quota.account, replies: &c.replies}
	c.session.reset()
	c.pipeline.initialize(c)
	c.router = router{ctx: c.ctx, server: server, session: &c.session, pipeline: &c.pipeline, replies: &c.replies}
	return c
}

// run serves the connection until the client leaves or ctx ends.
func (c *connection) run() {
	defer c.cancel()
	defer c.transport.Close()
	defer context.AfterFunc(c.ctx, func() {
		c.socket.CloseRead()
		time.AfterFunc(closeTimeout, c.abort)
	})()
	defer c.server.executor.CloseStream(&c.pipeline.stream)
	if c.socket.SetHangUpHandler(c.handleHangUp); c.socket.InputContext().Err() != nil {
		c.handleHangUp()
	}
	// The task notices the end of the input only when it reads, which it does not while it waits for earlier replies.
	defer context.AfterFunc(c.socket.InputContext(), func() {
		if c.socket.IsReset() {
			c.abort()
		} else if c.ctx.Err() == nil {
			c.pipeline.forwardQueue.endInput()
		}
	})()
	authenticationTimer := time.AfterFunc(authenticationTimeout, c.abort)
	defer authenticationTimer.Stop()
	var err error
	if c.server.connections.add(c) {
		defer c.server.connections.remove(c)
		err = c.readRequests(authenticationTimer)
	} else {
		err = c.refuse()
	}
	if errors.Is(err, errConnectionLimit) {
		writeErrorf(&c.replies, "%v", err)
	}
	if protocolErr, ok := errors.AsType[*resp.ProtocolError](err); ok {
		c.server.metrics.closedConnections.WithLabelValues("protocol_error").Inc()
		c.replies.WriteError(protocolErr.Error())
	}
	if errors.Is(err, syscall.ECONNRESET) {
		c.abort()
	}
	if c.pipeline.close(); c.isPrimaryBound {
		c.server.connections.primaryBoundCount.Add(-1)
	}
	c.session.reset()
	c.releaseInput()
	c.output.waitUntilIdle()
	if !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		c.discardInput()
	}
}

// abort closes the connection without executing its held requests or sending its outstanding replies.
func (c *connection) abort() {
	c.pipeline.stream.RefuseBurst()
	c.pipeline.forwardQueue.abort()
	c.cancel()
	_ = c.socket.Close() // It cannot fail.
}

// handleHangUp runs before the loop reads any request that the client has sent afterwards on another connection.
func (c *connection) handleHangUp() { c.server.executor.RecordHangUp(&c.pipeline.stream) }

// refuse tells the client that the limit on connections is reached.
func (c *connection) refuse() error {
	c.server.metrics.countRefusedConnection()
	defer time.AfterFunc(closeTimeout, c.abort).Stop()
	return cmp.Or(c.runHandshake(), errConnectionLimit)
}

// admit counts an authenticated connection towards the limit, and reports false if it has no room.
func (c *connection) admit() bool {
	if !c.isAdmitted && c.session.IsAuthenticated() {
		c.isAdmitted = c.server.connections.admit(c)
		return c.isAdmitted
	}
	return true
}

// discardInput lets the client read the last replies. Closing a socket that has
// unread input resets the connection, which can destroy them.
func (c *connection) discardInput() {
	if c.transport.CloseWrite() == nil {
		defer time.AfterFunc(closeTimeout, c.abort).Stop()
		_, _ = io.Copy(io.Discard, c.socket) // Any end of the input will do.
	}
}

func (c *connection) runHandshake() error {
	if session, isTLS := c.transport.(*tls.Conn); isTLS {
		return session.Handshake()
	}
	return nil
}

func (c *connection) readRequests(authenticationTimer *time.Timer) error {
	if err := c.runHandshake(); err != nil {
		return err
	}
	reader := resp.NewReader(c)
	for isTimerSet := true; !c.session.isQuitting; {
		if c.session.IsAuthenticated() && isTimerSet {
			authenticationTimer.Stop()
			isTimerSet = false
		}
		if err := reader.ReadRequest(&c.pipeline.call.Request); err != nil {
			if err = c.skipOversizedRequest(reader, err); err != nil {
				return err
			}
			continue
		}
		if !c.admit() {
			c.server.metrics.countRefusedConnection()
			return errConnectionLimit
		}
		c.pipeline.beginRequest(reader.Buffered())
		c.handleRequest()
		c.admit() // The request may have authenticated. Without room, the next one gets the error.
		c.releaseInput()
		if c.pipeline.isFull() {
			if err := c.pipeline.waitForCapacity(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are handed on as one group.
func (c *connection) Read(buffer []byte) (int, error) {
	if !c.session.IsAuthenticated() && c.unfinishedSize > freeInputSize {
		return 0, resp.ErrUnauthenticatedSize
	}
	c.quota.reserveInput(c.unfinishedSize, c.session.getQueuedSize())
	if err := c.pipeline.waitForCapacity(); err != nil {
		return 0, err
	}
	if c.pipeline.hasSubmitted {
		c.markPrimaryBound()
	}
	c.quota.startInputWait()
	c.pipeline.stream.SetAwaitingInput(true)
	count, err := c.readTransport(buffer)
	c.pipeline.stream.SetAwaitingInput(false)
	c.quota.stopInputWait()
	c.receivedAt = time.Now()
	if burstCount := c.socket.CountBursts(); burstCount != c.burstCount {
		c.burstCount = burstCount
		if c.pipeline.stream.BeginBurst(); !c.pipeline.stream.IsResumable() {
			c.session.DropRefusedWatches()
		}
	}
	// The parser copies a large request whenever it grows its buffer.
	if c.isDiscarding {
		return count, err
	}
	if c.unfinishedSize += count; c.unfinishedSize > freeInputSize {
		c.socket.MoveTo(c.server.scheduler.local.pool)
	}
	return count, err
}

// readTransport lets the registry evict an idle connection while it waits.
func (c *connection) readTransport(buffer []byte) (int, error) {
	if c.unfinishedSize == 0 && !c.isDiscarding && !c.session.InTransaction() && !c.session.IsWatching() {
		c.idleSince.Store(int64(c.server.clock.getUptime()))
	}
	count, err := c.transport.Read(buffer)
	if c.idleSince.Swap(0) == idleEvicted {
		return 0, net.ErrClosed
	}
	return count, err
}

// skipOversizedRequest answers and discards the request that has failed with cause, or returns cause if the connection
// must end. After a closed connection a library would repeat the executed requests of the same pipeline.
func (c *connection) skipOversizedRequest(reader *resp.Reader, cause error) error {
	oversized, ok := errors.AsType[*resp.ProtocolError](cause)
	if !ok || !oversized.IsOversized || !c.session.IsAuthenticated() || !c.admit() {
		return cause
	}
	c.session.Abort()
	c.replies.WriteError(cause.Error())
	c.pipeline.call.Request.Reset()
	c.releaseInput()
	c.isDiscarding = true
	defer func() { c.isDiscarding = false }()
	return reader.DiscardRequest(oversized)
}

func (c *connection) handleRequest() {
	call := c.pipeline.call
	local := findLocalCommand(call.Arguments[0])
	if isKeyword(call.Arguments[0], "cascade.deadline") { // Package routing sends it on each connection, to every voter.
		c.markPrimaryBound()
	}
	switch {
	case !c.session.IsAuthenticated() && (local == nil || !local.isAllowedBeforeAuthentication):
		c.replies.WriteError(errorcode.NoAuth.Sprintf("Authentication required."))
	case local != nil && !local.endsTransaction && c.session.InTransaction():
		c.session.Abort()
		writeErrorf(&c.replies, "Command '%s' not allowed inside a transaction", local.name)
	case local != nil:
		c.pipeline.acquirePermit(c.server.scheduler.local, true)
		local.execute(c, call.Arguments)
	case c.session.RefuseCachedCommand(call.Arguments[0]):
		c.session.Abort()
	case c.session.Prepare(call, &c.replies):
		c.router.routeCall(call, c.receivedAt)
	default:
		c.router.redirectQueuedCall()
		c.pipeline.acquirePermit(c.server.scheduler.local, false)
	}
}

func (c *connection) markPrimaryBound() {
	if !c.isPrimaryBound {
		c.isPrimaryBound = true
		c.server.connections.primaryBoundCount.Add(1)
	}
}

// releaseInput follows each request, whose memory is now charged to its group.
func (c *connection) releaseInput() {
	if c.unfinishedSize = 0; !c.session.IsWatching() {
		c.quota.releaseWatches()
	}
	if c.quota.releaseInput(c.session.getQueuedSize()) {
		c.pipeline.drain()
		c.quota.releaseOvercommit()
	}
}
