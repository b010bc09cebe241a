// Package frontend is the side of a server that faces its clients. A node and the gateway share it:
//
//	Connection (reads requests) -> Handler (executes or submits them) -> Output (writes replies in order)
//
// A Quota bounds the memory of each connection, and a SendOrder the requests that it has in flight on another node.
package frontend

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
)

const (
	// AuthenticationTimeout is how long a connection may stay unauthenticated.
	AuthenticationTimeout = 30 * time.Second
	// CloseTimeout bounds the wait for a client to take its last replies.
	CloseTimeout = time.Second
)

// ErrQuit is the result of Handler.HandleRequest after QUIT.
var ErrQuit = errors.New("the client has sent QUIT")

// Handler is the part of a connection that differs between a node and the gateway. Only the socket's task calls it, except for HandleAbort.
type Handler interface {
	IsAuthenticated() bool
	// GetQueuedSize returns the memory of an open transaction.
	GetQueuedSize() int
	// HandleRequest answers or submits Connection.Call, which it may replace. bufferedSize bytes of input follow it.
	HandleRequest(bufferedSize int) error
	// RefuseOversized replies with cause to a request that will be discarded. An error ends the connection instead.
	RefuseOversized(cause error) error
	// Flush submits the handled requests.
	Flush()
	// WaitForCapacity flushes, and blocks until the connection may take on more requests.
	WaitForCapacity() error
	// ReadInput reads from Connection.Transport.
	ReadInput(buffer []byte) (int, error)
	// LeaveLoop moves the task off the event loop, before the parser copies a large request.
	LeaveLoop()
	// HandleAbort withdraws the unanswered requests. It must not block.
	HandleAbort()
}

// Connection is one client's socket, and the task that reads it. Its parts share one
// allocation, because cache misses dominate the cost of an unpipelined request.
type Connection struct {
	Socket *eventloop.Socket
	// Transport is Socket, or TLS on top of it.
	Transport interface {
		net.Conn
		CloseWrite() error
	}
	// Context ends when the server stops or the connection is aborted.
	Context context.Context
	// Call is the request being read or handled. It is nil while the connection waits for one.
	Call    *command.Call
	Quota   Quota
	Output  Output
	Backlog Backlog

	handler Handler
	cancel  context.CancelFunc
	// authenticationTimer also bounds the wait for an unauthenticated client to read its last replies.
	authenticationTimer *time.Timer
	// unfinishedSize counts the bytes read since the last complete request.
	unfinishedSize int
	// isDiscarding is set while the rest of an oversized request is read.
	isDiscarding bool
}

// Options is what the connections of a server share.
type Options struct {
	Loop   *eventloop.Loop
	Memory *Memory
	// TLS is nil for plaintext clients.
	TLS *tls.Config
}

// callPool lets a client borrow memory that is already in the processor's cache, and keeps none while it is idle.
var callPool = sync.Pool{New: func() any { return new(command.Call) }}

// Open must be called on the task of socket, and be followed by Close.
func (c *Connection) Open(ctx context.Context, socket *eventloop.Socket, handler Handler, options Options) {
	c.Socket, c.Transport, c.handler, c.Backlog.socket = socket, socket, handler, socket
	if options.TLS != nil {
		c.Transport = tls.Server(socket, options.TLS)
	}
	c.Context, c.cancel = context.WithCancel(ctx)
	c.Quota.initialize(options.Memory, socket)
	c.Output.initialize(options.Loop, c)
	c.authenticationTimer = time.AfterFunc(AuthenticationTimeout, c.Abort)
	options.Memory.connections.Store(c, nil)
}

// Close follows the last reply.
func (c *Connection) Close() {
	c.authenticationTimer.Stop()
	c.Quota.memory.connections.Delete(c)
	_ = c.Transport.Close() // Nothing can be done about an error.
	c.cancel()
}

// Abort closes the connection without executing its held requests or sending its outstanding replies. Any goroutine may call it.
func (c *Connection) Abort() {
	c.handler.HandleAbort()
	c.cancel()
	_ = c.Socket.Close() // It cannot fail.
}

