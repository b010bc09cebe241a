package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/commandspec"
	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
)

// request is a command or a transaction for a primary. It must be safe to execute twice.
type request struct {
	routing.Request
	slot   int
	hasKey bool
	// Both are nil unless the request has been submitted.
	shard  *shard
	stream *routing.Stream
	reply  Reply
	// sizeErr is set if a node would close the connection, which other calls share, at one of the commands.
	sizeErr error
	// pendingErr is set if the call has ended while reply was "pending".
	pendingErr error
	// answeredAt is when the last attempt has ended, if reply is "pending".
	answeredAt time.Time
}

// shardCall is the part of a call that goes to one shard.
type shardCall struct {
	stream *routing.Stream
	batch  routing.Batch
	// overloadReply is nil unless the part is refused without being sent.
	overloadReply []byte
}

// addCommand appends command, and routes the request by its key, which is command[1].
func (r *request) addCommand(command []string) {
	size := 0
	for _, argument := range command {
		size += len(argument)
	}
	if size > resp.MaxRequestSize || len(command) > resp.MaxArgumentCount {
		r.sizeErr = fmt.Errorf("a command of size=%d and argument_count=%d exceeds the limit of %d bytes or %d arguments",
			size, len(command), resp.MaxRequestSize, resp.MaxArgumentCount)
	} else if !lacksKey(command) {
		flags := commandspec.GetFlags(command[0])
		r.VerifiesFraming = flags&commandspec.FlagElementRange != 0
		r.IsWrite, r.IsIdempotent = r.IsWrite || flags&commandspec.FlagWrite != 0, true
		r.HasRequestID = command[0] == "ATOMIC" || command[0] == "IDEMPOTENT"
		r.slot, r.hasKey = hashslot.Compute([]byte(command[1])), true
		r.SetSlot(r.slot)
		r.AppendStrings(command...)
	}
}

// execute runs requests on the primaries of their shards, in order on each, and sets every reply.
func (c *Client) execute(ctx context.Context, requests []request) {
	c.executeUntil(ctx, c.computeDeadline(ctx), requests)
}

// computeDeadline returns when a call that starts now gives up.
func (c *Client) computeDeadline(ctx context.Context) time.Time {
	deadline := time.Now().Add(c.options.RetryTimeout)
	if callerDeadline, hasDeadline := ctx.Deadline(); hasDeadline && callerDeadline.Before(deadline) {
		return callerDeadline
	}
	return deadline
}

func (c *Client) executeUntil(ctx context.Context, deadline time.Time, requests []request) {
	isOpen := c.tryBeginCall()
	if isOpen {
		defer c.calls.Done()
	}
	var unfinishedCount atomic.Int64
	unfinishedCount.Store(int64(len(requests)) + 1)
	finished := make(chan struct{})
	countFinished := func() {
		if unfinishedCount.Add(-1) == 0 {
			close(finished)
		}
	}
	getDeadline := func() time.Time { return deadline }
	slots := c.cluster.GetSlots() // One map puts all requests for a key on one stream, which keeps their order through a split.
	calledAt, parts := time.Now(), map[*shard]*shardCall{}
	for index := range requests {
		request := &requests[index]
		if !isOpen || !request.hasKey || request.sizeErr != nil || ctx.Err() != nil {
			countFinished()
			continue
		}
		if request.shard = c.getShard(slots.GetOwner(request.slot)); parts[request.shard] == nil {
			stream, release := request.shard.acquireStream()
			defer release()
			parts[request.shard] = &shardCall{stream: stream, overloadReply: stream.CheckBacklog()}
		}
		part := parts[request.shard]
		request.stream, request.OnComplete, request.GetDeadline = part.stream, countFinished, getDeadline
		request.IsAwaited, request.CalledAt = true, calledAt
		if part.batch.Add(&request.Request); part.overloadReply != nil {
			request.RefuseForOverload(part.overloadReply)
			countFinished()
		} else {
			part.stream.Submit(&request.Request)
		}
	}
	countFinished()

	cause := c.waitForReplies(ctx, deadline, finished)
	// Canceling the last request first leaves no gap among those that execute.
	for index := len(requests) - 1; cause != nil && index >= 0; index-- {
		request := &requests[index]
		if request.stream != nil && request.stream.Cancel(&request.Request, errorcode.ClusterDown, fmt.Sprintf("shard=%d has not answered", request.shard.index)) {
			countFinished()
		}
	}
	<-finished
	for index := range requests {
		requests[index].decodeReply(cause)
	}
}

// waitForReplies returns the reason to give up on unanswered requests, or nil.
func (c *Client) waitForReplies(ctx context.Context, deadline time.Time, finished <-chan struct{}) error {
	timer := time.NewTimer(time.Until(deadline))
	defer timer.Stop()
	select {
	case <-finished:
	case <-ctx.Done():
	case <-timer.C:
	}
	return c.findStopCause(ctx, deadline)
}

// findStopCause returns the reason for which a call must end now, or nil.
func (c *Client) findStopCause(ctx context.Context, deadline time.Time) error {
	switch callerDeadline, _ := ctx.Deadline(); {
	case c.lifetime.Err() != nil:
		return ErrClosed
	case ctx.Err() != nil, time.Now().Before(deadline):
		return ctx.Err()
	case deadline.Equal(callerDeadline):
		return context.DeadlineExceeded
	default:
		return fmt.Errorf("RetryTimeout=%s expired", c.options.RetryTimeout)
	}
}

// decodeReply sets reply. If the request has no result of its own, that is because of cause.
func (r *request) decodeReply(cause error) {
	switch code := routing.ParseErrorCode(r.Reply); {
	case r.sizeErr != nil:
		r.reply = valkey.NewErrorResult(r.sizeErr)
	case !r.hasKey:
		r.reply = valkey.NewErrorResult(errNoKey)
	case r.stream == nil:
		r.reply = valkey.NewErrorResult(cause)
	case cause != nil && (code == errorcode.ClusterDown || code == errorcode.Unavailable || code == errorcode.Uncertain):
		r.reply = valkey.NewErrorResult(fmt.Errorf("%w: %w", cause, wrapError(routing.DecodeReply(r.Reply)).Error()))
	default:
		r.reply = wrapError(routing.DecodeReply(r.Reply))
	}
}
