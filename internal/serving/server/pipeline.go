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
	replies  *resp.Writer
	output   *output
	quota    *quota

	// call is the request being read.
	call   *command.Call
	group  *exchange
	stream executor.Stream
	turn   turn
	// replyMemory covers replies.
	replyMemory  memorybudget.Reservation
	requestCount int
	// flushCount tells others whether the reader goroutine may have waited.
	flushCount uint64
}

func (p *pipeline) initialize(ctx context.Context, server *Server, replies *resp.Writer, output *output, quota *quota) {
	p.ctx, p.executor, p.requests = ctx, server.executor, server.metrics.requests
	p.replies, p.output, p.quota = replies, output, quota
	p.call, p.turn = new(command.Call), newTurn(server.scheduler)
	p.replyMemory.Account, p.stream.FindAddress = quota.account, server.topology.findPeerAddress
}

// beginRequest follows the parsing of call. isPipelined says that more input is buffered.
func (p *pipeline) beginRequest(isPipelined bool) {
	p.requestCount++
	p.turn.observeRequest(p.call.Arguments, isPipelined)
}

// acquireTurn blocks until the connection may work on a request of class requested.
func (p *pipeline) acquireTurn(requested class) {
	if class := p.turn.classify(requested); !p.turn.isHeld(class) {
		if p.turn.queue != nil || len(p.replies.Buffer) > 0 {
			p.flush()
		}
		p.turn.acquire(class)
	}
}

func (p *pipeline) isFull() bool {
	return len(p.replies.Buffer) >= maxLocalReplySize || p.group != nil && p.group.IsFull()
}

// flush submits the open group, queues the local replies behind it, and ends the
// connection's turn. It must precede every wait of the reader goroutine.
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
			if !p.executor.PrefetchResident(&group.Group) {
				p.executor.FinishPrefetch(&group.Group)
			}
			p.output.addExchange(group, p.turn.queue)
			p.executor.Submit(&group.Group)
		}
	}
	if len(p.replies.Buffer) > 0 {
		p.replies.Buffer = p.output.addReplies(p.replies.Buffer)
	}
	p.replyMemory.Resize(0)
	p.turn.release()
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

// readStorage runs attempt in a turn, and repeats it while it lacks memory.
func (p *pipeline) readStorage(attempt func() error) error {
	return p.quota.pool.retry(p.ctx, func() error {
		p.acquireTurn(classData)
		return attempt()
	}, p.flush)
}

// readCommitted answers call from the engine, without the executor's goroutine.
func (p *pipeline) readCommitted() error {
	return p.readStorage(func() error { return p.executor.ReadCommitted(p.call, p.replies, &p.replyMemory) })
}

// submit adds call to the open group.
func (p *pipeline) submit() error {
	if p.shouldReadCommitted() {
		if err := p.addToGroup(true); !errors.Is(err, executor.ErrNotServing) {
			return err
		}
	}
	return p.addToGroup(false)
}

// shouldReadCommitted keeps large reads off the executor's goroutine. That needs
// the connection's earlier requests answered first, so a short range read in the
// middle of a pipeline goes to the executor after all.
func (p *pipeline) shouldReadCommitted() bool {
	call := p.call
	if !call.MayBeLarge() || call.RequiresPrimary() || !p.executor.IsServing() {
		return false
	}
	if p.group != nil && !p.group.IsCommittedRead() || p.output.hasOverlayRequests() {
		if p.acquireTurn(classData); !call.IsKeyScan() && p.executor.IsSmallRead(call) {
			return false
		}
		p.drain()
	}
	return true
}

func (p *pipeline) addToGroup(isCommittedRead bool) error {
	if len(p.replies.Buffer) > 0 || p.group != nil && (p.group.IsCommittedRead() != isCommittedRead || !isCommittedRead && p.call.MayBeLarge()) {
		p.flush()
	}
	return p.readStorage(func() (err error) {
		if p.group == nil {
			p.group = p.output.newExchange(&p.stream, p.replies.Version)
		}
		if isCommittedRead {
			p.call, err = p.executor.AddCommittedRead(&p.group.Group, p.call)
		} else {
			p.call, err = p.executor.Add(&p.group.Group, p.call)
		}
		return err
	})
}
