package routing

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/resp"
)

// Request is one command, or several that are sent together, such as a transaction. From
// Stream.Submit until it is finished it belongs to the stream. It cannot be reused.
type Request struct {
	IsWrite bool
	// IsIdempotent marks a write that has no second effect. Any other write is numbered in
	// the stream's session, or ends as UNCERTAIN at a failure if the shard has no sessions yet.
	IsIdempotent bool
	// HasRequestID marks an idempotent write whose abort is stored, so that it is the result of every attempt.
	HasRequestID bool
	// RecordsReply numbers a read or an idempotent write too, so that a retry gets the first reply.
	RecordsReply bool
	// VerifiesFraming marks a reply whose announced length comes from stored data. An ECHO follows
	// the request, so that a wrong length cannot shift the replies of other callers.
	VerifiesFraming bool
	// GetDeadline, unless nil, returns when the caller will give up. A write does not execute
	// later, so canceling it then takes no wait. It must not block.
	GetDeadline func() time.Time
	// IsAwaited promises that the caller sends no later write before the end of this one is reported, even after Cancel.
	IsAwaited bool
	// CalledAt, unless zero, is when the caller began to wait. The request must then be in a Batch, and may be refused
	// for an overload that the stream has found itself. See Stream.CheckBacklog.
	CalledAt time.Time
	// OnComplete is called when the stream has set Reply, unless Stream.Cancel returned true. It must not block.
	OnComplete func()
	// OnDeferral, unless nil, is called when the request has committed, and only its final reply is due. It must not block, and may follow OnComplete.
	OnDeferral func()

	// Reply is the encoded reply of the first command that failed, or else of the last.
	Reply []byte
	// MayHaveExecuted is set once an attempt has ended with an unknown outcome.
	MayHaveExecuted bool

	slot    int
	hasSlot bool
	// holder is nil unless a split has moved the request to another stream. It changes only under the mutex of the one that has the request.
	holder atomic.Pointer[Stream]

	commands                                []byte
	commandCount, argumentCount, lastOffset int
	// pendingReplyCount counts the replies that the current attempt still owes.
	pendingReplyCount int
	number            requestNumber
	firstSentAt       time.Time
	// sentAt and fencingToken are those of the last attempt.
	sentAt       time.Time
	fencingToken int64
	// The last attempt may execute until leaseEnd, and earlier, unanswered ones until lostLeaseEnd.
	// leaseEnd is zero if the node has no deadlines.
	lease                  time.Duration
	leaseEnd, lostLeaseEnd time.Time
	// The next attempt is not sent if the caller gives up within minLease.
	minLease  time.Duration
	renewedAt atomic.Pointer[time.Time]
	// completion is set if OnComplete waits for the end of a lease.
	completion              *time.Timer
	isAbandoned, readsClock bool
	// storesRefusal numbers a write that is sent soon after the refusal of a payment.
	storesRefusal bool
	// precedesNumber is set if a later request of the queue has a number from an earlier attempt. A new one would be higher.
	precedesNumber bool
	deferral       deferral
	// batch is nil unless Batch.Add has set it.
	batch      *Batch
	batchIndex int
	// isInternal marks the stream's own requests, which are never retried.
	isInternal, isFinished bool
}

// AppendCommand adds a copy of a command.
func (r *Request) AppendCommand(arguments [][]byte) {
	appendCommand(r, arguments, (*resp.Writer).WriteBulk)
}

// AppendStrings is AppendCommand for strings.
func (r *Request) AppendStrings(arguments ...string) {
	appendCommand(r, arguments, (*resp.Writer).WriteBulkString)
}

func appendCommand[T string | []byte](r *Request, arguments []T, writeArgument func(*resp.Writer, T)) {
	const headerSize = 8
	size := headerSize
	for _, argument := range arguments {
		size += headerSize + len(argument)
	}
	writer := resp.Writer{Buffer: slices.Grow(r.commands, size)}
	writer.WriteArray(len(arguments))
	for _, argument := range arguments {
		writeArgument(&writer, argument)
	}
	r.lastOffset, r.commands = len(r.commands), writer.Buffer
	r.commandCount++
	r.argumentCount += len(arguments)
}

