package server

import (
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

// forwardTimeout ends the wait for the new primary before a client library would re-send the request.
const forwardTimeout = 1750 * time.Millisecond

// forwardQueue holds one connection's forwarded requests in order. It is safe for concurrent use.
type forwardQueue struct {
	forwarder *forwarder
	// hasStandby belongs to the connection's task.
	hasStandby bool

	mutex sync.Mutex
	// redirectedAfter identifies the loss of the primary role after which the connection got MOVED.
	redirectedAfter time.Time
	// The first sentCount requests have been submitted to their stream.
	requests  []*forwardedRequest
	sentCount int
}

type forwardedRequest struct {
	routing.Request
	exchange   *exchange
	stream     *routing.Stream
	isAnswered bool
	// timer is set on the last request of exchange.
	timer *time.Timer
}

// tryForward implements executor.Group.Forward.
func (q *forwardQueue) tryForward(x *exchange, deposedAt time.Time) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.redirectedAfter.Equal(deposedAt) || q.forwarder.tryRedirect(deposedAt) {
		q.redirectedAfter = deposedAt
		return false
	}
	q.forwarder.metrics.forwardedRequests.Add(float64(x.Len()))
	x.Replies.Buffer = x.Replies.Buffer[:0] // It may have been executed in a frame that was discarded.
	stream := q.forwarder.getStream(streamKey{x.identity, x.HasPayment()})
	for call := range x.Calls() {
		request := &forwardedRequest{exchange: x, stream: stream}
		request.IsWrite, request.IsIdempotent, request.RecordsReply = call.IsWrite(), call.IsIdempotent(), call.IsWrite() && call.Name() == "exec"
		request.OnComplete = func() { q.handleReply(request) }
		call.VisitCommands(request.AppendCommand)
		q.requests = append(q.requests, request)
	}
	last := q.requests[len(q.requests)-1]
	last.timer = time.AfterFunc(forwardTimeout, func() { q.handleTimeout(last) })
	q.sendRequests()
	return true
}

// sendRequests keeps the connection's order. A request waits for earlier ones on another
// stream, and a write for earlier reads, which would see it if they were sent again.
func (q *forwardQueue) sendRequests() {
	for ; q.sentCount < len(q.requests); q.sentCount++ {
		next := q.requests[q.sentCount]
		if q.sentCount > 0 {
			if previous := q.requests[q.sentCount-1]; next.stream != previous.stream || next.IsWrite && !previous.IsWrite {
				return
			}
		}
		next.stream.Submit(&next.Request)
	}
}

func (q *forwardQueue) handleReply(request *forwardedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request.isAnswered = true
	q.deliverReplies()
	q.sendRequests()
}

// handleTimeout cancels the later requests too, and first, so that none overtakes a refused one.
func (q *forwardQueue) handleTimeout(expired *forwardedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.requests, expired) {
		return
	}
	q.forwarder.recordTimeout()
	expired.exchange.Stream.RefuseBurst()
	const reason = "the new primary did not answer in time"
	for index, request := range slices.Backward(q.requests) {
		if index >= q.sentCount {
			request.Abandon(errorcode.ClusterDown, reason)
		} else if !request.stream.Cancel(&request.Request, errorcode.ClusterDown, reason) {
			continue
		}
		request.isAnswered = true
	}
	q.sentCount = len(q.requests)
	q.deliverReplies()
}

func (q *forwardQueue) deliverReplies() {
	for ; len(q.requests) > 0 && q.requests[0].isAnswered; q.sentCount-- {
		request, x := q.requests[0], q.requests[0].exchange
		q.requests[0], q.requests = nil, q.requests[1:]
		// Nothing has predicted the size of the reply, and the stream cannot wait for one client.
		if err := x.Memory.Grow(len(x.Replies.Buffer)+len(request.Reply), false); err != nil {
			dropped := routing.Request{IsWrite: request.IsWrite, MayHaveExecuted: true}
			dropped.Abandon(errorcode.OutOfMemory, err.Error())
			request.Reply = dropped.Reply
		}
		if x.Replies.Buffer = append(x.Replies.Buffer, request.Reply...); request.timer != nil {
			request.timer.Stop()
			x.FinishForwarding()
		}
	}
}
