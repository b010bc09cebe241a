package server

import (
	"context"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/frontend"
)

var errConnectionLimit = errors.New("max number of clients reached")

// connection is one client, and the frontend.Handler of a node. A request passes through its parts in this order:
//
//	session -> router -> pipeline -> Output
//
// All but Output belong to the socket's task.
type connection struct {
	frontend.Connection
	server *Server

	// These two describe the last read.
	receivedAt time.Time
	burstCount uint64
	// replies holds the replies that the task has written since the last flush.
	replies resp.Writer
	// idleSince is the uptime from which the task has waited for a request outside any transaction or watch, or 0, or idleEvicted.
	idleSince  atomic.Int64
	isAdmitted bool
	// isPrimaryBound is set once the connection counts towards registry.primaryBoundCount.
	isPrimaryBound bool
	// listedVoters, unless nil, ends once the voters differ from those of the last CASCADE.ROUTE for this shard.
	listedVoters context.Context
	// sentRoutes is nil before the first CASCADE.ROUTES.
	sentRoutes *topology.Routes

	session  session
	router   router
	pipeline pipeline
}

func newConnection(ctx context.Context, server *Server, loop *eventloop.Loop, socket *eventloop.Socket) *connection {
	c := &connection{server: server}
	c.pipeline.initialize(c, socket)
	c.Open(ctx, socket, c, frontend.Options{Loop: loop, Memory: server.memory, TLS: server.tlsConfig})
	c.pipeline.replyMemory.Account = c.Quota.Account
	c.session = session{server: server, socket: socket, account: c.Quota.Account, replies: &c.replies}
	c.session.reset()
	c.router = router{ctx: c.Context, server: server, session: &c.session, pipeline: &c.pipeline, replies: &c.replies}
	return c
}

// run serves the connection until the client leaves or its context ends.
func (c *connection) run() {
	defer c.Close()
	defer context.AfterFunc(c.Context, func() {
		c.Socket.CloseRead()
		time.AfterFunc(frontend.CloseTimeout, c.Abort)
	})()
	defer c.server.executor.CloseStream(&c.pipeline.stream)
	if c.Socket.SetHangUpHandler(c.handleHangUp); c.Socket.InputContext().Err() != nil {
		c.handleHangUp()
	}
	// The task notices the end of the input only when it reads, which it does not while it waits for earlier replies.
	defer context.AfterFunc(c.Socket.InputContext(), func() {
		if c.Socket.IsReset() {
			c.Abort()
		} else if c.Context.Err() == nil {
			c.pipeline.forwardQueue.endInput()
		}
	})()
	if !c.server.connections.add(c) {
		c.finish(c.refuse())
		return
	}
	defer c.server.connections.remove(c)
	c.finish(c.ServeRequests())
}

// finish sends the outstanding replies, and the error of cause if the client should see it.
func (c *connection) finish(cause error) {
	if errors.Is(cause, errConnectionLimit) {
		c.server.metrics.countRefusedConnection()
		writeErrorf(&c.replies, "%v", cause)
	}
	if protocolErr, ok := errors.AsType[*resp.ProtocolError](cause); ok {
		c.server.metrics.closedConnections.WithLabelValues("protocol_error").Inc()
		c.replies.WriteError(protocolErr.Error())
	}
	if errors.Is(cause, syscall.ECONNRESET) {
		c.Abort()
	}
	if c.Flush(); c.isPrimaryBound {
		c.server.connections.primaryBoundCount.Add(-1)
	}
	c.server.outdatedClients.Delete(c)
	c.Call = nil
	c.session.reset()
	c.Quota.ReleaseWatches()
	if c.Output.WaitUntilIdle(); !errors.Is(cause, io.EOF) && c.Context.Err() == nil {
		c.DiscardInput()
	}
}

// handleHangUp runs before the loop reads any request that the client has sent afterwards on another connection.
func (c *connection) handleHangUp() { c.server.executor.RecordHangUp(&c.pipeline.stream) }

// refuse tells the client that the limit on connections is reached.
func (c *connection) refuse() error {
	defer time.AfterFunc(frontend.CloseTimeout, c.Abort).Stop()
	_ = c.RunHandshake() // The reply then fails too.
	return errConnectionLimit
}

// admit counts an authenticated connection towards the limit, and reports false if it has no room.
func (c *connection) admit() bool {
	if !c.isAdmitted && c.session.IsAuthenticated() {
		c.isAdmitted = c.server.connections.admit(c)
		return c.isAdmitted
	}
	return true
}

