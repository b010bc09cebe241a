package server

import (
	"io"
	"sync"
	"sync/atomic"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/memorybudget"
)

// chunkSize is the size up to which replies are copied together for one write.
// A larger buffer is handed over without a copy.
const chunkSize = 32 << 10

func recycleChunk(chunk []byte) []byte {
	if cap(chunk) > 2*chunkSize {
		return nil
	}
	return chunk[:0]
}

// output puts a connection's replies in order, and writes them without blocking.
type output struct {
	loop   *eventloop.Loop
	socket *eventloop.Socket
	// writer is socket, or TLS on top of it.
	writer  io.Writer
	account *memorybudget.Account
	clock   clock
	// abort is called if a write fails.
	abort       func()
	isScheduled atomic.Bool
	// stalledSince is when the client began to delay the first stalledCount chunks, on clock, or 0.
	stalledSince atomic.Int64

	mutex sync.Mutex
	// The connection's task waits for hasShrunk.
	hasShrunk sync.Cond
	// head to tail are the exchanges whose replies are not yet in chunks.
	head, tail                *exchange
	pendingSize, overlayCount int
	// chunks are ready to be written, except for writtenSize bytes of the first, which are.
	chunks                    [][]byte
	writtenSize, stalledCount int
	spareChunk                []byte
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
		o.account.Add(len(replies))
		o.tail.trailer = append(o.tail.trailer, replies...)
		return recycleChunk(replies)
	}
	defer o.writeChunks()
	return o.appendChunk(replies)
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
		o.account.Add(-len(x.trailer))
		x.Replies.Buffer = o.appendChunk(x.Replies.Buffer)
		x.trailer = o.appendChunk(x.trailer)
		x.recycle()
	}
	o.writeChunks()
	o.hasShrunk.Signal()
}

// appendChunk makes replies ready to be written, and returns an empty buffer for reuse.
func (o *output) appendChunk(replies []byte) []byte {
	if len(replies) == 0 {
		return recycleChunk(replies)
	}
	o.account.Add(len(replies))
	last := len(o.chunks) - 1
	switch {
	case len(replies) >= chunkSize:
		o.chunks = append(o.chunks, replies)
		return nil
	case last >= 0 && len(o.chunks[last]) < chunkSize:
		o.chunks[last] = append(o.chunks[last], replies...)
	default:
		o.chunks, o.spareChunk = append(o.chunks, bulk.Append(o.spareChunk, replies)), nil
	}
	return recycleChunk(replies)
}

// writeChunks arranges another Run if it leaves any. It releases their memory even after a failure.
func (o *output) writeChunks() {
	for allowedSize := eventloop.MaxWriteSize; len(o.chunks) > 0; {
		rest := o.chunks[0][o.writtenSize:]
		switch isFlushed, err := o.socket.Flush(); {
		case err != nil:
			o.abort()
			o.removeChunk()
		case !isFlushed:
			o.markStalled()
			return
		case len(rest) == 0:
			o.removeChunk()
		case allowedSize <= 0:
			o.schedule()
			return
		default:
			size := min(len(rest), eventloop.MaxWriteSize)
			o.writtenSize, allowedSize = o.writtenSize+size, allowedSize-size
			if _, err := o.writer.Write(rest[:size]); err != nil {
				_ = o.socket.Close() // It cannot fail, and makes Flush fail.
			}
		}
	}
}

func (o *output) markStalled() {
	if o.stalledCount <= 0 {
		o.stalledCount = len(o.chunks)
		o.stalledSince.Store(int64(o.clock.getUptime()))
	}
}

func (o *output) removeChunk() {
	o.account.Add(-len(o.chunks[0]))
	o.spareChunk, o.chunks[0], o.writtenSize = recycleChunk(o.chunks[0]), nil, 0
	if len(o.chunks) == 1 {
		o.chunks = o.chunks[:0]
	} else {
		o.chunks = o.chunks[1:]
	}
	if o.stalledCount--; o.stalledCount == 0 {
		o.stalledSince.Store(0)
	}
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
	o.waitUntil(func() bool { return o.head == nil && len(o.chunks) == 0 })
}

// waitUntil detaches the connection's task only if it has to wait.
func (o *output) waitUntil(isSatisfied func() bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isSatisfied() {
		return
	}
	o.mutex.Unlock()
	o.socket.Detach()
	for o.mutex.Lock(); !isSatisfied(); {
		o.hasShrunk.Wait()
	}
}
