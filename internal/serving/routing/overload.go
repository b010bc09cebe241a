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

// refuseUnsentLocked ends an attempt that has an overloadReply, and returns the requests to complete.
func (q *queue) refuseUnsentLocked() (finished []*Request) {
	for _, request := range q.requests[q.attempt.sentCount:] {
		if !request.isFinished && !request.isInternal {
			if request.RefuseForOverload(q.attempt.overloadReply); !request.deferCompletionLocked() {
				finished = append(finished, request)
			}
		}
	}
	return finished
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
