package gateway

import (
	"time"

	"example.com/cascade/internal/serving/routing"
)

// operationOverhead approximates the memory of an operation beyond its request and reply.
const operationOverhead = 512

// operation is one request of a client, from its arrival until its reply reaches the output.
type operation struct {
	*routing.Request
	identity identity
	shard    int
	class    trafficClass
	// isRecordable is set on a data read that is cheap enough to run as a write.
	isDataRead, isRecordable bool

	receivedAt time.Time
	burstIndex uint64
	// isPayment marks a TRANSFER outside a transaction.
	isPayment bool
	// isLargeWrite is the result of IsLargeWrite. Any shard can answer an operation that isKeyless.
	isLargeWrite, isKeyless bool
	// redirectCount counts the moves of a keyless operation to another shard.
	redirectCount int
	// mayBeResent marks an idempotent write, or a command that may precede a re-sent one.
	mayBeResent bool
	// startsWatch is set on each WATCH. requiresWatch is set on the transaction that follows them, until that has its EXEC.
	startsWatch, requiresWatch *watch
	addsWatchedKeys            bool
	// size is what the client's account holds for the operation.
	size int
	// upstream is nil until the operation is submitted.
	upstream   *upstream
	isFinished bool
}

func newOperation() *operation { return &operation{Request: new(routing.Request)} }

// hasFixedPosition reports whether a retry gets the result of the first execution.
func (o *operation) hasFixedPosition() bool { return o.IsWrite || o.RecordsReply }

// mayExecuteAgain reports whether a retry reads later data.
func (o *operation) mayExecuteAgain() bool { return o.isDataRead && !o.RecordsReply }

// isUnrecordedPayment reports whether a later write other than a payment could change the result of a retry.
func (o *operation) isUnrecordedPayment() bool { return o.isPayment && !o.RecordsReply }

// reportPossibleResend replaces an UNAVAILABLE that the application would also apply to an earlier attempt of its library.
func (o *operation) reportPossibleResend() {
	if o.mayBeResent {
		o.QualifyReplyForResend()
	}
}
