package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/valkey-io/valkey-go"

	"example.com/cascade/internal/model/errorcode"
)

// The delay between attempts on the same primary doubles within these bounds.
// A new primary is tried without delay.
const (
	minRetryDelay = 4 * time.Millisecond
	maxRetryDelay = 250 * time.Millisecond
)

var errNoPrimary = errors.New("no primary is known")

// request is a command for a primary. It must be safe to execute twice.
type request struct {
	command []string // The key is command[1].
	// transaction, if set, is sent in place of command. It starts with MULTI and ends with EXEC.
	transaction [][]string
	isWrite     bool

	reply Reply
	// mayHaveExecuted is set once an attempt has ended with an unknown outcome.
	mayHaveExecuted bool
}

// fail sets the final error of a request that has no result of its own.
func (r *request) fail(err error) {
	if r.isWrite && r.mayHaveExecuted {
		err = fmt.Errorf("%w: %w", ErrUncertain, err)
	}
	r.reply = valkey.NewErrorResult(err)
}

// recordAttempt stores the reply to one attempt and reports whether to retry.
func (r *request) recordAttempt(reply Reply) (shouldRetry bool) {
	outcome, err := classifyError(reply.Error())
	r.reply = reply
	if err != nil {
		r.reply = valkey.NewErrorResult(err)
	}
	switch outcome {
	case errorcode.OutcomeRejected, errorcode.OutcomeFailed:
		r.fail(err)
	case errorcode.OutcomeUnknown:
		r.mayHaveExecuted = true
	}
	return outcome == errorcode.OutcomeRetryable || outcome == errorcode.OutcomeUnknown
}

// execute runs requests on the primaries of their shards, in parallel across
// shards, and sets every request's reply.
func (c *Client) execute(ctx context.Context, requests []request) {
	requestsByShard := map[*shard][]*request{}
	for index := range requests {
		request := &requests[index]
		if lacksKey(request.command) {
			request.fail(errNoKey)
			continue
		}
		shard := c.shards[c.ShardIndex(request.command[1])]
		requestsByShard[shard] = append(requestsByShard[shard], request)
	}
	var group sync.WaitGroup
	for shard, shardRequests := range requestsByShard {
		if len(requestsByShard) == 1 {
			shard.execute(ctx, shardRequests)
			return
		}
		group.Go(func() { shard.execute(ctx, shardRequests) })
	}
	group.Wait()
}

// execute sends pending to the primary until each has a final reply, ctx ends
// or the retry timeout expires.
func (s *shard) execute(ctx context.Context, pending []*request) {
	s.startDiscovery()
	deadline := time.Now().Add(s.client.options.RetryTimeout)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		route := s.route.Load()
		if pending = route.attempt(ctx, pending); len(pending) == 0 {
			return
		}
		if delay == maxRetryDelay {
			s.requestRefresh()
		}
		if err := s.waitBeforeRetry(ctx, route, delay, deadline); err != nil {
			for _, request := range pending {
				request.fail(fmt.Errorf("%s on shard=%d: %w; last attempt: %w",
					request.command[0], s.index, err, request.reply.Error()))
			}
			return
		}
		if s.route.Load() != route {
			delay = minRetryDelay / 2
		}
	}
}

// attempt sends pending once and returns the requests to retry.
func (r *route) attempt(ctx context.Context, pending []*request) []*request {
	if r.primary == nil {
		for _, request := range pending {
			request.reply = valkey.NewErrorResult(errNoPrimary)
		}
		return pending
	}
	commands := make([][]string, 0, len(pending))
	for _, request := range pending {
		if request.transaction == nil {
			commands = append(commands, request.command)
		}
		commands = append(commands, request.transaction...)
	}
	replies, retries := r.primary.send(ctx, commands...), pending[:0]
	for _, request := range pending {
		// The error of a command that could not be queued says more than that of EXEC.
		count, index := max(1, len(request.transaction)), 0
		for index < count-1 && replies[index].Error() == nil {
			index++
		}
		if request.recordAttempt(replies[index]) {
			retries = append(retries, request)
		}
		replies = replies[count:]
	}
	return retries
}

// waitBeforeRetry waits for about delay, or until failedRoute is replaced. It
// returns an error if there must be no retry.
func (s *shard) waitBeforeRetry(ctx context.Context, failedRoute *route, delay time.Duration, deadline time.Time) error {
	if time.Now().After(deadline) {
		return fmt.Errorf("RetryTimeout=%s expired", s.client.options.RetryTimeout)
	}
	select {
	case <-failedRoute.replaced:
	case <-time.After(delay/2 + rand.N(delay/2)):
	case <-ctx.Done():
	case <-s.client.lifetime.Done():
	}
	return errors.Join(ctx.Err(), context.Cause(s.client.lifetime))
}
