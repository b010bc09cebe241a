package routing

import (
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/timeouts"
)

// This file is the sender's side of deferred replies, which package resp describes. A provisional reply means that the request
// has committed. The request then leaves the queue, so its wait for another shard delays no other and is not taken for silence.

// finalReplyTimeout bounds the wait for a final reply, also across a change of primary.
var finalReplyTimeout = timeouts.Default.CreditTimeout + stallDuration

// deferralKey names a final reply that is due.
type deferralKey struct {
	link *link
	id   int64
}

// deferral is the state of a finished request whose Reply is provisional.
type deferral struct {
	key      deferralKey
	deadline time.Time
	timer    *time.Timer
}

// expectFinalReplyLocked follows the provisional reply to request.
func (q *queue) expectFinalReplyLocked(request *Request, key deferralKey) {
	if q.deferred == nil {
		q.deferred = map[deferralKey]*Request{}
	}
	if !request.isFinished {
		q.deferred[key], request.deferral.key = request, key
	}
}

// awaitFinalReplyLocked reports whether request, which has just finished, completes only with its final reply.
func (q *queue) awaitFinalReplyLocked(request *Request) bool {
	if request.deferral.key.link == nil || q.deferred[request.deferral.key] != request {
		return false
	}
	request.deferral.deadline = time.Now().Add(finalReplyTimeout)
	request.deferral.timer = time.AfterFunc(finalReplyTimeout, func() { q.completeDeferred(request, nil) })
	return true
}

// handleFinalReplyLocked returns the request that reply completes, or nil.
func (q *queue) handleFinalReplyLocked(key deferralKey, reply []byte) (completed *Request) {
	switch request := q.deferred[key]; {
	case request == nil: // It was canceled or repeated, or has timed out.
	case !IsStoredResult(reply):
		q.repeatDeferredLocked(request)
	case !request.isFinished: // The marker of Request.VerifiesFraming follows.
		delete(q.deferred, key)
		q.attempt.reply = reply
	case q.endDeferralLocked(request):
		request.Reply = reply
		return request
	}
	return nil
}

// IsStoredResult reports whether reply is a payment's state, and so may replace "pending". Any other error would deny its debit.
func IsStoredResult(reply []byte) bool {
	return ParseErrorCode(reply) == "" || errorcode.IsDecline(getErrorMessage(reply))
}

// repeatDeferredLocked gives up on the final reply to request, and asks for its present state with a copy.
// The copy has no effect, so it may follow later requests.
func (q *queue) repeatDeferredLocked(request *Request) {
	if delete(q.deferred, request.deferral.key); request.deferral.timer == nil || !request.IsIdempotent {
		return
	}
	deadline := request.deferral.deadline
	repeated := request.CloneRead()
	repeated.IsWrite, repeated.IsIdempotent = true, true
	repeated.GetDeadline = func() time.Time { return deadline }
	repeated.OnComplete = func() { q.completeDeferred(request, repeated.Reply) }
	q.requests = append(q.requests, repeated)
	q.changed.Notify()
}

// completeDeferred keeps the provisional reply unless repeatedReply, which may be nil, is a result.
func (q *queue) completeDeferred(request *Request, repeatedReply []byte) {
	q.mutex.Lock()
	wasDeferred := q.endDeferralLocked(request)
	if wasDeferred && repeatedReply != nil && IsStoredResult(repeatedReply) {
		request.Reply, request.MayHaveExecuted = repeatedReply, true
	}
	q.mutex.Unlock()
	if wasDeferred {
		request.OnComplete()
	}
}

// endDeferralLocked reports whether request was waiting for its final reply. If so, the caller must report its end.
func (q *queue) endDeferralLocked(request *Request) bool {
	delete(q.deferred, request.deferral.key)
	if request.deferral.timer == nil {
		return false
	}
	request.deferral.timer.Stop()
	request.deferral.timer = nil
	return true
}
