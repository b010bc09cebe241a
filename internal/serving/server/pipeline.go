package server

import (
	"errors"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/frontend"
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
// replies of all requests before client.Call are in client.Output, then in group, then in replies.
type pipeline struct {
	client   *frontend.Connection
	executor *executor.Executor
	requests prometheus.Counter
	session  *session
	replies  *resp.Writer
	memory   *frontend.Memory

	group        *exchange
	stream       executor.Stream
	refuser      refuser
	permit       permit
	admission    admission
	forwardQueue forwardQueue
	// replyMemory covers replies.
	replyMemory  memorybudget.Reservation
	requestCount int
	// overlayCount counts the unanswered groups that run on the executor's goroutine.
	overlayCount atomic.Int32
	// lastDeferralID numbers the provisional replies.
	lastDeferralID atomic.Int64
	// flushCount tells others whether the task may have waited.
	flushCount uint64
	// hasSubmitted is set by each group, and cleared once the engine holds all that its replies showed.
	hasSubmitted bool
}

func (p *pipeline) initialize(c *connection, socket *eventloop.Socket) {
	p.client, p.executor, p.requests, p.memory = &c.Connection, c.server.executor, c.server.metrics.requests, c.server.memory
	p.session, p.replies, p.permit = &c.session, &c.replies, permit{share: c.server.scheduler.shares[""], socket: socket}
	p.forwardQueue.forwarder, p.stream.KnowsPeer = c.server.forwarder, c.server.topology.knowsPeer
	p.refuser.server, p.refuser.stream, p.admission.connection = c.server, &p.stream, c
}

// beginRequest follows the parsing of call, behind which bufferedSize bytes of input are buffered.
func (p *pipeline) beginRequest(bufferedSize int) {
	p.requestCount++
	p.permit.observeRequest(p.client.Call.Arguments, bufferedSize)
}

// acquirePermit returns once the connection may work on a request of class requested.
func (p *pipeline) acquirePermit(requested *trafficClass, mayBlock bool) {
	class := p.permit.classify(requested)
	if p.admission.refusal != nil {
		class = p.permit.share.refused
	} else if p.stream.IsRefusing() {
		class = p.permit.share.local
	}
	if class != p.permit.class && (p.permit.class != nil || len(p.replies.Buffer) > 0 && mayBlock) {
		p.flush()
	}
	p.permit.acquire(class, mayBlock)
}

// selectShare follows a command that may have changed the connection's account.
func (p *pipeline) selectShare() {
	if share := p.permit.share.scheduler.shares[p.session.user]; share != p.permit.share {
		p.flush()
		p.permit.share = share
		p.permit.socket.SetLane(&share.lane)
	}
}

// mayBlock reports whether adding the prepared call to a group reads storage. A TRANSFER's keys are read at the flush.
func (p *pipeline) mayBlock() bool { return !p.client.Call.MayPrefetchInBatch() }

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
	if len(p.replies.Buffer) > 0 && p.admission.refusal != nil {
		p.replies.Buffer = p.client.Output.QueueReplies(p.replies.Buffer) // TLS yields one record at a time, whose refusals then share a write.
	} else if len(p.replies.Buffer) > 0 {
		p.replies.Buffer = p.client.Output.SendReplies(p.replies.Buffer)
	}
	p.replyMemory.Resize(0)
	p.permit.release()
}

// startPrefetch leaves the event loop only if too many keys are being read from the disk.
func (p *pipeline) startPrefetch(group *executor.Group) {
	if !p.executor.TryPrefetch(group) {
		p.permit.acquire(p.permit.class, true)
		p.permit.share.diskTurn <- struct{}{}
		p.executor.WaitAndPrefetch(group)
		<-p.permit.share.diskTurn
	}
}

// detach flushes, and lets the task block.
func (p *pipeline) detach() {
	p.flush()
	p.permit.socket.Detach()
}

// drain waits until the executor has answered every earlier request.
func (p *pipeline) drain() {
	if p.group != nil || p.client.Output.HasPending() {
		p.flush()
		p.client.Output.WaitForPendingSize(0)
	}
}

// readStorage runs attempt with a permit, and repeats it while it lacks memory.
func (p *pipeline) readStorage(mayBlock bool, attempt func() error) error {
	isRetry := false
	return p.client.Quota.Retry(p.client.Context, func() error {
		// An attempt reads a value before it finds that there is no memory for it.
		if p.acquirePermit(p.permit.share.data, mayBlock); isRetry && p.memory.IsUnderPressure() {
			return memorybudget.ErrExhausted
		}
		isRetry = true
		return attempt()
	}, p.flush)
}

// readCommitted answers call from the engine, without the executor's goroutine.
func (p *pipeline) readCommitted() error {
	return p.readStorage(true, func() error { return p.executor.ReadCommitted(p.client.Call, p.replies, &p.replyMemory) })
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
	return p.group != nil && !p.group.IsCommittedRead() || p.overlayCount.Load() > 0
}

func (p *pipeline) addToGroup(isCommittedRead bool) error {
	if len(p.replies.Buffer) > 0 || p.group != nil && (p.group.IsCommittedRead() != isCommittedRead || !isCommittedRead && p.client.Call.MayBeLarge()) {
		p.flush()
	}
	return p.readStorage(p.mayBlock(), func() (err error) {
		if p.group == nil {
			p.group = newExchange(p)
		}
		if isCommittedRead {
			p.client.Call, err = p.executor.AddCommittedRead(&p.group.Group, p.client.Call)
		} else {
			p.client.Call, err = p.executor.Add(&p.group.Group, p.client.Call)
		}
		return err
	})
}
