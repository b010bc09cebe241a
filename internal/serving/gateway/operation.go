package gateway

import (
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
)

// operationOverhead approximates the memory of an operation beyond its request and reply.
const operationOverhead = 512

// operation is one request of a client, from its arrival until its reply reaches the output.
type operation struct {
	frontend.Request
	entry    frontend.Entry
	identity identity
	// The pipeline sets shard, unless slot is command.NoSlot, and state.
	slot, shard int
	state       *shardState
	class       trafficClass

	receivedAt             time.Time
	burstIndex, pauseIndex uint64
	// isLargeWrite is the result of IsLargeWrite. Any shard can answer an operation that isKeyless.
	isLargeWrite, isKeyless bool
	// exceededShare is nil unless the operation exceeds its account's share of the gateway.
	exceededShare *share
	// isOutageWaiter is set if the operation keeps its whole timeout although its shard is in an outage.
	isOutageWaiter bool
	// redirectCount counts the moves of a keyless operation to another shard.
	redirectCount int
	// startsWatch is set on each WATCH. requiresWatch is set on the transaction that follows them, until that has its EXEC.
	startsWatch, requiresWatch *watch
	addsWatchedKeys            bool
	// size is what the client's account holds for the operation.
	size int
	// upstream is nil until the operation is submitted.
	upstream *upstream
	// submittedAt is set for a dedicated upstream.
	submittedAt time.Time
	// isDeferred is set by handleDeferral. The operation then holds a reference to upstream, and no loan.
	isDeferred, isFinished bool
}

func newOperation() *operation {
	return &operation{slot: command.NoSlot, Request: frontend.Request{Request: new(routing.Request)}}
}

// DeliverReplies implements frontend.ReplySource.
func (o *operation) DeliverReplies(queue *eventloop.SendQueue) {
	if token, isSampled := routing.FindSampledToken(o.Reply); isSampled {
		tracepoint.Record(tracepoint.GatewayReplied, token.Shard, token.Sequence, time.Now(), "")
		tracepoint.Record(tracepoint.GatewayReceived, token.Shard, token.Sequence, o.receivedAt, "")
	}
	o.RecordDelivery()
	queue.Account.Add(-o.size)
	queue.Append(o.Reply)
}
