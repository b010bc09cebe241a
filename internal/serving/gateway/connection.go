package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/routing"
)

const (
	authenticationTimeout = 30 * time.Second
	// closedInputTimeout replaces Options.RequestTimeout once a client has closed its side. It has
	// probably given up, and its requests must not execute after an outage. But it may still be reading.
	closedInputTimeout = 100 * time.Millisecond
	// stallTimeout is how long a client may keep memory from others by not reading or not finishing a request.
	stallTimeout = time.Second
	// drainDuration is how long a gateway that shuts down still executes the rest of a pipeline. It refuses what follows.
	drainDuration = time.Second
)

var (
	// The unread request may be a write.
	errNoMemory = errors.New(errorcode.QualifyForWrite(errorcode.OutOfMemory.Sprintf("the gateway has no memory for the request")))
	errShutdown = errors.New("the gateway is shutting down")
)

// connection is the socket of one client, and the task that reads it.
type connection struct {
	gateway *gateway
	socket  *eventloop.Socket
	// transport is socket, or TLS on top of it.
	transport net.Conn
	// ctx ends when the connection is aborted.
	ctx    context.Context
	cancel context.CancelFunc

	// The parts share one allocation, because cache misses dominate the cost of an unpipelined request.
	quota    quota
	session  session
	pipeline pipeline
	output   output

	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	// isDiscarding is set while the rest of an oversized request is read.
	isDiscarding bool
	// isBetweenRequests is set while no byte of the next request has been read.
	isBetweenRequests bool
	// backlogReadAt is zero, or the time of the last read since back-pressure. Such a backlog arrives in parts, so only a pause ends its burst.
	backlogReadAt time.Time
	// shutdownAt is nil until the gateway shuts down.
	shutdownAt atomic.Pointer[time.Time]
}

func newConnection(ctx context.Context, g *gateway, socket *eventloop.Socket) *connection {
	c := &connection{gateway: g, socket: socket, transport: socket}
	if g.TLS != nil {
		c.transport = tls.Server(socket, g.TLS)
	}
	c.ctx, c.cancel = context.WithCancel(ctx)
	c.quota.initialize(g.memory, &g.admission)
	c.output = output{
		loop: g.loop, abort: c.abort,
		queue: eventloop.SendQueue{Socket: socket, Writer: c.transport, Account: c.quota.account},
	}
	socket.OnWritable = &c.output
	c.pipeline = pipeline{upstreams: g.upstreams, quota: &c.quota, output: &c.output, requestTimeout: g.RequestTimeout, progressed: wakeup.New()}
	c.session = session{gateway: g, socket: socket, transport: c.transport, pipeline: &c.pipeline}
	c.session.initialize()
	return c
}

func (c *connection) run() {
	defer c.cancel()
	defer c.transport.Close()
	err := c.readRequests()
	hasUnreadInput := errors.Is(err, errNoMemory) || errors.As(err, new(*resp.ProtocolError))
	switch {
	case errors.Is(err, errShutdown):
		hasUnreadInput = !c.isBetweenRequests
	case hasUnreadInput:
		c.pipeline.addReply(routing.EncodeError(err.Error()))
	case errors.Is(err, io.EOF):
		c.checkTimeouts(time.Now())
	case err != nil && c.ctx.Err() == nil:
		c.logWarning("cannot read from a client", "error", err)
		c.abort()
	}
	c.quota.releaseInput()
	c.socket.Detach()
	c.pipeline.close(c.ctx)
	if c.output.waitUntilEmpty(); hasUnreadInput {
		c.discardInput()
	}
}

// discardInput lets the client finish its write and read its replies. Closing a socket that has unread input would reset it.
func (c *connection) discardInput() {
	defer time.AfterFunc(stallTimeout, c.abort).Stop()
	for err := c.socket.CloseWrite(); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
		if _, err = io.Copy(io.Discard, c.socket); err == nil {
			return
		}
	}
}

// abort discards the client's requests and replies.
func (c *connection) abort() {
	c.cancel()
	_ = c.socket.Close() // It cannot fail.
}

// beginShutdown leaves time to read the rest of a pipeline, and to answer it.
func (c *connection) beginShutdown() {
	c.shutdownAt.Store(new(time.Now()))
	c.socket.Interrupt()
	time.AfterFunc(drainDuration+c.gateway.RequestTimeout+stallTimeout, c.abort)
}

