package routing

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/fairshare"
)

const (
	// maxBatchSize is the size at which no further request joins a write.
	maxBatchSize = 32 << 10
	// A primary that has been silent for stallDuration beyond its latency gets no further requests
	// until it replies, so that their outcome stays certain.
	stallDuration = 250 * time.Millisecond
	// A link is reset if a canceled request is unanswered recallTimeout after it was sent. That
	// removes it from this kernel, which would deliver it after a partition, and from the node.
	recallTimeout = 750 * time.Millisecond
	// prerequisiteTimeout replaces it for the prerequisite of an unsent request. A node may hold that for 1 s.
	prerequisiteTimeout = 2 * recallTimeout
)

// framingMarker is the argument of the ECHO of Request.VerifiesFraming. No stored value equals it.
var (
	framingMarker  = rand.Text()
	framingReply   = fmt.Sprintf("$%d\r\n%s\r\n", len(framingMarker), framingMarker)
	framingCommand = "*2\r\n$4\r\nECHO\r\n" + framingReply
)

// attempt is the progress of one pass over a queue's requests.
type attempt struct {
	link *link
	// Both count from the start of queue.requests.
	sentCount, answeredCount int
	// Unless hasReplied, the primary has owed a reply and been silent from waitingSince on.
	waitingSince          time.Time
	hasReplied, isStalled bool
	// reply is the Request.Reply so far of the first unanswered request.
	reply []byte
	// prerequisite is a probe or a CASCADE.SESSION whose reply must precede further requests.
	prerequisite *Request
	opensSession bool
	// fenceRequest is the last CASCADE.FENCE. isFenced is set once the shard has accepted one.
	fenceRequest *Request
	isFenced     bool
	// deadline is the local time of the last CASCADE.DEADLINE.
	deadline time.Time
	// stopCause ends the attempt once every sent request is answered.
	stopCause    error
	hasSucceeded bool
	// overloadReply is the refusal that has made errOverloaded the stopCause, or nil.
	overloadReply []byte
	// nextMinLease is the Request.minLease of the next attempt.
	nextMinLease time.Duration
}

// queue holds a stream's requests in order, and decides what to send. It does no I/O,
// and is safe for concurrent use.
type queue struct {
	// changed wakes the stream's goroutine.
	changed    wakeup.Signal
	fence      *fence
	leaseFloor *leaseFloor

	mutex sync.Mutex
	// requests includes finished ones that follow an unfinished one, or whose replies are still due.
	requests []*Request
	// attempt is nil between attempts.
	attempt *attempt
	session *session
	// deferred holds the requests that have a provisional reply, until the final one arrives or is given up on.
	deferred map[deferralKey]*Request
	// Writes are numbered before storesRefusalsUntil.
	storesRefusalsUntil time.Time
	// lastError ended the last attempt, and is nil once a request has succeeded since.
	lastError error
	backlog   fairshare.BacklogLimiter
}

func (q *queue) cancelLocked(request *Request, notExecuted errorcode.Code, reason string) bool {
	if wasDeferred := q.endDeferralLocked(request); request.isFinished {
		return wasDeferred
	}
	if q.lastError != nil {
		reason += "; last error: " + q.lastError.Error()
	}
	// A second reset in a row could keep a slow request from ever finishing.
	if a := q.attempt; request.pendingReplyCount > 0 && !errors.Is(q.lastError, errRecalled) {
		delay := recallTimeout - time.Since(request.sentAt)
		if request.IsLargeWrite() && !request.IsAwaited {
			delay = 0 // The node may pace it, and lets the writes of other connections pass.
		}
		time.AfterFunc(delay, func() { q.recall(request, a.link) })
	} else if a != nil && a.prerequisite != nil && time.Since(a.prerequisite.sentAt) >= prerequisiteTimeout && q.isOnlyInternalInFlightLocked() &&
		a.prerequisite.pendingReplyCount > 0 && !errors.Is(q.lastError, errRecalled) {
		a.link.close(errRecalled)
	}
	if !request.IsAwaited || request.leaseEnd.IsZero() {
		q.fenceIfUnansweredLocked(request)
	} else if request.pendingReplyCount > 0 && request.IsWrite {
		request.MayHaveExecuted = true // Its lease precedes the caller's later writes.
	}
	request.Abandon(notExecuted, reason)
	q.advanceLocked()
	return !request.deferCompletionLocked()
}

