package server

import (
	"sync"
	"sync/atomic"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/routing"
)

// exchange is a group on its way through the executor, in its connection's queue.
type exchange struct {
	executor.Group
	output  *output
	refuser *refuser
	next    *exchange
	// forwardQueue is nil unless the group may be forwarded, with identity.
	forwardQueue *forwardQueue
	identity     routing.Identity
	// class filled the group, and counts classSize bytes of it as pending and delayedSize as delayed.
	class                  *trafficClass
	classSize, delayedSize int
	// submittedSize and usesOverlay describe the group when it was submitted.
	submittedSize int
	usesOverlay   bool
	isComplete    atomic.Bool
	// trailer holds the local replies that follow the group's.
	trailer []byte
}

var exchangePool sync.Pool

func newExchange(p *pipeline) *exchange {
	x, ok := exchangePool.Get().(*exchange)
	if !ok {
		x = new(exchange)
		x.OnComplete, x.OnDelay = x.handleOutcomes, x.markDelayed
	}
	x.output, x.Stream, x.Memory.Account, x.Replies.Version = p.output, &p.stream, p.quota.account, p.replies.Version
	if x.refuser = &p.refuser; p.session.mayForward() {
		x.forwardQueue, x.identity = &p.forwardQueue, p.session.getIdentity()
	}
	return x
}

// submit queues x in its connection's output and in target.
func (x *exchange) submit(target *executor.Executor, class *trafficClass) {
	x.class, x.submittedSize, x.usesOverlay = class, x.Memory.Size(), !x.IsCommittedRead()
	if x.classSize = x.submittedSize; x.IsLargeWrite() {
		x.classSize = 0 // It waits behind the others in the executor, so it must not keep them out.
	}
	if q := x.forwardQueue; q != nil && !q.hasStandby && x.HasPayment() && target.IsServing() {
		q.hasStandby = true
		q.forwarder.getStream(streamKey{identity: x.identity, hasPayment: true}) // Forwarding will then wait for no handshake.
	}
	class.addPending(x.classSize)
	x.output.addExchange(x)
	target.Submit(&x.Group)
}

// markDelayed keeps a group that waits for large requests from pausing the requests of its class that need not wait.
func (x *exchange) markDelayed() {
	if x.classSize > 0 && x.class.delayedSize.Load() < maxDelayedSize {
		x.classSize, x.delayedSize = 0, x.classSize
		x.class.delayedSize.Add(int64(x.delayedSize))
		x.class.addPending(-x.delayedSize)
	}
}

// handleOutcomes implements executor.Group.OnComplete.
func (x *exchange) handleOutcomes() {
	if len(x.Failures) == 0 {
		x.complete()
		return
	}
	if x.Failures[0].Reason == executor.ReasonOtherPrimary {
		if x.forwardQueue != nil && x.forwardQueue.tryForward(x) {
			return
		}
		x.Stream.RefuseBurst()
		x.Stream.EndSuspension()
	}
	x.refuser.insertReplies(&x.Group)
	x.complete()
}

// complete follows the last reply of x.
func (x *exchange) complete() {
	if x.class.addPending(-x.classSize); x.delayedSize > 0 {
		x.class.delayedSize.Add(int64(-x.delayedSize))
		x.delayedSize = 0
	}
	output := x.output // Once it is complete, x can be recycled at any time.
	x.isComplete.Store(true)
	output.schedule()
}

func (x *exchange) recycle() {
	x.Memory.Resize(0)
	x.Reset()
	x.isComplete.Store(false)
	x.output, x.Stream, x.next, x.trailer = nil, nil, nil, eventloop.RecycleBuffer(x.trailer)
	x.refuser, x.forwardQueue, x.identity = nil, nil, routing.Identity{}
	exchangePool.Put(x)
}
