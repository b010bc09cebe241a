package server

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

const (
	authenticationTimeout = 30 * time.Second
	// handshakeTurnDuration covers the computation of a handshake, but not the wait for a distant client.
	handshakeTurnDuration = 2 * time.Millisecond
)

var errAborted = errors.New("connection aborted")

// connection is one client. A request passes through its parts in this order:
//
//	input -> session -> router -> pipeline -> output
//
// All but output belong to the reader goroutine.
type connection struct {
	server *Server
	socket net.Conn
	// ctx ends when the server stops or the connection is aborted.
	ctx    context.Context
	cancel context.CancelCauseFunc

	// replies holds the replies that the reader goroutine has written since the last flush.
	replies resp.Writer

	input    input
	session  session
	router   router
	pipeline pipeline
	output   output
	quota    quota
}

func newConnection(ctx context.Context, server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.quota.initialize(server.memory)
	c.output.initialize(server, socket, c.quota.account, c.abort)
	c.input = input{socket: socket}
	c.session = session{server: server, socket: socket, account: c.quota.account, replies: &c.replies}
	c.session.reset()
	c.pipeline.initialize(c.ctx, server, &c.replies, &c.output, &c.quota)
	c.router = router{ctx: c.ctx, server: server, session: &c.session, pipeline: &c.pipeline, replies: &c.replies}
	return c
}

// run serves the connection until the client leaves or ctx ends.
func (c *connection) run() {
	stop := context.AfterFunc(c.ctx, func() {
		// Unlike Close, a deadline never waits to send a TLS alert.
		writeDeadline := time.Now()
		if !errors.Is(context.Cause(c.ctx), errAborted) {
			writeDeadline = writeDeadline.Add(closeTimeout)
		}
		_ = c.socket.SetReadDeadline(time.Now()) // A failure means that the socket is closed.
		_ = c.socket.SetWriteDeadline(writeDeadline)
	})
	defer stop()

	err := c.readRequests()
	if protocolErr, ok := errors.AsType[*resp.ProtocolError](err); ok {
		c.server.metrics.closedConnections.WithLabelValues("protocol_error").Inc()
		c.replies.WriteError(protocolErr.Error())
	}
	c.pipeline.close()
	c.session.reset()
	c.releaseInput()
	c.output.waitUntilIdle()
	if !errors.Is(err, io.EOF) && c.ctx.Err() == nil {
		c.input.discard()
	}
}

// abort closes the connection without sending its outstanding replies.
func (c *connection) abort() { c.cancel(errAborted) }

func (c *connection) readRequests() error {
	reader := resp.NewReader(c)
	authenticationTimer := time.AfterFunc(authenticationTimeout, c.abort)
	defer authenticationTimer.Stop()
	if err := c.shakeHands(); err != nil {
		return err
	}
	for isTimerSet := true; !c.session.isQuitting; {
		if c.session.isAuthenticated() && isTimerSet {
			authenticationTimer.Stop()
			isTimerSet = false
		}
		if err := reader.ReadRequest(&c.pipeline.call.Request); err != nil {
			return err
		}
		c.pipeline.beginRequest(reader.Buffered() > 0)
		c.handleRequest()
		c.releaseInput()
		if c.pipeline.isFull() {
			if err := c.pipeline.waitForCapacity(); err != nil {
				return err
			}
		}
	}
	return nil
}

// shakeHands completes the TLS handshake, if there is one, in a turn.
func (c *connection) shakeHands() error {
	session, isTLS := c.socket.(*tls.Conn)
	if !isTLS {
		return nil
	}
	c.pipeline.turn.acquire(classHandshake)
	release := sync.OnceFunc(c.pipeline.turn.release)
	defer release()
	defer time.AfterFunc(handshakeTurnDuration, release).Stop()
	return session.Handshake()
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are handed on as one group.
func (c *connection) Read(buffer []byte) (int, error) {
	if !c.session.isAuthenticated() && c.input.unfinishedSize > freeInputSize {
		return 0, resp.ErrUnauthenticatedSize
	}
	c.quota.reserveInput(c.input.unfinishedSize, c.session.Size())
	if err := c.pipeline.waitForCapacity(); err != nil {
		return 0, err
	}
	wasBurstOpen := c.input.isBurstOpen
	c.quota.startInputWait()
	count, err := c.input.read(buffer)
	c.quota.stopInputWait()
	if !wasBurstOpen {
		c.pipeline.stream.BeginBurst()
	}
	return count, err
}

func (c *connection) handleRequest() {
	call := c.pipeline.call
	local := findLocalCommand(call.Arguments[0])
	switch {
	case !c.session.isAuthenticated() && (local == nil || !local.isAllowedBeforeAuthentication):
		c.replies.WriteError(errorcode.NoAuth.Sprintf("Authentication required."))
	case local != nil && !local.endsTransaction && c.session.InTransaction():
		c.session.Abort()
		writeErrorf(&c.replies, "Command '%s' not allowed inside a transaction", local.name)
	case local != nil:
		c.pipeline.acquireTurn(classLocal)
		local.execute(c, call.Arguments)
	case c.session.Prepare(call, &c.replies):
		c.router.routeCall(call, c.input.receivedAt)
	default:
		c.pipeline.acquireTurn(classLocal)
	}
}

// releaseInput follows each request, whose memory is now charged to its group.
func (c *connection) releaseInput() {
	c.input.unfinishedSize = 0
	if c.quota.releaseInput(c.session.Size()) {
		c.pipeline.drain()
		c.quota.releaseOverdraft()
	}
}
