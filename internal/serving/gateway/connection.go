package gateway

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
)

const (
	authenticationTimeout = 30 * time.Second
	// closedInputTimeout replaces Options.RequestTimeout once a client has closed its side. It has
	// probably given up, and its requests must not execute after an outage. But it may still be reading.
	closedInputTimeout = 100 * time.Millisecond
	// stallTimeout is how long a client may keep memory from others by not reading or not finishing a request.
	stallTimeout = time.Second
)

var (
	errAuthenticationTimeout = errors.New("the client has not authenticated in time")
	errStalled               = errors.New("the client is stalled under memory pressure")
	errNoMemory              = errors.New(errorcode.OutOfMemory.Sprintf("the gateway has no memory for the request"))
)

// connection is the socket of one client, and the goroutines that read and write it.
type connection struct {
	gateway *gateway
	socket  net.Conn
	// ctx ends when the connection is aborted, which discards its requests and replies.
	ctx   context.Context
	abort context.CancelCauseFunc

	quota    *quota
	session  *session
	pipeline *pipeline
	output   *output

	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	acceptedAt     time.Time
	isInputClosed  atomic.Bool
}

func newConnection(ctx context.Context, g *gateway, socket net.Conn) *connection {
	c := &connection{gateway: g, socket: socket, quota: newQuota(g.memory), acceptedAt: time.Now()}
	c.ctx, c.abort = context.WithCancelCause(ctx)
	c.output = &output{account: c.quota.account, changed: wakeup.New()}
	c.pipeline = newPipeline(g, c.quota, c.output)
	c.session = newSession(g, socket, c.pipeline)
	return c
}

func (c *connection) run() {
	defer c.abort(nil)
	defer c.socket.Close()
	// Unlike Close, a deadline never waits to send a TLS alert.
	defer context.AfterFunc(c.ctx, func() { _ = c.socket.SetDeadline(time.Now()) })()
	var writer sync.WaitGroup
	writer.Go(func() { c.output.writeTo(c.socket, c.abort) })

	switch err := c.readRequests(); {
	case errors.As(err, new(*resp.ProtocolError)), errors.Is(err, errNoMemory):
		c.pipeline.addReply(routing.EncodeError(err.Error()))
	case errors.Is(err, io.EOF):
		c.isInputClosed.Store(true)
		c.checkTimeouts(time.Now())
	case err != nil && !errors.Is(err, os.ErrDeadlineExceeded):
		c.abort(err)
	}
	c.quota.releaseInput()
	c.pipeline.close(c.ctx)
	c.output.close()
	writer.Wait()
}

// beginShutdown stops reading, and leaves time to answer what was read.
func (c *connection) beginShutdown() {
	_ = c.socket.SetReadDeadline(time.Now()) // A failure means that the socket is closed.
	_ = c.socket.SetWriteDeadline(time.Now().Add(c.gateway.RequestTimeout + stallTimeout))
}

func (c *connection) readRequests() error {
	for reader := resp.NewReader(c); !c.session.isQuitting; c.unfinishedSize = 0 {
		if err := reader.ReadRequest(&c.session.call.Request); err != nil {
			return err
		}
		c.session.handleRequest()
	}
	return nil
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are dispatched together.
func (c *connection) Read(buffer []byte) (int, error) {
	if !c.session.IsAuthenticated() && c.unfinishedSize > resp.MaxUnauthenticatedSize {
		return 0, resp.ErrUnauthenticatedSize
	}
	if err := c.waitForCapacity(); err != nil {
		return 0, err
	}
	count, err := c.socket.Read(buffer)
	c.unfinishedSize += count
	c.session.receivedAt = time.Now()
	return count, err
}

// waitForCapacity applies back-pressure. The client's own backlog may delay it for any time, but other clients may not.
func (c *connection) waitForCapacity() error {
	for !c.pipeline.dispatch() && c.ctx.Err() == nil {
		select {
		case <-c.pipeline.progressed:
		case <-c.ctx.Done():
		}
	}
	tryReserveInput := func() bool { return c.quota.tryReserveInput(c.unfinishedSize + c.session.Size()) }
	if pollUntil(c.ctx, c.quota.isBacklogBelowLimit) && !tryReserveInput() {
		ctx, cancel := context.WithTimeoutCause(c.ctx, c.gateway.RequestTimeout, errNoMemory)
		defer cancel()
		if !pollUntil(ctx, tryReserveInput) {
			return context.Cause(ctx)
		}
	}
	return c.ctx.Err()
}

// checkTimeouts may be called on any goroutine.
func (c *connection) checkTimeouts(now time.Time) {
	if c.isInputClosed.Load() {
		c.pipeline.expire(now, closedInputTimeout)
	} else {
		c.pipeline.expire(now, c.gateway.RequestTimeout)
	}
	switch {
	case c.ctx.Err() != nil:
	case !c.session.IsAuthenticated() && now.Sub(c.acceptedAt) >= authenticationTimeout:
		c.abort(errAuthenticationTimeout)
	case c.quota.causesPressure() && c.isStalled(now):
		c.gateway.Logger.Warn("disconnected a stalled client under memory pressure",
			"client_address", c.socket.RemoteAddr().String(), "buffer_bytes", c.quota.account.Used())
		c.abort(errStalled)
	}
}

func (c *connection) isStalled(now time.Time) bool {
	writingSince, inputSince := c.output.getWritingSince(), c.quota.inputSince.Load()
	return !writingSince.IsZero() && now.Sub(writingSince) >= stallTimeout || inputSince != nil && now.Sub(*inputSince) >= stallTimeout
}