// isOnlyInternalInFlightLocked reports whether a reset of the link would interrupt no request of a caller.
func (q *queue) isOnlyInternalInFlightLocked() bool {
	return !slices.ContainsFunc(q.requests[q.attempt.answeredCount:q.attempt.sentCount], func(sent *Request) bool { return !sent.isInternal })
}

func (q *queue) recall(canceled *Request, holder *link) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if canceled.pendingReplyCount == 0 {
		return
	}
	// A request that can no longer write must not interrupt a large write that the node has queued before it.
	now := time.Now()
	isHarmless := !canceled.IsWrite || !canceled.leaseEnd.IsZero() && (canceled.IsAwaited || now.After(canceled.leaseEnd))
	if a := q.attempt; !isHarmless || !slices.ContainsFunc(q.requests[a.answeredCount:a.sentCount], func(sent *Request) bool {
		return !sent.isFinished && sent.IsLargeWrite() && now.Before(sent.leaseEnd)
	}) {
		holder.close(errRecalled)
	}
}

// fenceIfUnansweredLocked gives up on the reply to request, if one is due.
func (q *queue) fenceIfUnansweredLocked(request *Request) {
	if request.pendingReplyCount > 0 && request.IsWrite {
		request.MayHaveExecuted = true
		// Raising the fence makes the other streams of the shard repeat their writes in flight.
		if request.leaseEnd.IsZero() || time.Now().Before(request.leaseEnd) {
			q.fence.raiseTo(request.fencingToken + 1)
		}
	}
}

// finishEach calls finish for every unfinished request, and completes those that it finishes.
func (q *queue) finishEach(finish func(*Request)) {
	var finished []*Request
	q.mutex.Lock()
	for _, request := range q.requests {
		if !request.isFinished {
			q.fenceIfUnansweredLocked(request)
			if finish(request); request.isFinished && !request.deferCompletionLocked() {
				finished = append(finished, request)
			}
		}
	}
	q.advanceLocked()
	q.mutex.Unlock()
	completeRequests(finished...)
}

// completeRequests must be called without the mutex.
func completeRequests(finished ...*Request) {
	for _, request := range finished {
		if request != nil && !request.isInternal {
			request.traceReply()
			request.OnComplete()
		}
	}
}

// advanceLocked passes over the requests that expect no reply, and removes the leading finished ones.
func (q *queue) advanceLocked() {
	a := q.attempt
	if a == nil {
		a = new(attempt)
	}
	for a.answeredCount < a.sentCount && q.requests[a.answeredCount].pendingReplyCount == 0 {
		a.answeredCount++
	}
	for len(q.requests) > 0 && q.requests[0].isFinished && q.requests[0].pendingReplyCount == 0 {
		q.requests[0], q.requests = nil, q.requests[1:]
		a.sentCount, a.answeredCount = max(0, a.sentCount-1), max(0, a.answeredCount-1)
	}
}

// waitForRequests returns false once ctx has ended.
func (q *queue) waitForRequests(ctx context.Context) bool {
	for ctx.Err() == nil {
		q.mutex.Lock()
		hasRequests := len(q.requests) > 0
		q.mutex.Unlock()
		if hasRequests {
			return true
		}
		select {
		case <-q.changed:
		case <-ctx.Done():
		}
	}
	return false
}

// beginAttempt starts again at the first request. Unless probeKey is empty, a read of it must succeed first.
func (q *queue) beginAttempt(primary *link, probeKey string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.attempt = &attempt{link: primary}
	q.markNumberedPrefixLocked()
	if probeKey != "" {
		q.attempt.prerequisite = q.insertInternalLocked("EXISTS", probeKey)
	}
	q.insertInternalLocked("CASCADE.RESUME")
}