// Size returns the encoded size in bytes of the commands. Call it before Stream.Submit.
func (r *Request) Size() int { return len(r.commands) }

// IsLargeWrite reports whether a node may queue the request behind other large ones. Call it before Stream.Submit.
func (r *Request) IsLargeWrite() bool {
	const maxSmallArgumentCount = 128
	return r.IsWrite && (len(r.commands) > maxBatchSize || r.argumentCount > maxSmallArgumentCount)
}

// CloneRead returns a request that repeats a read that has not been abandoned.
func (r *Request) CloneRead() *Request {
	return &Request{OnComplete: r.OnComplete, VerifiesFraming: r.VerifiesFraming, commands: r.commands, commandCount: r.commandCount, slot: r.slot, hasSlot: r.hasSlot}
}

// needsNumber excludes a write that may have executed without one. Storing the number would make
// its retry need space, and DISKFULL would then deny the first execution.
func (r *Request) needsNumber() bool {
	if r.number.session != nil || r.IsWrite && r.MayHaveExecuted && !r.storesRefusal {
		return false
	}
	return r.storesRefusal || r.RecordsReply || r.IsWrite && !r.IsIdempotent
}

func (r *Request) isRepeatable() bool { return !r.IsWrite || r.IsIdempotent || r.number.session != nil }

// recordReply is the retry policy. It finishes the request unless reply calls for a retry.
func (r *Request) recordReply(reply []byte) {
	switch outcome := classifyReply(reply); {
	case r.isInternal || outcome == errorcode.OutcomeFinal || r.HasRequestID && isAbort(reply):
		r.finish(reply)
	case outcome == errorcode.OutcomeRetryable:
	case outcome == errorcode.OutcomeUnknown:
		r.recordUnknownOutcome()
	// An error that is not stored says nothing about an earlier attempt.
	case r.IsWrite && r.MayHaveExecuted && (outcome == errorcode.OutcomeRejected || r.number.session == nil):
		r.Abandon(errorcode.Uncertain, "its retry failed with "+getErrorMessage(reply))
	default:
		r.finish(reply)
	}
}

func classifyReply(reply []byte) errorcode.Outcome {
	code := ParseErrorCode(reply)
	// No other node can do better than a primary that has not reached a token.
	if code == "" || code == errorcode.Stale {
		return errorcode.OutcomeFinal
	}
	return errorcode.Classify(getErrorMessage(reply))
}

func isAbort(reply []byte) bool {
	_, isFound := errorcode.ParseAbort(getErrorMessage(reply))
	return isFound
}

func (r *Request) recordUnknownOutcome() {
	if r.MayHaveExecuted = true; !r.isRepeatable() {
		r.Abandon(errorcode.Uncertain, "it is not safe to re-send without a session")
	}
}

// Abandon finishes a request that no stream holds. The reply has the code
// UNCERTAIN if the request may have had an effect, and otherwise notExecuted.
func (r *Request) Abandon(notExecuted errorcode.Code, reason string) {
	message := notExecuted.Sprintf("the request was not executed: %s", reason)
	if r.IsWrite && r.MayHaveExecuted {
		message = errorcode.Uncertain.Sprintf("the request may have been executed: %s", reason)
	}
	r.finish(EncodeError(message))
	r.commands, r.isAbandoned = nil, true
}

// QualifyReplyForResend applies errorcode.QualifyForResend to the reply of a finished request.
func (r *Request) QualifyReplyForResend() {
	if ParseErrorCode(r.Reply) == errorcode.Unavailable {
		r.Reply = EncodeError(errorcode.QualifyForResend(getErrorMessage(r.Reply)))
	}
}

// IsAbandoned reports whether the finished request has a reply of Abandon, and not one of a node.
func (r *Request) IsAbandoned() bool { return r.isAbandoned }

func (r *Request) finish(reply []byte) {
	if r.IsWrite && ParseErrorCode(reply) != "" {
		reply = EncodeError(errorcode.QualifyForWrite(getErrorMessage(reply)))
	}
	r.Reply, r.isFinished = reply, true
	r.number.release()
}
