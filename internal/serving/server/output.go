package server

import (
	"io"
	"sync"
	"sync/atomic"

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
	// queue granted the turn in which the group was filled.
	queue *turnQueue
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
		x.OnComplete = func() { x.output.completeExchange(x) }
	}
	x.output, x.Stream, x.Memory.Account, x.Replies.Version = o, stream, o.account, version
	return x
}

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

// output puts a connection's replies in order. The reader goroutine and the
// executor add to it, and the writer goroutine takes from it.
type output struct {
	socket  io.Writer
	account *memorybudget.Account
	clock   clock
	// writingSince is when the current write began, on clock, or 0.
	writingSince atomic.Int64

	mutex sync.Mutex
	// The writer waits for hasChunks, and the reader for hasShrunk.
	hasChunks, hasShrunk sync.Cond
	// head to tail are the exchanges whose replies are not yet in chunks.
	head, tail                *exchange
	pendingSize, overlayCount int
	// chunks are ready to be written, and spareChunk is a buffer for the next one.
	chunks     [][]byte
	spareChunk []byte
	// isClosed means that no more requests come.
	isClosed bool
}

func (o *output) initialize(socket io.Writer, account *memorybudget.Account, clock clock) {
	o.socket, o.account, o.clock = socket, account, clock
	o.hasChunks.L, o.hasShrunk.L = &o.mutex, &o.mutex
}

// addExchange reserves the position of x's replies. Call it before submitting x.
func (o *output) addExchange(x *exchange, queue *turnQueue) {
	x.queue, x.submittedSize, x.usesOverlay = queue, x.Memory.Size(), !x.IsCommittedRead()
	queue.addPending(x.submittedSize)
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
	o.hasChunks.Signal()
	return o.appendChunk(replies)
}

// completeExchange moves the replies that are now in order to chunks.
func (o *output) completeExchange(completed *exchange) {
	completed.queue.addPending(-completed.submittedSize)
	o.mutex.Lock()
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
	o.mutex.Unlock()
	o.hasChunks.Signal()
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
		o.chunks, o.spareChunk = append(o.chunks, append(o.spareChunk, replies...)), nil
	}
	return recycleChunk(replies)
}

// takeChunks recycles written, waits for more chunks and returns them. It returns
// none once the connection is closed and every exchange is complete.
func (o *output) takeChunks(written [][]byte) [][]byte {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if len(written) > 0 {
		o.spareChunk = recycleChunk(written[len(written)-1])
		clear(written)
	}
	for len(o.chunks) == 0 && (!o.isClosed || o.head != nil) {
		o.hasChunks.Wait()
	}
	ready := o.chunks
	o.chunks = written[:0]
	return ready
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

func (o *output) close() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.isClosed = true
	o.hasChunks.Signal()
}

// writeReplies is the writer goroutine. After a failed write it calls onFailure,
// and goes on releasing memory.
func (o *output) writeReplies(onFailure func()) {
	var err error
	for chunks := o.takeChunks(nil); len(chunks) > 0; chunks = o.takeChunks(chunks) {
		o.writingSince.Store(int64(o.clock.getUptime()))
		for index, chunk := range chunks {
			if err == nil {
				if _, err = o.socket.Write(chunk); err != nil {
					onFailure()
				}
			}
			o.account.Add(-len(chunk))
			if index < len(chunks)-1 {
				chunks[index] = nil
			}
		}
		o.writingSince.Store(0)
	}
}
