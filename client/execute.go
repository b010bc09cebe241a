package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/serving/routing"
)

// request is a command or a transaction for a primary. It must be safe to execute twice.
type request struct {
	routing.Request
	// shard is nil if the command has no key.
	shard  *shard
	stream *routing.Stream
	reply  Reply
}

// addCommand appends command, and routes the request by its key, which is command[1].
func (r *request) addCommand(c *Client, isWrite bool, command []string) {
	if !lacksKey(command) {
		r.IsWrite, r.IsIdempotent, r.shard = isWrite, true, c.shards[c.ShardIndex(command[1])]
		r.AppendStrings(command...)
	}
}

// execute runs requests on the primaries of their shards, in order on each, and sets every reply.
func (c *Client) execute(ctx context.Context, requests []request) {
	var unfinishedCount atomic.Int64
	unfinishedCount.Store(int64(len(requests)) + 1)
	finished := make(chan struct{})
	countFinished := func() {
		if unfinishedCount.Add(-1) == 0 {
			close(finished)
		}
	}
	streams := map[*shard]*routing.Stream{}
	for index := range requests {
		request := &requests[index]
		if request.shard == nil || ctx.Err() != nil {
			countFinished()
			continue
		}
		if streams[request.shard] == nil {
			stream, release := request.shard.acquireStream()
			defer release()
			streams[request.shard] = stream
		}
		request.stream, request.OnComplete = streams[request.shard], countFinished
		request.stream.Submit(&request.Request)
	}
	countFinished()

	cause := c.waitForReplies(ctx, finished)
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
func (c *Client) waitForReplies(ctx context.Context, finished <-chan struct{}) error {
	timer := time.NewTimer(c.options.RetryTimeout)
	defer timer.Stop()
	select {
	case <-finished:
	case <-ctx.Done():
	case <-timer.C:
		return fmt.Errorf("RetryTimeout=%s expired", c.options.RetryTimeout)
	}
	if c.lifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// decodeReply sets reply. If the request has no result of its own, that is because of cause.
func (r *request) decodeReply(cause error) {
	switch code := routing.ParseErrorCode(r.Reply); {
	case r.shard == nil:
		r.reply = valkey.NewErrorResult(errNoKey)
	case r.stream == nil:
		r.reply = valkey.NewErrorResult(cause)
	case cause != nil && (code == errorcode.ClusterDown || code == errorcode.Uncertain):
		r.reply = valkey.NewErrorResult(fmt.Errorf("%w: %w", cause, wrapError(routing.DecodeReply(r.Reply)).Error()))
	default:
		r.reply = wrapError(routing.DecodeReply(r.Reply))
	}
}
