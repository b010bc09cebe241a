package frontend

import (
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
)

// Entry is the position in an Output of replies that are not known yet.
type Entry struct {
	source     ReplySource
	next       *Entry
	size       int
	isComplete atomic.Bool
	// trailer holds the known replies that follow the entry's.
	trailer []byte
}

// ReplySource is the owner of an Entry.
type ReplySource interface {
	// DeliverReplies appends the entry's replies to queue. The entry may then be used again.
	DeliverReplies(queue *eventloop.SendQueue)
}

// Output puts a connection's replies in the order of its requests, and writes them without blocking. It is safe for concurrent use.
type Output struct {
	loop        *eventloop.Loop
	connection  *Connection
	isScheduled atomic.Bool

	mutex sync.Mutex
	// The connection's task waits for hasShrunk.
	hasShrunk sync.Cond
	// head to tail are the entries whose replies are not yet in ready.
	head, tail  *Entry
	pendingSize int
	ready       eventloop.SendQueue
}

func (o *Output) initialize(loop *eventloop.Loop, c *Connection) {
	o.loop, o.connection, o.hasShrunk.L = loop, c, &o.mutex
	o.ready = eventloop.SendQueue{Socket: c.Socket, Writer: c.Transport, Account: c.Quota.Account}
	c.Socket.OnWritable = o
}

// AddEntry reserves the next position for requests that hold size bytes, which must be positive.
func (o *Output) AddEntry(entry *Entry, source ReplySource, size int) {
	entry.source, entry.next, entry.size = source, nil, size
	entry.isComplete.Store(false)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.tail == nil {
		o.head = entry
	} else {
		o.tail.next = entry
	}
	o.tail = entry
	o.pendingSize += size
}

// CompleteEntry says that the replies of entry are known. Its source can be called at any time afterwards.
func (o *Output) CompleteEntry(entry *Entry) {
	entry.isComplete.Store(true)
	o.schedule()
}

// SendReplies takes over replies, writes them at once unless earlier ones are due, and returns an empty buffer for reuse.
func (o *Output) SendReplies(replies []byte) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if replies = o.addRepliesLocked(replies); o.tail == nil {
		o.sendLocked()
	}
	return replies
}

// QueueReplies is SendReplies that leaves the write to the event loop, where replies that are queued together share one.
func (o *Output) QueueReplies(replies []byte) []byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if replies = o.addRepliesLocked(replies); o.tail == nil {
		o.schedule()
	}
	return replies
}

// PushReplies takes over replies that belong to no position, and sends them ahead of those that are not known yet.
func (o *Output) PushReplies(replies []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.ready.Append(replies)
	o.schedule()
}

func (o *Output) addRepliesLocked(replies []byte) []byte {
	if o.tail == nil {
		return o.ready.Append(replies)
	}
	o.ready.Account.Add(len(replies))
	o.tail.trailer = append(o.tail.trailer, replies...)
	return eventloop.RecycleBuffer(replies)
}

// schedule makes the event loop call Run, once for all entries that complete meanwhile.
func (o *Output) schedule() {
	if !o.isScheduled.Swap(true) {
		o.loop.Submit(o)
	}
}

// GetLane makes the replies wait in the lane of their socket.
func (o *Output) GetLane() *eventloop.Lane { return o.ready.Socket.GetLane() }

// Run implements eventloop.Job. It writes the replies that are in order.
func (o *Output) Run() {
	o.isScheduled.Store(false)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.head != nil && o.head.isComplete.Load() {
		entry, trailer := o.head, o.head.trailer
		if o.head = entry.next; o.head == nil {
			o.tail = nil
		}
		o.pendingSize -= entry.size
		entry.next, entry.trailer = nil, nil
		if entry.source.DeliverReplies(&o.ready); len(trailer) > 0 {
			o.ready.Account.Add(-len(trailer))
			o.ready.Append(trailer)
		}
	}
	o.sendLocked()
	o.hasShrunk.Signal()
}

func (o *Output) sendLocked() {
	if hasMore, err := o.ready.Send(); err != nil {
		o.connection.Abort()
	} else if hasMore {
		o.schedule()
	}
}

func (o *Output) getStallDuration() time.Duration {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.ready.GetStallDuration()
}

// IsBlocked reports whether the kernel takes no more replies, because the client does not read them.
func (o *Output) IsBlocked() bool { return o.getStallDuration() > 0 }

// HasPending reports whether the replies of some entry have not been delivered.
func (o *Output) HasPending() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.head != nil
}

// HasUnsent reports whether the next reply is known, and the kernel has yet to take it.
func (o *Output) HasUnsent() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return !o.ready.IsEmpty() || o.head != nil && o.head.isComplete.Load()
}

// IsIdle reports whether every request is answered, and every reply is written or dropped.
func (o *Output) IsIdle() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.isIdleLocked()
}

func (o *Output) isIdleLocked() bool { return o.head == nil && o.ready.IsEmpty() }

// WaitForPendingSize blocks the connection's task until the unanswered requests hold at most size bytes. Their timeouts bound the wait.
func (o *Output) WaitForPendingSize(size int) {
	o.waitUntil(func() bool { return o.pendingSize <= size })
}

// WaitUntilIdle blocks the connection's task until IsIdle.
func (o *Output) WaitUntilIdle() { o.waitUntil(o.isIdleLocked) }

// waitUntil detaches the connection's task only if it has to wait.
func (o *Output) waitUntil(isSatisfied func() bool) {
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