func (c *connection) readRequests() error {
	for reader := resp.NewReader(c); !c.session.isQuitting; c.unfinishedSize = 0 {
		c.isBetweenRequests = true
		if err := reader.WaitForInput(); err != nil {
			return err
		}
		c.isBetweenRequests = false
		err := c.session.serveRequest(reader)
		// After a closed connection a library would repeat the executed requests of the same pipeline.
		if oversized, ok := errors.AsType[*resp.ProtocolError](err); ok && oversized.IsOversized && c.session.IsAuthenticated() {
			c.session.Abort()
			c.pipeline.addReply(routing.EncodeError(err.Error()))
			c.isDiscarding, c.unfinishedSize = true, 0
			err, c.isDiscarding = reader.DiscardRequest(oversized), false
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are dispatched together.
func (c *connection) Read(buffer []byte) (int, error) {
	if !c.session.IsAuthenticated() && c.unfinishedSize > resp.MaxUnauthenticatedSize {
		return 0, resp.ErrUnauthenticatedSize
	}
	if c.hasClosedInput() {
		c.pipeline.expireForClosedInput(time.Now())
	}
	if !c.tryReserveInput() || !c.pipeline.dispatch() || !c.quota.isBacklogBelowLimit() {
		if err := c.waitForCapacity(); err != nil {
			return 0, err
		}
		c.backlogReadAt = time.Now()
	}
	count, err := c.readInput(buffer)
	if !c.isDiscarding {
		c.unfinishedSize += count
	}
	if c.hasClosedInput() {
		// The client may have left long ago, if the gateway was paused or did not accept it.
		c.session.receivedAt = c.session.receivedAt.Add(-c.socket.GetInputAge())
	}
	if c.unfinishedSize > freeInputSize {
		c.socket.Detach() // Copying a large request would delay the loop.
	}
	return count, err
}

// readInput reads from the transport, and sets the session's view of that input. At a
// shutdown it ends the input where every request is answered, and no transaction is open.
func (c *connection) readInput(buffer []byte) (int, error) {
	s, burstCount := &c.session, c.socket.CountBursts()
	count, err := c.transport.Read(buffer)
	for ; count == 0 && errors.Is(err, os.ErrDeadlineExceeded); count, err = c.transport.Read(buffer) {
		if time.Since(s.receivedAt) >= burstDuration && c.isIdle() {
			return 0, errShutdown
		}
	}
	if count == 0 {
		return 0, err
	}
	s.receivedAt = time.Now()
	startsBurst := c.socket.CountBursts() != burstCount && c.isBetweenRequests && s.receivedAt.Sub(c.backlogReadAt) >= burstDuration
	if startsBurst {
		s.burstIndex, c.backlogReadAt = s.burstIndex+1, time.Time{}
	} else if !c.backlogReadAt.IsZero() {
		c.backlogReadAt = s.receivedAt
	}
	if startsBurst && s.watch != nil && c.isIdle() && c.pipeline.isWatchRefused(s.watch) {
		s.Session, s.watch = command.Session{}, nil
	}
	switch shutdownAt := c.shutdownAt.Load(); {
	case shutdownAt == nil:
	case startsBurst && c.isIdle():
		c.isBetweenRequests = false
		return 0, errShutdown
	case s.receivedAt.Sub(*shutdownAt) >= drainDuration:
		s.isShuttingDown = true
	}
	return count, err
}

// isIdle reports whether the client is outside any request or transaction, and all its replies have been sent.
func (c *connection) isIdle() bool {
	return c.isBetweenRequests && !c.session.InTransaction() && c.pipeline.isIdle()
}

func (c *connection) hasClosedInput() bool { return c.socket.InputContext().Err() != nil }

func (c *connection) tryReserveInput() bool {
	size := c.unfinishedSize + c.session.Size()
	isLarge := c.unfinishedSize > freeInputSize || c.session.transaction != nil && c.session.transaction.Size() > freeInputSize
	return c.quota.tryReserveInput(size, isLarge)
}

// waitForCapacity applies back-pressure. The client's own backlog may delay it for any time, but other clients may not.
func (c *connection) waitForCapacity() error {
	c.socket.Detach()
	c.pipeline.hasPausedInput.Store(true)
	for !c.pipeline.dispatch() && c.ctx.Err() == nil {
		select {
		case <-c.pipeline.progressed:
		case <-c.ctx.Done():
		}
	}
	wakeup.PollUntil(c.ctx, c.quota.isBacklogBelowLimit)
	ctx, cancel := context.WithTimeoutCause(c.ctx, c.gateway.RequestTimeout, errNoMemory)
	defer cancel()
	wakeup.PollUntil(ctx, c.tryReserveInput)
	return context.Cause(ctx)
}

// checkTimeouts may be called on any goroutine.
func (c *connection) checkTimeouts(now time.Time) {
	if c.shutdownAt.Load() != nil {
		c.socket.Interrupt()
	}
	if c.hasClosedInput() {
		c.pipeline.expireForClosedInput(now)
	} else if reply := c.pipeline.expire(now, c.gateway.RequestTimeout); reply != nil {
		c.logWarning("a request timed out", "reply", string(bytes.TrimSpace(reply)))
	}
	switch {
	case c.ctx.Err() != nil:
	case !c.session.IsAuthenticated() && now.Sub(*c.session.resetAt.Load()) >= authenticationTimeout:
		c.abort()
	case c.quota.causesPressure() && max(c.output.getStallDuration(), c.quota.getInputDuration()) >= stallTimeout:
		c.logWarning("disconnected a stalled client under memory pressure", "buffer_bytes", c.quota.account.Used())
		c.abort()
	}
}

func (c *connection) logWarning(message string, attributes ...any) {
	c.gateway.logLimiter.Do(func() {
		c.gateway.Logger.Warn(message, append(attributes, "client_address", c.socket.RemoteAddr().String())...)
	})
}