// insertInternalLocked puts a command before the unsent requests.
func (q *queue) insertInternalLocked(command ...string) *Request {
	request := &Request{isInternal: true}
	request.AppendStrings(command...)
	q.requests = slices.Insert(q.requests, q.attempt.sentCount, request)
	return request
}

// stopSending ends the attempt on a replaced primary, and reports whether
// that owes the reply of a request that cannot be sent again.
func (q *queue) stopSending(replaced *link) (needsReplies bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	a := q.attempt
	if a == nil || a.link != replaced {
		return false
	}
	a.stopCause = errReplaced
	return slices.ContainsFunc(q.requests[a.answeredCount:a.sentCount], func(sent *Request) bool { return !sent.isFinished && !sent.isRepeatable() })
}

// endAttempt gives up on the replies that are still due, and reports whether any request has succeeded.
func (q *queue) endAttempt(cause error) (hasSucceeded bool) {
	var finished []*Request
	q.mutex.Lock()
	hasSucceeded = q.attempt != nil && q.attempt.hasSucceeded
	if errors.Is(cause, errFenced) {
		q.renewRequestsLocked()
	} else if errors.Is(cause, errUnstoredRefusal) {
		q.releaseUnusedNumbersLocked()
	}
	if q.attempt != nil && q.attempt.overloadReply != nil {
		finished = q.refuseFromLocked(q.attempt.sentCount, q.attempt.overloadReply)
	} else if q.attempt != nil && q.attempt.answeredCount == q.attempt.sentCount {
		finished = q.refuseExcessLocked()
	}
	q.attempt, q.lastError = nil, cause
	q.requests = slices.DeleteFunc(q.requests, func(request *Request) bool {
		if request.pendingReplyCount > 0 && !request.isFinished {
			q.fenceIfUnansweredLocked(request)
			if request.leaseEnd.After(request.lostLeaseEnd) {
				request.lostLeaseEnd = request.leaseEnd
			}
			if request.recordUnknownOutcome(); request.isFinished && !request.deferCompletionLocked() {
				finished = append(finished, request)
			}
		}
		request.pendingReplyCount = 0
		return request.isFinished || request.isInternal
	})
	for _, request := range q.deferred {
		if !keepsLink(cause) {
			q.repeatDeferredLocked(request)
		}
	}
	q.mutex.Unlock()
	completeRequests(finished...)
	return hasSucceeded
}

