package routing

import (
	"bytes"
	"errors"
	"time"

	"example.com/cascade/internal/model/errorcode"
)

// A request that exceeds its account's share is never repeated: that would add to the overload, and hide it from the caller.
// The node refuses all later requests of the attempt. Those that are still unsent are excess too, and must not overtake a retry.

// errOverloaded ends an attempt without a failure of the primary.
var errOverloaded = errors.New("the primary has refused a request for an overload")

// IsOverload reports whether the encoded reply has cause=overload.
func IsOverload(reply []byte) bool {
	const maxPrefixSize = 32
	return len(reply) > 0 && reply[0] == '-' && errorcode.IsOverload(string(reply[1:min(len(reply), maxPrefixSize)]))
}

// GetOverloadReply returns the node's reply if the request IsSkipped because of an overload, and otherwise nil.
func (r *Request) GetOverloadReply() []byte {
	if !r.IsSkipped() {
		return nil
	}
	return r.batch.firstSkipped.Load().overloadReply
}

// RefuseForOverload finishes the request with reply, which must be IsOverload, and skips the rest of its
// batch. It leaves the completion to the caller. A write with an identity gets UNCERTAIN.
func (r *Request) RefuseForOverload(reply []byte) {
	if r.batch != nil {
		r.batch.skipFrom(r.batchIndex, reply)
	}
	switch {
	case r.IsWrite && r.MayHaveExecuted:
		r.Abandon(errorcode.Uncertain, "its retry failed with "+getErrorMessage(reply))
		return
	case !r.IsWrite || !r.IsIdempotent:
	case r.GetOverloadReply() != nil:
		reply = r.batch.firstSkipped.Load().uncertainReply
	default:
		reply = qualifyOverload(reply)
	}
	r.Reply, r.isFinished = reply, true
	r.number.release()
}

func qualifyOverload(reply []byte) []byte {
	return EncodeError(errorcode.QualifyForResend(getErrorMessage(reply)))
}

// recordOverloadLocked follows a reply that IsOverload. After an earlier refusal for another cause,
// the request is repeated behind that one.
func (a *attempt) recordOverloadLocked(reply []byte) {
	if a.stopCause == nil {
		a.stopCause, a.overloadReply = errOverloaded, bytes.Clone(reply)
	}
}

// refuseFromLocked refuses the requests from index on, none of which is in flight, and returns those to complete.
func (q *queue) refuseFromLocked(index int, reply []byte) (finished []*Request) {
	for _, request := range q.requests[index:] {
		if !request.isFinished && !request.isInternal {
			if request.RefuseForOverload(reply); !request.deferCompletionLocked() {
				finished = append(finished, request)
			}
		}
	}
	return finished
}

var (
	backlogReply = EncodeError(errorcode.FormatOverload("the primary is too slow for the rate of this client's requests"))
	// backlogOrigin is the instant from which a fairshare.BacklogLimiter measures time.
	backlogOrigin = time.Now()
)

// CheckBacklog returns the reply for RefuseForOverload if a new call should not be submitted, and otherwise nil.
func (s *Stream) CheckBacklog() []byte {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if s.queue.backlog.ShouldRefuse(time.Since(backlogOrigin), len(s.queue.requests)) {
		return backlogReply
	}
	return nil
}

// recordBacklogLocked follows the reply to request.
func (q *queue) recordBacklogLocked(request *Request) {
	if request.CalledAt.IsZero() {
		return
	}
	age := time.Since(request.CalledAt)
	q.backlog.RecordReply(request.CalledAt.Sub(backlogOrigin)+age, age, request.isFinished, func() (callCount int) {
		for _, waiting := range q.requests {
			if waiting.batch != nil && waiting.batchIndex == 0 {
				callCount++
			}
		}
		return callCount
	})
}

// refuseExcessLocked follows an attempt whose requests are all answered. Sending a whole backlog again would only have it refused again.
func (q *queue) refuseExcessLocked() (finished []*Request) {
	now, keptCount := time.Since(backlogOrigin), 0
	for index, request := range q.requests {
		if request.isFinished {
			continue
		}
		if request.batchIndex == 0 && q.backlog.ShouldRefuse(now, keptCount) {
			return q.refuseFromLocked(index, backlogReply)
		}
		keptCount++
	}
	return nil
}

// CountBacklog returns the number of unsent requests if the primary is taking requests, and otherwise 0.
func (s *Stream) CountBacklog() int {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	if a := s.queue.attempt; a != nil && a.canSend() && (a.hasReplied || time.Since(a.waitingSince) < stallDuration) {
		return len(s.queue.requests) - a.sentCount
	}
	return 0
}
