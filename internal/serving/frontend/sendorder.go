package frontend

import (
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/routing"
)

// Request is a client's request that the gateway or a former primary sends to the primary.
type Request struct {
	*routing.Request
	// IsDataRead is set on a read of data, and IsRecordable on one that is cheap enough to run as a write.
	IsDataRead, IsRecordable bool
	// MayBeResent is set if a library may have sent it, or the request that it precedes, on an earlier connection.
	MayBeResent bool
	// isPayment marks a TRANSFER, HOLD or CAPTURE outside a transaction.
	isPayment bool
}

// Describe sets all that follows from call, except its commands.
func (r *Request) Describe(call *command.Call) {
	r.IsWrite, r.IsIdempotent, r.VerifiesFraming = call.IsWrite(), call.IsIdempotent(), call.MayBeLarge()
	r.SetSlot(call.Slot())
	r.IsDataRead, r.MayBeResent, r.isPayment = !r.IsWrite, call.MayBeResent(), call.IsPayment()
	// A retry of an idempotent transaction would repeat its reads after its writes, and one without a stored result would see later writes.
	r.RecordsReply, r.HasRequestID = r.IsWrite && call.Name() == "exec" || r.IsIdempotent && call.MayHaveUnstoredResult(), call.HasRequestID()
}

// QualifyReply replaces an UNAVAILABLE that the application would also apply to an earlier attempt of its library.
func (r *Request) QualifyReply() {
	if r.MayBeResent {
		r.QualifyReplyForResend()
	}
}

// MayReadAgain reports whether a retry reads later data.
func (r *Request) MayReadAgain() bool { return r.IsDataRead && !r.RecordsReply }

// isUnrecordedPayment reports whether a later write other than a payment could change the result of a retry.
func (r *Request) isUnrecordedPayment() bool { return r.isPayment && !r.RecordsReply }

// RecordReplyOf makes the primary store the reply of earlier, an unsent request, if the write r would otherwise
// wait for it. Call it from the last such request on, until it reports that those before earlier need nothing.
func (r *Request) RecordReplyOf(earlier *Request) (needsMore bool) {
	earlier.RecordsReply = earlier.RecordsReply || earlier.IsRecordable || earlier.isPayment && !r.isPayment
	return !earlier.IsWrite || earlier.isPayment && !r.isPayment
}

// SendOrder keeps the order of one client's requests on one routing.Stream, which repeats the unanswered
// ones after a failure. It holds back a request whose effect such a repetition would see. The zero value has none in flight.
type SendOrder struct {
	// Count is the number of requests in flight.
	Count                                       int
	unrecordedReadCount, unrecordedPaymentCount int
}

// MaySend reports whether next may follow the requests in flight.
func (o *SendOrder) MaySend(next *Request) bool {
	hasFixedPosition := next.IsWrite || next.RecordsReply
	return (!hasFixedPosition || o.unrecordedReadCount == 0) && (!next.IsWrite || next.isPayment || o.unrecordedPaymentCount == 0)
}

// Add counts a request that is being sent. It must not change until Remove.
func (o *SendOrder) Add(sent *Request) { o.count(sent, 1) }

// Remove follows the end of a request that was added.
func (o *SendOrder) Remove(finished *Request) { o.count(finished, -1) }

func (o *SendOrder) count(request *Request, sign int) {
	if o.Count += sign; request.MayReadAgain() {
		o.unrecordedReadCount += sign
	} else if request.isUnrecordedPayment() {
		o.unrecordedPaymentCount += sign
	}
}
