package server

import (
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

var forwardTimeout = timeouts.Default.ForwardTimeout

// A request that has waited for earlier ones for maxForwardDelay is redirected, so that
// a slow pipeline does not run into forwardTimeout while the new primary answers.
const maxForwardDelay = 500 * time.Millisecond

// forwardQueue holds one connection's forwarded requests in order. It is safe for concurrent use.
type forwardQueue struct {
	forwarder *forwarder
	// hasStandby belongs to the connection's task.
	hasStandby bool

	mutex sync.Mutex
	// The first sentCount requests have been submitted to their stream.
	requests  []*forwardedRequest
	sentCount int
	order     frontend.SendOrder
	// batch has all of requests.
	batch *routing.Batch
	// lastReplyAt is when the new primary last answered a request.
	lastReplyAt time.Time
	isAborted   bool
}

type forwardedRequest struct {
	frontend.Request
	exchange *exchange
	call     *command.Call
	stream   *routing.Stream
	queuedAt time.Time
	// outlivesInput is set if the request continues after a half-close.
	outlivesInput bool
	// A request that isAnswered without a Reply is refused by this node.
	isAnswered bool
	// isSent is set if order counts the request.
	isSent bool
	// timer is set on the last request of exchange.
	timer *time.Timer
}

// tryForward takes a group with executor.ReasonOtherPrimary, in the order of its stream. If it returns true, it completes x later.
func (q *forwardQueue) tryForward(x *exchange) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.forwarder.recordRequest(); q.isAborted || x.FollowsRefusal() || !x.pipeline.refuser.mayForward() {
		return false
	}
	hasTransaction := false
	for call := range x.Calls() {
		if call.HasDeadline() || call.UsesWatch() { // Both are state of the connection to this node.
			return false
		}
		hasTransaction = hasTransaction || call.Name() == "exec"
	}
	// A transaction had its turn for a redirect while it was being queued.
	if !hasTransaction && (x.IsLarge() || q.forwarder.tryRedirect()) {
		return false
	}
	q.forwarder.metrics.forwardedRequests.Add(float64(x.Len()))
	stream := q.forwarder.getStream(streamKey{identity: x.identity, hasPayment: x.HasPayment(), isLarge: x.IsLarge()})
	now := time.Now()
	if q.forwarder.addUnanswered(1); len(q.requests) == 0 {
		q.batch = new(routing.Batch)
	}
	for call := range x.Calls() {
		request := &forwardedRequest{exchange: x, call: call, stream: stream, queuedAt: now}
		request.Request.Request = &routing.Request{GetDeadline: func() time.Time { return now.Add(forwardTimeout) }}
		request.Describe(call)
		request.outlivesInput = call.IsPayment() || !call.MayOverwrite()
		for _, earlier := range slices.Backward(q.requests[q.sentCount:]) {
			if !request.IsWrite || !request.RecordReplyOf(&earlier.Request) {
				break
			}
		}
		request.OnComplete = func() { q.handleReply(request) }
		call.VisitCommands(request.AppendCommand)
		q.batch.Add(request.Request.Request)
		q.requests = append(q.requests, request)
	}
	last := q.requests[len(q.requests)-1]
	last.timer = time.AfterFunc(forwardTimeout, func() { q.handleTimeout(last) })
	q.sendRequests()
	return true
}

// sendRequests keeps the connection's order. A request also waits for earlier ones on another stream.
func (q *forwardQueue) sendRequests() {
	for ; q.sentCount < len(q.requests); q.sentCount++ {
		next := q.requests[q.sentCount]
		if q.sentCount == 0 && time.Since(next.queuedAt) >= maxForwardDelay {
			q.cancelRequests("it waited too long for earlier requests")
			return
		}
		if q.sentCount > 0 && (next.stream != q.requests[q.sentCount-1].stream || !q.order.MaySend(&next.Request)) {
			return
		}
		next.isSent = true
		q.order.Add(&next.Request)
		next.stream.Submit(next.Request.Request)
	}
}