// appendUnsent appends the next requests to batch. An error ends the attempt.
func (q *queue) appendUnsent(batch []byte) ([]byte, error) {
	var aborted []*Request
	defer func() { completeRequests(aborted...) }()
	abandonRequest := func(request *Request, reason string) {
		if request.batch != nil {
			request.batch.skipFrom(request.batchIndex, nil)
		}
		if request.Abandon(errorcode.Unavailable, reason); !request.deferCompletionLocked() {
			aborted = append(aborted, request)
		}
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	a, now, fencingToken := q.attempt, time.Now(), q.fence.token.Load()
	if a.answeredCount == a.sentCount && a.stopCause != nil {
		return batch, a.stopCause
	}
	for a.measureSilence(now, q.leaseFloor.getLatency()); a.canSend() && a.sentCount < len(q.requests) && len(batch) < maxBatchSize; a.sentCount++ {
		request := q.requests[a.sentCount]
		leaseEnd := request.computeLeaseEnd(now, q.leaseFloor.getDuration())
		request.storesRefusal = request.IsWrite && request.IsIdempotent && !request.precedesNumber && now.Before(q.storesRefusalsUntil)
		switch {
		case request.isFinished:
		case request.GetOverloadReply() != nil:
			if request.RefuseForOverload(request.GetOverloadReply()); !request.deferCompletionLocked() {
				aborted = append(aborted, request)
			}
		case request.IsSkipped():
			abandonRequest(request, "an earlier request of its batch was not sent")
		case request.IsWrite && request.IsRejected():
			if request.recordReply(request.findRejection().reply); !request.deferCompletionLocked() {
				aborted = append(aborted, request)
			}
		case !leaseEnd.IsZero() && (!now.Before(leaseEnd) || request.lacksTime(now)):
			abandonRequest(request, "its timeout expired before a primary could take it")
		case !request.isInternal && (a.fenceRequest == nil || a.fenceRequest.fencingToken < fencingToken):
			a.fenceRequest = q.insertInternalLocked("CASCADE.FENCE", strconv.Itoa(q.fence.index), strconv.FormatInt(fencingToken, 10))
			batch = q.appendRequestLocked(batch, a.fenceRequest, now)
		case a.needsDeadline(now, leaseEnd):
			batch = q.appendDeadlineLocked(batch, now, leaseEnd)
		// The node would refuse the write, and the requests behind it. Its deadline has been sent, which measures the link again.
		case !leaseEnd.IsZero() && leaseEnd.Sub(now) < a.link.clock.getMinRoundTrip():
			abandonRequest(request, "its timeout is below the round trip to the primary")
		case request.needsNumber() && !now.Before(q.session.expiresAt):
			a.prerequisite, a.opensSession = q.insertInternalLocked("CASCADE.SESSION"), true
			batch = q.appendRequestLocked(batch, a.prerequisite, now)
		default:
			batch = q.appendRequestLocked(batch, request, now)
		}
		sent := q.requests[a.sentCount]
		if sent.firstSentAt.IsZero() {
			sent.firstSentAt = now
		}
		sent.sentAt, sent.fencingToken, sent.leaseEnd = now, fencingToken, a.deadline
	}
	q.advanceLocked()
	return batch, nil
}

func (a *attempt) measureSilence(now time.Time, latency time.Duration) {
	if a.hasReplied || a.answeredCount == a.sentCount {
		a.waitingSince, a.hasReplied = now, false
	}
	a.isStalled = now.Sub(a.waitingSince) >= stallDuration+latency
}

func (a *attempt) canSend() bool {
	return a.stopCause == nil && !a.isStalled && (a.prerequisite == nil || a.prerequisite.pendingReplyCount == 0)
}

func (q *queue) appendRequestLocked(batch []byte, request *Request, now time.Time) []byte {
	if request.needsNumber() {
		request.number = q.session.allocateNumber(now)
	}
	if request.pendingReplyCount = request.commandCount; request.number.session == nil {
		batch = append(batch, request.commands...)
	} else {
		batch = request.number.appendNumbered(append(batch, request.commands[:request.lastOffset]...), request.commands[request.lastOffset:])
	}
	if request.VerifiesFraming {
		request.pendingReplyCount++
		batch = append(batch, framingCommand...)
	}
	return batch
}

// handleReply takes the next reply of source. An error means that source must be closed.
func (q *queue) handleReply(source *link, reply []byte) error {
	var finished, deferred *Request
	defer func() {
		if completeRequests(finished); deferred != nil && deferred.OnDeferral != nil {
			deferred.OnDeferral()
		}
	}()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	a := q.attempt
	stage, deferralID, reply := resp.CutStage(reply)
	if stage == resp.StageFinal {
		finished = q.handleFinalReplyLocked(deferralKey{source, deferralID}, reply)
		return nil
	}
	if !a.isWaitingFor(source) {
		return fmt.Errorf("unexpected reply=%.64q", reply)
	}
	request := q.requests[a.answeredCount]
	if stage == resp.StageProvisional {
		q.expectFinalReplyLocked(request, deferralKey{source, deferralID})
	}
	switch isMarker := request.VerifiesFraming && request.pendingReplyCount == 1; {
	case isMarker && string(reply) != framingReply:
		if !request.isFinished {
			request.MayHaveExecuted, finished = true, request
			request.Abandon(errorcode.IOError, errMalformedReply.Error())
		}
		return errMalformedReply
	case !isMarker && ParseErrorCode(a.reply) == "":
		a.reply = reply
	}
	if request.isFinished && len(reply) >= largeReplySize {
		return errors.New("large replies to canceled requests delay the others")
	}
	if request.pendingReplyCount--; request.pendingReplyCount > 0 {
		return nil
	}
	reply, a.reply, a.hasReplied = a.reply, nil, true
	if request.readsClock { // It precedes the writes, so it measures the link and the wait behind earlier requests.
		q.leaseFloor.recordLatency(request.sentAt)
	}
	q.recordRefusalLocked(request, reply)
	isRenumbered := q.updateSessionLocked(request, reply)
	if q.updateAttemptLocked(request, reply); !request.isFinished && !isRenumbered {
		// The fence stops earlier attempts. Had one executed, this one would need no space,
		// and an idempotent write would get the stored reply, so a failure is its only result.
		if a.isFenced && (ParseErrorCode(reply) == errorcode.DiskFull || request.IsIdempotent && classifyReply(reply) == errorcode.OutcomeFailed) {
			request.MayHaveExecuted = false
		}
		if IsOverload(reply) && !request.isInternal && a.overloadReply != nil {
			request.RefuseForOverload(a.overloadReply)
		} else {
			request.recordReply(reply)
		}
		if request.isFinished && q.awaitFinalReplyLocked(request) {
			deferred = request
		} else if request.isFinished && !request.deferCompletionLocked() {
			finished = request
		}
	}
	q.recordBacklogLocked(request)
	request.endLeaseLocked()
	q.advanceLocked()
	return nil
}

// updateSessionLocked replaces a session that the shard has lost. It reports whether request is sent again with a new number.
func (q *queue) updateSessionLocked(request *Request, reply []byte) (isRenumbered bool) {
	lost := request.number.session
	if lost == nil || ParseErrorCode(reply) != errorcode.NoSession {
		return false
	}
	if lost == q.session {
		q.session = new(session)
	}
	// A build without deadlines has executed the later requests. Any other refuses them.
	if !q.attempt.link.clock.isKnown() {
		return false
	}
	q.attempt.stopCause = errors.New(getErrorMessage(reply))
	for _, queued := range q.requests {
		if queued.number.session == lost && !queued.isFinished && !queued.MayHaveExecuted {
			queued.number = requestNumber{}
		}
	}
	return request.number.session == nil
}

// updateAttemptLocked applies what the reply to request says about the requests after it.
func (q *queue) updateAttemptLocked(request *Request, reply []byte) {
	a := q.attempt
	switch outcome := classifyReply(reply); {
	case IsOverload(reply):
		a.recordOverloadLocked(reply)
	case outcome == errorcode.OutcomeRetryable || outcome == errorcode.OutcomeUnknown:
		if message := getErrorMessage(reply); a.stopCause == nil && message == errFenced.Error() {
			q.recordFencedLocked(request)
		} else if a.stopCause == nil {
			a.stopCause = errors.New(message)
		}
	case request == a.fenceRequest:
		if stored, err := DecodeReply(reply).AsInt64(); err == nil {
			a.isFenced = request.fencingToken <= stored && stored < math.MaxInt64
			q.fence.raiseTo(stored)
		}
	case request.readsClock:
		if a.link.clock.recordReply(reply, request.sentAt); request == a.prerequisite {
			q.changed.Notify()
		}
	case request == a.prerequisite:
		if a.opensSession {
			q.session = newSession(reply)
		}
		q.changed.Notify()
	case !request.isInternal && ParseErrorCode(reply) != errorcode.NoSession:
		a.hasSucceeded, q.lastError = true, nil
	}
	if a.stopCause != nil || a.isStalled {
		q.changed.Notify()
	}
}

// isWaitingFor reports whether source owes a reply. The attempt may be nil.
func (a *attempt) isWaitingFor(source *link) bool {
	return a != nil && a.link == source && a.answeredCount < a.sentCount
}

// getWaitingSince returns the time since which source has owed replies, or the present if it owes none.
func (q *queue) getWaitingSince(source *link) time.Time {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.attempt.isWaitingFor(source) {
		return q.attempt.waitingSince
	}
	return time.Now()
}

func (q *queue) countInFlight() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.attempt == nil {
		return 0
	}
	return q.attempt.sentCount - q.attempt.answeredCount
}

func (q *queue) getLastError() error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.lastError
}
