package server

import (
	"context"
	"errors"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
)

const (
	// maxLocalReplySize is the size at which local replies go to the output
	// although more requests are buffered.
	maxLocalReplySize = 64 << 10
	// maxPendingSize bounds one connection's unanswered requests, so that a deep
	// pipeline does not put its whole backlog in front of other clients.
	maxPendingSize = 8 << 20
)

// pipeline collects a connection's requests in groups for the executor. The
// replies of all requests before call are in output, then in group, then in replies.
type pipeline struct {
	ctx      context.Context
	executor *executor.Executor
	requests prometheus.Counter
	session  *session
	replies  *resp.Writer
	output   *output
	quota    *quota

	// call is the request being read.
	call         *command.Call
	group        *exchange
	stream       executor.Stream
	refuser      refuser
	permit       permit
	forwardQueue forwardQueue
	// replyMemory covers replies.
	replyMemory  memorybudget.Reservation
	requestCount int
	// flushCount tells others whether the task may have waited.
	flushCount uint64
	// hasSubmitted is set by each group, and cleared once the engine holds all that its replies showed.
	hasSubmitted bool
}

func (p *pipeline) initialize(c *connection) {
	p.ctx, p.executor, p.requests = c.ctx, c.server.executor, c.server.metrics.requests
	p.forwardQueue.forwarder = c.server.forwarder
	p.session, p.replies, p.output, p.quota = &c.session, &c.replies, &c.output, &c.quota
	p.call, p.permit = new(command.Call), permit{scheduler: c.server.scheduler, socket: c.socket}
	p.replyMemory.Account, p.stream.KnowsPeer = c.quota.account, c.server.topology.knowsPeer
	p.refuser.server, p.refuser.stream = c.server, &p.stream
}

// beginRequest follows the parsing of call, behind which bufferedSize bytes of input are buffered.
func (p *pipeline) beginRequest(bufferedSize int) {
	p.requestCount++
	p.permit.observeRequest(p.call.Arguments, bufferedSize)
}

// acquirePermit returns once the connection may work on a request of class requested.
func (p *pipeline) acquirePermit(requested *trafficClass, mayBlock bool) {
	class := p.permit.classify(requested)
	if p.stream.IsRefusing() {
		class = p.permit.scheduler.local
	}
	if class != p.permit.class && (p.permit.class != nil || len(p.replies.Buffer) > 0 && mayBlock) {
		p.flush()
	}
	p.permit.acquire(class, mayBlock)
}

// mayBlock reports whether adding the prepared call to a group reads storage. A TRANSFER's keys are read at the flush.
func (p *pipeline) mayBlock() bool { return p.call.Name() != "transfer" }

func (p *pipeline) isFull() bool {
	return len(p.replies.Buffer) >= maxLocalReplySize || p.group != nil && p.group.IsFull()
}

// flush submits the open group, queues the local replies behind it, and releases the
// permit. It must precede every wait of the task.
func (p *pipeline) flush() {
	p.flushCount++
	if p.requestCount > 0 {
		p.requests.Add(float64(p.requestCount))
		p.requestCount = 0
	}
	if group := p.group; group != nil {
		p.group = nil
		if group.Len() == 0 {
			group.recycle()
		} else {
			p.hasSubmitted = true
			p.startPrefetch(&group.Group)
			group.submit(p.executor, p.permit.class)
		}
	}
	if len(p.replies.Buffer) > 0 {
		p.replies.Buffer = p.output.addReplies(p.replies.Buffer)
	}
	p.replyMemory.Resize(0)
	p.permit.release()
}

// startPrefetch leaves the event loop only if too many keys are being read from the disk.
func (p *pipeline) startPrefetch(group *executor.Group) {
	if !p.executor.TryPrefetch(group) {
		p.permit.acquire(p.permit.class, true)
		p.executor.WaitAndPrefetch(group)
	}
}

// detach flushes, and lets the task block.
func (p *pipeline) detach() {
	p.flush()
	p.permit.socket.Detach()
}

// drain waits until the executor has answered every earlier request.
func (p *pipeline) drain() {
	if p.group != nil || p.output.hasPending() {
		p.flush()
		p.output.waitForPendingSize(0)
	}
}

// waitForCapacity flushes, then applies back-pressure: it blocks until the
// connection may take on more requests.
func (p *pipeline) waitForCapacity() error {
	p.flush()
	p.output.waitForPendingSize(maxPendingSize)
	return p.quota.waitForCapacity(p.ctx)
}

// close flushes, and drops the unfinished request.
func (p *pipeline) close() {
	p.flush()
	p.call = nil
}

// readStorage runs attempt with a permit, and repeats it while it lacks memory.
func (p *pipeline) readStorage(mayBlock bool, attempt func() error) error {
	isRetry := false
	return p.quota.retry(p.ctx, func() error {
		// An attempt reads a value before it finds that there is no memory for it.
		if p.acquirePermit(p.permit.scheduler.data, mayBlock); isRetry && p.quota.pool.IsUnderPressure() {
			return memorybudget.ErrExhausted
		}
		isRetry = true
		return attempt()
	}, p.flush)
}

// readCommitted answers call from the engine, without the executor's goroutine.
func (p *pipeline) readCommitted() error {
	return p.readStorage(true, func() error { return p.executor.ReadCommitted(p.call, p.replies, &p.replyMemory) })
}

// submit adds call to the open group.
func (p *pipeline) submit(path executionPath) error {
	if path == pathSnapshotRead {
		if err := p.addToGroup(true); !errors.Is(err, executor.ErrNotServing) {
			return err
		}
	}
	return p.addToGroup(false)
}

// hasOverlayRequests reports whether an unanswered request runs on the executor's goroutine.
func (p *pipeline) hasOverlayRequests() bool {
	return p.group != nil && !p.group.IsCommittedRead() || p.output.hasOverlayRequests()
}

func (p *pipeline) addToGroup(isCommittedRead bool) error {
	if len(p.replies.Buffer) > 0 || p.group != nil && (p.group.IsCommittedRead() != isCommittedRead || !isCommittedRead && p.call.MayBeLarge()) {
		p.flush()
	}
	return p.readStorage(p.mayBlock(), func() (err error) {
		if p.group == nil {
			p.group = newExchange(p)
		}
		if isCommittedRead {
			p.call, err = p.executor.AddCommittedRead(&p.group.Group, p.call)
		} else {
			p.call, err = p.executor.Add(&p.group.Group, p.call)
		}
		return err
	})
}
