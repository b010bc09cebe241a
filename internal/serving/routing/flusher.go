package routing

import (
	"sync"
	"sync/atomic"
	"time"
)

// minTickingCount is the number of requests in flight, on all streams together, from which a Flusher ticks.
const minTickingCount = 2 * minPacedCount

// Helper is the event loop whose jobs the completions of requests submit.
type Helper interface {
	BeginHelp()
	EndHelp()
}

// Flusher is the eventloop.Pacer of a loop that submits requests to streams. While many requests are in flight and the loop
// keeps up, it ticks: the loop polls once in each BatchingInterval and sends the requests itself, and the goroutine
// that reads replies delivers them. No goroutine then wakes another (journal/gateway-ticks.md).
type Flusher struct {
	// Loop must be set before the first request.
	Loop      Helper
	isTicking atomic.Bool

	mutex sync.Mutex
	// listed holds the streams that have had a request since the last EndPoll.
	listed []*Stream
	// spare and batch belong to the caller of EndPoll.
	spare []*Stream
	batch []byte
}

// deferWrite reports whether EndPoll will send the requests that stream has queued.
func (f *Flusher) deferWrite(stream *Stream) bool {
	if !stream.isListed.Load() {
		f.mutex.Lock()
		if !stream.isListed.Swap(true) {
			f.listed = append(f.listed, stream)
		}
		f.mutex.Unlock()
	}
	return f.isTicking.Load()
}

// EndPoll implements eventloop.Pacer.
func (f *Flusher) EndPoll(isBehind bool) time.Duration {
	wasTicking := f.isTicking.Load()
	shouldTick := f.visitListed(wasTicking) >= minTickingCount && !isBehind
	if shouldTick != wasTicking {
		if f.isTicking.Store(shouldTick); wasTicking {
			f.visitListed(true) // Requests may have been deferred since the first pass.
		}
	}
	if shouldTick {
		return BatchingInterval
	}
	return 0
}

// visitListed empties the list, and counts the requests in flight on its streams.
func (f *Flusher) visitListed(shouldSend bool) (requestCount int) {
	f.mutex.Lock()
	streams := f.listed
	f.listed = f.spare
	f.mutex.Unlock()
	for _, stream := range streams {
		stream.isListed.Store(false)
		var isSent bool
		if shouldSend {
			if f.batch, isSent = stream.trySend(f.batch[:0]); !isSent {
				stream.queue.changed.Notify()
			}
		}
		requestCount += stream.queue.countInFlight()
	}
	clear(streams)
	f.spare = streams[:0]
	return requestCount
}

// trySend sends a batch without blocking, and returns its buffer. Unless isSent, the stream's goroutine must continue.
func (s *Stream) trySend(buffer []byte) (batch []byte, isSent bool) {
	if !s.writeMutex.TryLock() {
		return buffer, false
	}
	defer s.writeMutex.Unlock()
	primary := s.writable
	if primary == nil || primary.buffered == nil || primary.ctx.Err() != nil || primary.buffered.UnsentSize() > 0 {
		return buffer, false
	}
	batch, err := s.queue.appendUnsent(buffer)
	if len(batch) > 0 {
		if err = primary.startWrite(batch); err != nil {
			primary.close(err)
		}
	}
	return batch, err == nil && len(batch) < maxBatchSize
}