func (c *connection) markPrimaryBound() {
	if !c.isPrimaryBound {
		c.isPrimaryBound = true
		c.server.connections.primaryBoundCount.Add(1)
	}
}

// HandleAbort implements frontend.Handler.
func (c *connection) HandleAbort() {
	c.pipeline.stream.RefuseBurst()
	c.pipeline.forwardQueue.abort()
}

// IsAuthenticated implements frontend.Handler.
func (c *connection) IsAuthenticated() bool { return c.session.IsAuthenticated() }

// GetQueuedSize implements frontend.Handler.
func (c *connection) GetQueuedSize() int {
	if c.session.InTransaction() {
		return c.session.Size()
	}
	return 0
}

// Flush implements frontend.Handler.
func (c *connection) Flush() { c.pipeline.flush() }

// WaitForCapacity implements frontend.Handler.
func (c *connection) WaitForCapacity() error {
	if c.pipeline.flush(); c.pipeline.hasSubmitted {
		c.markPrimaryBound()
	}
	c.Output.WaitForPendingSize(maxPendingSize)
	return c.Quota.WaitForCapacity(c.Context)
}

// LeaveLoop implements frontend.Handler.
func (c *connection) LeaveLoop() { c.Socket.MoveTo(c.pipeline.permit.share.local.pool) }

// ReadInput implements frontend.Handler. It lets the registry evict an idle connection while it waits.
func (c *connection) ReadInput(buffer []byte) (int, error) {
	if c.IsBetweenRequests() && !c.session.InTransaction() && !c.session.IsWatching() {
		c.idleSince.Store(int64(c.server.memory.GetUptime()))
	}
	hadLargeReplies := eventloop.ReleaseBuffer(&c.replies.Buffer)
	c.pipeline.stream.SetAwaitingInput(true)
	count, err := c.Transport.Read(buffer)
	if c.pipeline.stream.SetAwaitingInput(false); c.idleSince.Swap(0) == idleEvicted {
		return 0, net.ErrClosed
	}
	if c.receivedAt = time.Now(); hadLargeReplies {
		c.replies.Buffer = eventloop.AcquireBuffer()
	}
	c.pipeline.admission.recordRead(c.server.memory.ConvertToUptime(c.receivedAt), c.Socket.CountBursts() != c.burstCount && c.IsBetweenRequests())
	if burstCount := c.Socket.CountBursts(); burstCount != c.burstCount {
		c.burstCount = burstCount
		if c.pipeline.stream.BeginBurst(); !c.pipeline.stream.IsResumable() {
			c.session.DropRefusedWatches()
		}
	}
	return count, err
}

// RefuseOversized implements frontend.Handler.
func (c *connection) RefuseOversized(cause error) error {
	if !c.admit() {
		return cause
	}
	c.session.Abort()
	c.replies.WriteError(cause.Error())
	return nil
}

// HandleRequest implements frontend.Handler.
func (c *connection) HandleRequest(bufferedSize int) error {
	if !c.admit() {
		return errConnectionLimit
	}
	c.pipeline.beginRequest(bufferedSize)
	c.dispatchCall(c.Call)
	c.admit() // The request may have authenticated. Without room, the next one gets the error.
	if !c.session.IsWatching() {
		c.Quota.ReleaseWatches()
	}
	switch {
	case c.session.isQuitting:
		return frontend.ErrQuit
	case c.pipeline.isFull():
		return c.WaitForCapacity()
	default:
		return nil
	}
}

func (c *connection) dispatchCall(call *command.Call) {
	local := findLocalCommand(call.Arguments[0])
	if isKeyword(call.Arguments[0], "cascade.deadline") { // Package routing sends it on each connection, to every voter.
		c.markPrimaryBound()
		c.markIfOutdated()
	}
	switch {
	case !c.session.IsAuthenticated() && (local == nil || !local.isAllowedBeforeAuthentication):
		c.replies.WriteError(errorcode.NoAuth.Sprintf("Authentication required."))
	case local != nil && !local.endsTransaction && c.session.InTransaction():
		c.session.Abort()
		writeErrorf(&c.replies, "Command '%s' not allowed inside a transaction", local.name)
	case local != nil:
		c.pipeline.acquirePermit(c.pipeline.permit.share.local, true)
		local.execute(c, call.Arguments)
		c.pipeline.selectShare()
	case c.session.RefuseCachedCommand(call.Arguments[0]):
		c.session.Abort()
	case c.session.Prepare(call, &c.replies):
		c.router.routeCall(call, c.receivedAt)
	default:
		c.router.redirectQueuedCall()
		c.pipeline.acquirePermit(c.pipeline.permit.share.local, false)
	}
}
