package server

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
)

// output puts a connection's replies in order, and writes them without blocking.
type output struct {
	loop *eventloop.Loop
	// abort is called if a write fails.
	abort       func()
	isScheduled atomic.Bool

	mutex sync.Mutex
	// The connection's task waits for hasShrunk.
	hasShrunk sync.Cond
	// head to tail are the exchanges whose replies are not yet in ready.
	head, tail                *exchange
	pendingSize, overlayCount int
	ready                     eventloop.SendQueue
}

// addExchange reserves the position of x's replies. Call it before submitting x.
func (o *output) addExchange(x *exchange) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.tail == nil {
		o.head = x
	} else {
		o.tail.next = x
	}
	o.tail = x
	o.pendingSize += x.submittedSize
	if x.usesOverlay {
		o.overlayCount++
	}
}

// addReplies queues replies behind all earlier ones, and returns an empty buffer for reuse.
func (o *output) addReplies(replies []byte) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.tail != nil {
		o.ready.Account.Add(len(replies))
		o.tail.trailer = append(o.tail.trailer, replies...)
		return eventloop.RecycleBuffer(replies)
	}
	defer o.sendLocked()
	return o.ready.Append(replies)
}

// schedule makes the event loop call Run, once for all exchanges that complete meanwhile.
func (o *output) schedule() {
	if !o.isScheduled.Swap(true) {
		o.loop.Submit(o)
	}
}

// Run implements eventloop.Job. It writes the replies that are in order.
func (o *output) Run() {
	o.isScheduled.Store(false)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.head != nil && o.head.isComplete.Load() {
		x := o.head
		if o.head = x.next; o.head == nil {
			o.tail = nil
		}
		o.pendingSize -= x.submittedSize
		if x.usesOverlay {
			o.overlayCount--
		}
		o.ready.Account.Add(-len(x.trailer))
		x.Replies.Buffer = o.ready.Append(x.Replies.Buffer)
		x.trailer = o.ready.Append(x.trailer)
		x.recycle()
	}
	o.sendLocked()
	o.hasShrunk.Signal()
}

func (o *output) sendLocked() {
	if hasMore, err := o.ready.Send(); err != nil {
		o.abort()
	} else if hasMore {
		o.schedule()
	}
}

func (o *output) getStallDuration() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.ready.GetStallDuration()
}

func (o *output) hasPending() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.head != nil
}

// hasOverlayRequests reports whether an unanswered request runs on the executor's goroutine.
func (o *output) hasOverlayRequests() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.overlayCount > 0
}

// waitForPendingSize blocks until the unanswered requests hold at most size
// bytes. The executor's timeouts bound the wait.
func (o *output) waitForPendingSize(size int) {
	o.waitUntil(func() bool { return o.pendingSize <= size })
}

// waitUntilIdle blocks until every request is answered and every reply is written or dropped.
func (o *output) waitUntilIdle() {
	o.waitUntil(o.isIdleLocked)
}

func (o *output) isIdle() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isIdleLocked()
}

func (o *output) isIdleLocked() bool { return o.head == nil && o.ready.IsEmpty() }

// waitUntil detaches the connection's task only if it has to wait.
func (o *output) waitUntil(isSatisfied func() bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isSatisfied() {
		return
	}
	o.mutex.Unlock()
	o.ready.Socket.Detach()
	for o.mutex.Lock(); !isSatisfied(); {
		o.hasShrunk.Wait()
	}
}
