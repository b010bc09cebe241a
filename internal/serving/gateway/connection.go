package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

const (
	// closedInputTimeout replaces Options.RequestTimeout once a client has closed its side. It has
	// probably given up, and its requests must not execute after an outage. But it may still be reading.
	closedInputTimeout = 100 * time.Millisecond
	// drainDuration is how long a gateway that shuts down still executes the rest of a pipeline. It refuses what follows.
	drainDuration = time.Second
)

var (
	errShutdown = errors.New("the gateway is shutting down")
	// errRequestAtShutdown leaves a request unanswered, so that its client sends it again on a new connection.
	errRequestAtShutdown = fmt.Errorf("a request has arrived: %w", errShutdown)
)

// connection is one client, and the frontend.Handler of the gateway.
type connection struct {
	frontend.Connection
	gateway  *gateway
	session  session
	pipeline pipeline

	// backlogReadAt is zero, or the time of the last read since back-pressure. Such a backlog arrives in parts, so only a pause ends its burst.
	backlogReadAt time.Time
	// shutdownAt is nil until the gateway shuts down.
	shutdownAt atomic.Pointer[time.Time]
	// isListed is set while the connection is in the gateway's busyList.
	isListed atomic.Bool
}

func newConnection(ctx context.Context, g *gateway, socket *eventloop.Socket) *connection {
	c := &connection{gateway: g}
	c.Open(ctx, socket, c, frontend.Options{Loop: g.loop, Memory: g.memory, TLS: g.TLS})
	c.pipeline = pipeline{upstreams: g.upstreams, memory: g.memory, quota: &c.Quota, output: &c.Output, requestTimeout: g.RequestTimeout, progressed: wakeup.New(), shards: map[int]*shardState{}}
	c.session = session{gateway: g, socket: socket, transport: c.Transport, pipeline: &c.pipeline, backlog: &c.Backlog}
	c.session.initialize()
	return c
}

func (c *connection) run() {
	defer c.Close()
	err := c.ServeRequests()
	isProtocolError := errors.As(err, new(*resp.ProtocolError))
	switch {
	case errors.Is(err, errShutdown), errors.Is(err, frontend.ErrQuit):
	case isProtocolError:
		c.Output.QueueReplies(routing.EncodeError(err.Error()))
	case errors.Is(err, io.EOF):
		c.checkTimeouts(time.Now())
	case c.Context.Err() == nil:
		c.logWarning("cannot read from a client", "error", err)
		c.Abort()
	}
	c.Quota.ReleaseWatches()
	c.Socket.Detach()
	c.pipeline.close(c.Context)
	if c.Output.WaitUntilIdle(); isProtocolError || errors.Is(err, errRequestAtShutdown) {
		c.DiscardInput()
	}
}

// beginShutdown leaves time to read the rest of a pipeline, and to answer it.
func (c *connection) beginShutdown() {
	c.shutdownAt.Store(new(time.Now()))
	c.Socket.Interrupt()
	c.requestTimeoutCheck()
	time.AfterFunc(drainDuration+c.gateway.RequestTimeout+frontend.CloseTimeout, c.Abort)
}

// HandleAbort implements frontend.Handler. The task cancels the operations once the connection's context has ended.
func (*connection) HandleAbort() {}

// IsAuthenticated implements frontend.Handler.
func (c *connection) IsAuthenticated() bool { return c.session.IsAuthenticated() }

// GetQueuedSize implements frontend.Handler.
func (c *connection) GetQueuedSize() int {
	if transaction := c.session.transaction; transaction != nil {
		return c.session.Size() + transaction.Size()
	}
	return 0
}

// HandleRequest implements frontend.Handler.
func (c *connection) HandleRequest(int) error {
	c.session.handleRequest(c.Call)
	if c.requestTimeoutCheck(); c.session.isQuitting {
		return frontend.ErrQuit
	}
	return nil
}

// RefuseOversized implements frontend.Handler.
func (c *connection) RefuseOversized(cause error) error {
	c.session.Abort()
	c.session.transaction = nil
	c.Output.QueueReplies(routing.EncodeError(cause.Error()))
	return nil
}

// Flush implements frontend.Handler.
func (c *connection) Flush() { c.pipeline.dispatch() }

