package routing

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/errorcode"
)

// This file keeps the order around a request that a working primary has refused without storing a result.
//
// A lack of space, memory or a readable disk is a rejection. The caller repeats that request, so the later writes of its
// batch get the same refusal. A channel, the clock or an import refuses one payment, and the later writes run. They must
// not do so before the refusal is stored or has arrived, or the retry after a lost reply could execute behind them.

// refusalStorageDuration is how long a stream numbers all writes after the refusal of a payment.
// The node stores the refusal of a numbered one. Any other makes it refuse the rest of the attempt's writes.
const refusalStorageDuration = 10 * time.Second

// errUnstoredRefusal ends an attempt without a failure of the primary.
var errUnstoredRefusal = errors.New("the primary has refused a payment that has no number")

// rejection is the first rejected request of a batch.
type rejection struct {
	index int
	// reply is the node's, for the later writes.
	reply []byte
	// deliveredAt is nil until Request.RecordDelivery.
	deliveredAt atomic.Pointer[time.Time]
}

// recordRefusalLocked takes the reply to each request of the attempt.
func (q *queue) recordRefusalLocked(request *Request, reply []byte) {
	switch code := ParseErrorCode(reply); code {
	case errorcode.DiskFull, errorcode.OutOfMemory, errorcode.IOError:
		if request.batch != nil && !request.IsRejected() {
			reason := getErrorMessage(reply)[len(code):]
			request.batch.getOrigin().firstRejection.Store(&rejection{index: request.batchIndex,
				reply: EncodeError(code.Sprintf("an earlier request of the pipeline was refused:%s", reason))})
		}
	case errorcode.Channel, errorcode.Clock, errorcode.Importing:
		if !request.IsWrite {
			return
		}
		if q.storesRefusalsUntil = time.Now().Add(refusalStorageDuration); request.number.session == nil && q.attempt.stopCause == nil {
			q.attempt.stopCause = errUnstoredRefusal
		}
	}
}

// Numbers must rise in the order of the queue, or the node takes a request for an old one and never executes it.

// releaseUnusedNumbersLocked lets the next attempt number the writes that follow the last number that may have been used.
func (q *queue) releaseUnusedNumbersLocked() {
	for _, request := range slices.Backward(q.requests) {
		if request.isFinished || request.number.session == nil {
			continue
		}
		if request.MayHaveExecuted || request.pendingReplyCount > 0 {
			return
		}
		request.number.release()
		request.number = requestNumber{}
	}
}

// markNumberedPrefixLocked sets Request.precedesNumber at the start of an attempt.
func (q *queue) markNumberedPrefixLocked() {
	hasLaterNumber := false
	for _, request := range slices.Backward(q.requests) {
		request.precedesNumber = hasLaterNumber
		hasLaterNumber = hasLaterNumber || !request.isFinished && request.number.session != nil
	}
}

// IsRejected reports whether the request is, or follows, a request of its Batch that was rejected. Any goroutine may call it.
func (r *Request) IsRejected() bool { return r.findRejection() != nil }

func (r *Request) findRejection() *rejection {
	if r.batch == nil {
		return nil
	}
	if first := r.batch.getOrigin().firstRejection.Load(); first != nil && first.index <= r.batchIndex {
		return first
	}
	return nil
}

// GetRejectionDeliveryTime returns from when the client can know that a request was rejected, or nil if none was or it cannot yet.
func (b *Batch) GetRejectionDeliveryTime() *time.Time {
	if first := b.getOrigin().firstRejection.Load(); first != nil {
		return first.deliveredAt.Load()
	}
	return nil
}
