package server

import (
	"io"
	"sync"
	"sync/atomic"

	"example.com/cascade/internal/base/bulk"
	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/executor"
)

// chunkSize is the size up to which replies are copied together for one write.
// A larger buffer is handed over without a copy.
const chunkSize = 32 << 10

// exchange is a group on its way through the executor, in its connection's queue.
type exchange struct {
	executor.Group
	output *output
	next   *exchange
	// queue granted the turn in which the group was filled, and counts queuedSize bytes as pending.
	queue      *turnQueue
	queuedSize int
	// submittedSize and usesOverlay describe the group when it was submitted.
	submittedSize int
	usesOverlay   bool
	isComplete    bool
	// trailer holds the local replies that follow the group's.
	trailer []byte
}

var exchangePool sync.Pool

func (o *output) newExchange(stream *executor.Stream, version resp.Version) *exchange {
	x, ok := exchangePool.Get().(*exchange)
	if !ok {
		x = new(exchange)
		x.OnComplete = func() { x.output.dispatcher.dispatch(x) }
	}
	x.output, x.Stream, x.Memory.Account, x.Replies.Version = o, stream, o.account, version
	return x
}

// run implements task.
func (x *exchange) run() { x.output.completeExchange(x) }

func (x *exchange) recycle() {
	x.Memory.Resize(0)
	x.Reset()
	x.output, x.Stream, x.next, x.isComplete, x.trailer = nil, nil, nil, false, recycleChunk(x.trailer)
	exchangePool.Put(x)
}

func recycleChunk(chunk []byte) []byte {
	if cap(chunk) > 2*chunkSize {
		return nil
	}
	return chunk[:0]
}

// output puts a connection's replies in order, and writes them. It has no goroutine
// of its own: whichever task finds replies ready and nobody writing becomes the writer.
type output struct {
	socket     io.Writer
	account    *memorybudget.Account
	clock      clock
	dispatcher *dispatcher
	// abort is called if a write fails. hasFailed belongs to the writer.
	abort     func()
	hasFailed bool
	// writingSince is when the current write began, on clock, or 0.
	writingSince atomic.Int64

	mutex sync.Mutex
	// The reader goroutine waits for hasShrunk.
	hasShrunk sync.Cond
	// head to tail are the exchanges whose replies are not yet in chunks.
	head, tail                *exchange
	pendingSize, overlayCount int
	// chunks are ready to be written. spareChunks and spareChunk are for reuse.
	chunks, spareChunks [][]byte
	spareChunk          []byte
	hasWriter           bool
}

func (o *output) initialize(server *Server, socket io.Writer, account *memorybudget.Account, abort func()) {
	o.socket, o.account, o.clock, o.dispatcher, o.abort = socket, account, server.clock, server.dispatcher, abort
	o.hasShrunk.L = &o.mutex
}

// addExchange reserves the position of x's replies. Call it before submitting x.
func (o *output) addExchange(x *exchange, queue *turnQueue) {
	x.queue, x.submittedSize, x.usesOverlay = queue, x.Memory.Size(), !x.IsCommittedRead()
	if x.queuedSize = x.submittedSize; x.IsLargeWrite() {
		x.queuedSize = 0 // It waits behind the others in the executor, so it must not keep them out.
	}
	queue.addPending(x.queuedSize)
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
	if !o.hasWriter {
		o.hasWriter = true
		o.dispatcher.dispatch(o)
	}
	return o.appendChunk(replies)
}

// completeExchange writes the replies that are now in order.
func (o *output) completeExchange(completed *exchange) {
	completed.queue.addPending(-completed.queuedSize)
	o.mutex.Lock()
	defer o.mutex.Unlock()
	completed.isComplete = true
	for o.head != nil && o.head.isComplete {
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
	o.hasShrunk.Signal()
	if !o.hasWriter {
		o.writeChunksLocked()
	}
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

// run implements task.
func (o *output) run() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.writeChunksLocked()
}

// writeChunksLocked is the writer until no chunk is left. It unlocks the mutex while it writes.
func (o *output) writeChunksLocked() {
	for o.hasWriter = true; len(o.chunks) > 0; {
		ready := o.chunks
		o.chunks = o.spareChunks
		o.mutex.Unlock()
		spareChunk := recycleChunk(ready[len(ready)-1])
		o.writeToSocket(ready)
		o.mutex.Lock()
		o.spareChunks, o.spareChunk = ready[:0], spareChunk
	}
	o.hasWriter = false
	o.hasShrunk.Signal()
}

// writeToSocket releases the memory of chunks even after a failure.
func (o *output) writeToSocket(chunks [][]byte) {
	o.writingSince.Store(int64(o.clock.getUptime()))
	for index, chunk := range chunks {
		if !o.hasFailed {
			if _, err := o.socket.Write(chunk); err != nil {
				o.hasFailed = true
				o.abort()
			}
		}
		o.account.Add(-len(chunk))
		chunks[index] = nil
	}
	o.writingSince.Store(0)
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
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.pendingSize > size {
		o.hasShrunk.Wait()
	}
}

// waitUntilIdle blocks until every request is answered and every reply is written or dropped.
func (o *output) waitUntilIdle() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for o.head != nil || o.hasWriter {
		o.hasShrunk.Wait()
	}
}