// LeaveLoop implements frontend.Handler.
func (c *connection) LeaveLoop() { c.Socket.Detach() }

// WaitForCapacity implements frontend.Handler.
func (c *connection) WaitForCapacity() error {
	if c.hasClosedInput() {
		c.pipeline.expireForClosedInput(time.Now())
	}
	if c.pipeline.dispatch() && c.Quota.HasCapacity() {
		return nil
	}
	c.Socket.Detach()
	c.pipeline.hasPausedInput.Store(true)
	for !c.pipeline.dispatch() && c.Context.Err() == nil {
		select {
		case <-c.pipeline.progressed:
		case <-c.Context.Done():
		}
	}
	err := c.Quota.WaitForCapacity(c.Context)
	c.backlogReadAt = time.Now()
	return err
}

// ReadInput implements frontend.Handler. At a shutdown it ends the input where the connection isIdle.
func (c *connection) ReadInput(buffer []byte) (int, error) {
	s, burstCount := &c.session, c.Socket.CountBursts()
	eventloop.ReleaseBuffer(&s.replies.Buffer)
	count, err := c.Transport.Read(buffer)
	for ; count == 0 && errors.Is(err, os.ErrDeadlineExceeded); count, err = c.Transport.Read(buffer) {
		if time.Since(s.receivedAt) >= burstDuration && c.isIdle() {
			return 0, errShutdown
		}
	}
	if count == 0 {
		return 0, err
	}
	startsBurst := c.recordArrival(c.Socket.CountBursts() != burstCount)
	if startsBurst && s.watch != nil && c.isIdle() && c.pipeline.isWatchRefused(s.watch) {
		s.Session, s.watch = command.Session{}, nil
	}
	switch shutdownAt := c.shutdownAt.Load(); {
	case shutdownAt == nil:
	case startsBurst && c.isIdle():
		return 0, errRequestAtShutdown
	case time.Since(*shutdownAt) >= drainDuration:
		s.isShuttingDown = true
	}
	return count, err
}

// recordArrival sets the session's view of the input that was just read, which followsPause if the socket was empty before.
func (c *connection) recordArrival(followsPause bool) (startsBurst bool) {
	s := &c.session
	if s.receivedAt = time.Now(); followsPause && c.IsBetweenRequests() && !c.Output.IsBlocked() {
		s.pauseIndex++
	}
	s.hasNewInput = true
	c.Backlog.RecordRead(c.gateway.memory.ConvertToUptime(s.receivedAt))
	if startsBurst = followsPause && c.IsBetweenRequests() && s.receivedAt.Sub(c.backlogReadAt) >= burstDuration; startsBurst {
		s.burstIndex, c.backlogReadAt = s.burstIndex+1, time.Time{}
	} else if !c.backlogReadAt.IsZero() {
		c.backlogReadAt = s.receivedAt
	}
	if c.hasClosedInput() {
		// The client may have left long ago, if the gateway was paused or did not accept it.
		s.receivedAt = s.receivedAt.Add(-c.Socket.GetInputAge())
	}
	return startsBurst
}

// isIdle reports whether the client is outside any request or transaction, and all its replies have been sent.
func (c *connection) isIdle() bool {
	return c.IsBetweenRequests() && !c.session.InTransaction() && c.Output.IsIdle()
}

func (c *connection) hasClosedInput() bool { return c.Socket.InputContext().Err() != nil }

// requestTimeoutCheck makes the gateway call checkTimeouts until the connection has no operations. Any goroutine may call it.
func (c *connection) requestTimeoutCheck() {
	if !c.isListed.Swap(true) {
		c.gateway.busy.add(c)
	}
}

// checkTimeouts may be called on any goroutine.
func (c *connection) checkTimeouts(now time.Time) {
	if c.shutdownAt.Load() != nil {
		c.Socket.Interrupt()
	}
	if c.hasClosedInput() {
		c.pipeline.expireForClosedInput(now)
	} else if reply := c.pipeline.expire(now, c.gateway.RequestTimeout); reply != nil {
		c.logWarning("a request timed out", "reply", string(bytes.TrimSpace(reply)))
	}
}

func (c *connection) logWarning(message string, attributes ...any) {
	c.gateway.logWarning(&c.Connection, message, attributes...)
}
