package server

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

const (
	// maxLocalReplySize is the size at which local replies go to the writer
	// although more requests are buffered.
	maxLocalReplySize     = 64 << 10
	authenticationTimeout = 30 * time.Second
)

var errAborted = errors.New("connection aborted")

// connection is one client. Its fields belong to the reader goroutine, unless
// their type synchronizes.
type connection struct {
	server *Server
	socket net.Conn
	// ctx ends when the server stops or the connection is aborted.
	ctx    context.Context
	cancel context.CancelCauseFunc
	id     int64
	output output
	stream executor.Stream

	// State that commands change.
	session command.Session
	// role is empty until the client has authenticated.
	role       config.AccountRole
	name       string
	isReadOnly bool
	isQuitting bool

	// call is the request being read. The replies of all earlier requests are in
	// output, then in group, then in replies.
	call         *command.Call
	group        *exchange
	replies      resp.Writer
	requestCount int
	// view caches the node's state until the next flush.
	view nodeView
	// receivedAt is the time of the last read from the socket, and isBurstOpen
	// says that it may have left bytes unread.
	receivedAt  time.Time
	isBurstOpen bool
	// peeked holds a byte that watchForClose has read.
	peeked []byte

	account *memorybudget.Account
	// replyMemory covers replies, and inputMemory the unfinished request and MULTI's queue.
	replyMemory, inputMemory memorybudget.Reservation
	// inputSize counts the bytes read since the last complete request.
	inputSize int
	// inputWait is the time spent waiting for the client while holding inputMemory.
	inputWait time.Duration
	// stalledSince is when the client began to delay that input, on Server.getUptime's clock, or 0.
	stalledSince                  atomic.Int64
	hasOverdraft, isStorageReader bool
}

func newConnection(ctx context.Context, server *Server, socket net.Conn) *connection {
	c := &connection{server: server, socket: socket, call: new(command.Call), account: server.budget.NewAccount()}
	c.ctx, c.cancel = context.WithCancelCause(ctx)
	c.replyMemory.Account, c.inputMemory.Account = c.account, c.account
	c.stream.FindAddress = server.findPeerAddress
	c.output.initialize(c.account)
	c.resetState()
	return c
}

// resetState restores the state of a new connection.
func (c *connection) resetState() {
	c.session, c.name, c.isReadOnly, c.replies.Version = command.Session{}, "", false, resp.Version2
	c.role = ""
	if len(c.server.options.Users) == 0 {
		c.role = config.RoleReadWrite
	}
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
	var writer sync.WaitGroup
	writer.Go(c.writeReplies)

	err := c.readRequests()
	if protocolErr, ok := errors.AsType[*resp.ProtocolError](err); ok {
		c.server.metrics.closedConnections.WithLabelValues("protocol_error").Inc()
		c.replies.WriteError(protocolErr.Error())
	}
	c.flush()
	c.session, c.call = command.Session{}, nil
	c.releaseInput()
	c.output.close()
	writer.Wait()
	if !errors.Is(err, io.EOF) {
		c.discardInput()
	}
}

// abort closes the connection without sending its outstanding replies.
func (c *connection) abort() { c.cancel(errAborted) }

// discardInput lets the client read the last replies. Closing a socket that has
// unread input resets the connection, which can destroy them.
func (c *connection) discardInput() {
	if socket, ok := c.socket.(interface{ CloseWrite() error }); ok && c.ctx.Err() == nil && socket.CloseWrite() == nil {
		_ = c.socket.SetReadDeadline(time.Now().Add(closeTimeout))
		_, _ = io.Copy(io.Discard, c.socket) // Any end of the input will do.
	}
}

func (c *connection) readRequests() error {
	reader := resp.NewReader(c)
	authenticationTimer := time.AfterFunc(authenticationTimeout, c.abort)
	defer authenticationTimer.Stop()
	for isTimerSet := true; !c.isQuitting; {
		if c.role != "" && isTimerSet {
			authenticationTimer.Stop()
			isTimerSet = false
		}
		if err := reader.ReadRequest(&c.call.Request); err != nil {
			return err
		}
		c.requestCount++
		c.handleRequest()
		c.releaseInput()
		if len(c.replies.Buffer) >= maxLocalReplySize || c.group != nil && c.group.IsFull() {
			if err := c.waitForCapacity(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Read feeds the parser. It is called only when the buffered requests are used
// up, which is therefore when they are handed on as one group.
func (c *connection) Read(buffer []byte) (int, error) {
	if err := c.reserveInput(); err != nil {
		return 0, err
	}
	if err := c.waitForCapacity(); err != nil {
		return 0, err
	}
	if len(c.peeked) > 0 {
		count := copy(buffer, c.peeked)
		c.peeked = nil
		return count, nil
	}
	isTimed := c.startInputTiming()
	count, err := c.socket.Read(buffer)
	c.receivedAt = time.Now()
	if isTimed {
		c.inputWait = c.server.getUptime() - time.Duration(c.stalledSince.Swap(0))
	}
	if !c.isBurstOpen {
		c.stream.BeginBurst()
	}
	c.isBurstOpen = count == len(buffer)
	c.inputSize += count
	return count, err
}

func (c *connection) handleRequest() {
	arguments := c.call.Arguments
	local := findLocalCommand(arguments[0])
	switch {
	case c.role == "" && (local == nil || !local.isAllowedBeforeAuthentication):
		c.replies.WriteError("NOAUTH Authentication required.")
	case local != nil && !local.endsTransaction && c.session.InTransaction():
		c.session.Abort()
		c.writeErrorf("ERR Command '%s' not allowed inside a transaction", local.name)
	case local != nil:
		c.runLocalCommand(local, arguments)
	case c.session.Prepare(c.call, &c.replies):
		c.routeCall()
	}
}

// flush submits the open group and queues the local replies behind it. It must
// precede every wait of the reader goroutine.
func (c *connection) flush() {
	if c.group != nil {
		c.server.executor.FinishPrefetch(&c.group.Group)
	}
	c.releaseStorageReader()
	c.view = nodeView{}
	if c.requestCount > 0 {
		c.server.metrics.requests.Add(float64(c.requestCount))
		c.requestCount = 0
	}
	if group := c.group; group != nil {
		c.group = nil
		if group.Len() == 0 {
			group.recycle()
		} else {
			c.output.addExchange(group)
			c.server.executor.Submit(&group.Group)
		}
	}
	if len(c.replies.Buffer) > 0 {
		c.replies.Buffer = c.output.addReplies(c.replies.Buffer)
	}
	c.replyMemory.Resize(0)
}

// drain waits until the executor has answered every earlier request.
func (c *connection) drain() {
	if c.group != nil || c.output.hasPending() {
		c.flush()
		c.output.waitForPendingSize(0)
	}
}

// watchForClose returns a context that also ends when the client disconnects,
// for a command that blocks the reader goroutine. The command must call stop.
func (c *connection) watchForClose(timeout time.Duration) (ctx context.Context, stop func()) {
	ctx, cancel := context.WithTimeout(c.ctx, timeout)
	if len(c.peeked) > 0 {
		return ctx, cancel
	}
	var watcher sync.WaitGroup
	watcher.Go(func() {
		buffer := make([]byte, 1)
		count, err := c.socket.Read(buffer)
		if c.peeked = buffer[:count]; err != nil {
			cancel()
		}
	})
	return ctx, func() {
		cancel()
		_ = c.socket.SetReadDeadline(time.Now()) // A failure means that the socket is closed, which ends the read too.
		watcher.Wait()
		_ = c.socket.SetReadDeadline(time.Time{})
	}
}