func (q *forwardQueue) handleReply(request *forwardedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	request.isAnswered, q.lastReplyAt = true, time.Now()
	// The stream has ended with this node, or has skipped the request. Neither it nor a later one has had an effect.
	// An overload is redirected too: the later requests are, and a library would send those before the application's retry.
	code := routing.ParseErrorCode(request.Reply)
	if code == errorcode.ClusterDown || routing.IsOverload(request.Reply) || code == errorcode.Unavailable && request.IsSkipped() && !request.MayHaveExecuted {
		request.Reply = nil
	}
	if request.Reply == nil || request.IsSkipped() {
		request.exchange.Stream.RefuseBurst()
	} else if request.IsRejected() {
		request.exchange.Stream.RecordRejection()
	}
	q.deliverReplies()
	q.sendRequests()
}

func (q *forwardQueue) handleTimeout(expired *forwardedRequest) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !slices.Contains(q.requests, expired) {
		return
	}
	q.forwarder.recordTimeout()
	q.cancelRequests("the new primary did not answer in time")
}

// abort withdraws the requests of a client that has hung up.
func (q *forwardQueue) abort() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isAborted = true; len(q.requests) > 0 {
		q.cancelRequests("the connection was closed")
	}
}

// endInput is abort for a client that may still be reading. This node cannot know
// what else the client writes on the primary meanwhile, so no request may overwrite that.
func (q *forwardQueue) endInput() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isAborted = true; slices.ContainsFunc(q.requests, func(r *forwardedRequest) bool { return !r.outlivesInput }) {
		q.cancelRequests("the connection was closed")
	}
}

func (q *forwardQueue) getLastReplyTime() time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.lastReplyAt
}

// cancelRequests cancels the later requests first, so that none overtakes a refused one.
// It redirects those after the last that may have been executed. The queue must not be empty.
func (q *forwardQueue) cancelRequests(reason string) {
	q.requests[0].exchange.Stream.RefuseBurst()
	canRedirect := true
	for index, request := range slices.Backward(q.requests) {
		if request.isAnswered || index < q.sentCount && !request.stream.Cancel(request.Request.Request, errorcode.Unavailable, reason) {
			canRedirect = false
			continue
		}
		isUnexecuted := request.Reply == nil || routing.ParseErrorCode(request.Reply) == errorcode.Unavailable
		if canRedirect = canRedirect && isUnexecuted; canRedirect {
			request.Reply = nil
		}
		request.isAnswered = true
	}
	q.sentCount = len(q.requests)
	q.deliverReplies()
}

func (q *forwardQueue) deliverReplies() {
	for ; len(q.requests) > 0 && q.requests[0].isAnswered; q.sentCount-- {
		request := q.requests[0]
		if q.requests[0], q.requests = nil, q.requests[1:]; request.isSent {
			q.order.Remove(&request.Request)
		}
		if q.writeReply(request); request.timer != nil {
			request.timer.Stop()
			request.exchange.Stream.EndSuspension()
			request.exchange.complete()
			q.forwarder.addUnanswered(-1)
		}
	}
}

func (q *forwardQueue) writeReply(request *forwardedRequest) {
	x := request.exchange
	if request.Reply == nil {
		x.pipeline.refuser.writeUnexecuted(&x.Replies, request.call, executor.ReasonOtherPrimary)
		return
	}
	if request.IsWrite && (request.IsAbandoned() || routing.ParseErrorCode(request.Reply) == errorcode.Uncertain) {
		x.pipeline.refuser.recordRefusal(request.call)
	}
	request.QualifyReply()
	// Nothing has predicted the size of the reply, and the stream cannot wait for one client.
	if err := x.Memory.Grow(len(x.Replies.Buffer)+len(request.Reply), false); err != nil {
		dropped := routing.Request{IsWrite: request.IsWrite, MayHaveExecuted: true}
		dropped.Abandon(errorcode.OutOfMemory, err.Error())
		request.Reply = dropped.Reply
	}
	x.Replies.Buffer = append(x.Replies.Buffer, request.Reply...)
}
