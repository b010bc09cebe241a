package server

import (
	"sync"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

// exchange is a group on its way through the executor, in its connection's queue.
type exchange struct {
	executor.Group
	entry    frontend.Entry
	pipeline *pipeline
	// mayForward is set if a former primary may forward the group, with identity.
	mayForward bool
	identity   routing.Identity
	// class filled the group, and counts classSize bytes of it as pending and delayedSize as delayed.
	class                  *trafficClass
	classSize, delayedSize int
	// submittedAt is the uptime at submit, or 0 if the latency says nothing about the queue or is recorded.
	submittedAt time.Duration
	// usesOverlay describes the group when it was submitted.
	usesOverlay bool
	// acceptsDeferred describes the client. finalReplies is nil unless the group has provisional replies.
	acceptsDeferred bool
	finalReplies    *finalReplies
}

var exchangePool sync.Pool

func newExchange(p *pipeline) *exchange {
	x, ok := exchangePool.Get().(*exchange)
	if !ok {
		x = new(exchange)
		x.OnComplete, x.OnDelay = x.handleOutcomes, x.markDelayed
	}
	x.pipeline, x.Stream, x.Memory.Account, x.Replies.Version = p, &p.stream, p.client.Quota.Account, p.replies.Version
	x.acceptsDeferred = p.session.AcceptsDeferred
	if x.mayForward = p.session.mayForward(); x.mayForward {
		x.identity = p.session.getIdentity()
	}
	return x
}

// submit queues x in its connection's output and in target.
func (x *exchange) submit(target *executor.Executor, class *trafficClass) {
	if x.class, x.usesOverlay = class, !x.IsCommittedRead(); x.usesOverlay {
		x.pipeline.overlayCount.Add(1)
	}
	if x.classSize = x.Memory.Size(); x.IsLargeWrite() {
		x.classSize = 0 // It waits behind the others in the executor, so it must not keep them out.
	}
	if q := &x.pipeline.forwardQueue; x.mayForward && !q.hasStandby && x.HasPayment() && target.IsServing() {
		q.hasStandby = true
		q.forwarder.getStream(streamKey{identity: x.identity, hasPayment: true}) // Forwarding will then wait for no handshake.
	}
	x.submittedAt = x.pipeline.memory.GetUptime()
	class.addPending(x.classSize)
	x.pipeline.client.Output.AddEntry(&x.entry, x, x.Memory.Size())
	target.Submit(&x.Group)
}

// markDelayed keeps a group that waits for large requests from pausing the requests of its class that need not wait.
func (x *exchange) markDelayed() {
	if x.submittedAt = 0; x.classSize > 0 && x.class.delayedSize.Load() < maxDelayedSize {
		x.classSize, x.delayedSize = 0, x.classSize
		x.class.delayedSize.Add(int64(x.delayedSize))
		x.class.addPending(-x.delayedSize)
	}
}

// handleOutcomes implements executor.Group.OnComplete.
func (x *exchange) handleOutcomes() {
	if x.submittedAt != 0 && len(x.Failures) == 0 {
		now := x.pipeline.memory.GetUptime()
		x.pipeline.refuser.server.scheduler.window.RecordAnswer(now, now-x.submittedAt)
		x.submittedAt = 0
	}
	if channels := x.pipeline.refuser.server.options.Channels; len(x.Tickets) > 0 && channels != nil {
		channels.Schedule(func() { // This is too much work for the executor's goroutine.
			if x.acceptsDeferred {
				x.deferTickets(channels)
			} else {
				x.awaitTickets(channels)
			}
		})
		return
	}
	if len(x.Failures) == 0 {
		x.complete()
		return
	}
	if x.Failures[0].Reason == executor.ReasonOtherPrimary {
		if x.mayForward && x.pipeline.forwardQueue.tryForward(x) {
			return
		}
		x.Stream.RefuseBurst()
		x.Stream.EndSuspension()
	}
	x.pipeline.refuser.insertReplies(&x.Group)
	x.complete()
}

// complete follows the last reply of x.
func (x *exchange) complete() {
	x.releaseClass()
	if x.usesOverlay {
		x.pipeline.overlayCount.Add(-1)
	}
	x.pipeline.client.Output.CompleteEntry(&x.entry)
}

// releaseClass stops counting x towards its class's limit.
func (x *exchange) releaseClass() {
	if x.class.addPending(-x.classSize); x.delayedSize > 0 {
		x.class.delayedSize.Add(int64(-x.delayedSize))
	}
	x.classSize, x.delayedSize = 0, 0
}

// DeliverReplies implements frontend.ReplySource.
func (x *exchange) DeliverReplies(queue *eventloop.SendQueue) {
	if x.Replies.Buffer = queue.Append(x.Replies.Buffer); x.finalReplies != nil {
		x.finalReplies.markDelivered(queue)
	}
	x.recycle()
}

func (x *exchange) recycle() {
	x.Memory.Resize(0)
	x.Reset()
	x.pipeline, x.Stream, x.identity, x.finalReplies = nil, nil, routing.Identity{}, nil
	exchangePool.Put(x)
}