// IsBetweenRequests reports whether no byte of the next request has been read.
func (c *Connection) IsBetweenRequests() bool { return c.Call == nil }

// RunHandshake completes the TLS handshake, if there is one.
func (c *Connection) RunHandshake() error {
	if session, isTLS := c.Transport.(*tls.Conn); isTLS {
		return session.Handshake()
	}
	return nil
}

// ServeRequests passes requests to the handler until that or the input fails. It returns the cause, with the input's memory released.
func (c *Connection) ServeRequests() error {
	defer c.releaseInput(0)
	if err := c.RunHandshake(); err != nil {
		return err
	}
	for reader, wasAuthenticated := resp.NewReader(c), false; ; {
		if isAuthenticated := c.handler.IsAuthenticated(); isAuthenticated != wasAuthenticated {
			if wasAuthenticated = isAuthenticated; isAuthenticated {
				c.authenticationTimer.Stop()
			} else {
				c.authenticationTimer.Reset(AuthenticationTimeout)
			}
		}
		if err := c.serveRequest(reader); err != nil {
			return err
		}
	}
}

func (c *Connection) serveRequest(reader *resp.Reader) error {
	if reader.Buffered() == 0 {
		if c.Call != nil {
			c.Call.Reset()
			c.Call.Request.Reset()
			callPool.Put(c.Call)
			c.Call = nil
		}
		if err := reader.WaitForInput(); err != nil {
			return err
		}
		c.Call = callPool.Get().(*command.Call)
	}
	if err := reader.ReadRequest(&c.Call.Request); err != nil {
		return c.skipOversizedRequest(reader, err)
	}
	err := c.handler.HandleRequest(reader.Buffered())
	if c.unfinishedSize = 0; c.Quota.input.Size() > 0 {
		c.releaseInput(c.handler.GetQueuedSize())
	}
	return err
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are submitted together.
func (c *Connection) Read(buffer []byte) (int, error) {
	if c.unfinishedSize > freeInputSize && !c.handler.IsAuthenticated() {
		return 0, resp.ErrUnauthenticatedSize
	}
	c.Quota.reserveInput(c.unfinishedSize, c.handler.GetQueuedSize())
	if err := c.handler.WaitForCapacity(); err != nil {
		return 0, err
	}
	c.Quota.startInputWait()
	count, err := c.handler.ReadInput(buffer)
	if c.Quota.stopInputWait(); c.isDiscarding {
		return count, err
	}
	if c.unfinishedSize += count; c.unfinishedSize > freeInputSize {
		c.handler.LeaveLoop()
	}
	return count, err
}

// skipOversizedRequest answers and discards the request that has failed with cause, or returns cause if the connection
// must end. After a closed connection a library would repeat the executed requests of the same pipeline.
func (c *Connection) skipOversizedRequest(reader *resp.Reader, cause error) error {
	oversized, ok := errors.AsType[*resp.ProtocolError](cause)
	if !ok || !oversized.IsOversized || !c.handler.IsAuthenticated() {
		return cause
	}
	if err := c.handler.RefuseOversized(cause); err != nil {
		return err
	}
	c.Call.Request.Reset()
	c.unfinishedSize, c.isDiscarding = 0, true
	defer func() { c.isDiscarding = false }()
	c.releaseInput(0)
	return reader.DiscardRequest(oversized)
}

// releaseInput follows a request, whose memory is now charged to its entry of Output.
func (c *Connection) releaseInput(queuedSize int) {
	if c.Quota.releaseInput(queuedSize) {
		c.handler.Flush()
		c.Output.WaitForPendingSize(0)
		c.Quota.releaseOvercommit()
	}
}

// DiscardInput lets the client finish its write and read the last replies. Closing
// a socket that has unread input resets the connection, which can destroy them.
func (c *Connection) DiscardInput() {
	defer time.AfterFunc(CloseTimeout, c.Abort).Stop()
	for err := c.Transport.CloseWrite(); err == nil || errors.Is(err, os.ErrDeadlineExceeded); {
		if _, err = io.Copy(io.Discard, c.Socket); err == nil {
			return
		}
	}
}
