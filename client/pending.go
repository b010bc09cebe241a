package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/timeouts"
	"example.com/cascade/internal/serving/routing"
)

// The time between two attempts of a pending payment is about half of its age, within these bounds.
// A node answers at once while a channel is stalled. A retryThrottle then skips most attempts.
const (
	pendingRetryInterval    = 100 * time.Millisecond
	maxPendingRetryInterval = 5 * time.Second
)

// executePayments executes count commands, and repeats each one until its reply is not "pending" or the call ends.
func (c *Client) executePayments(ctx context.Context, count int, buildCommand func(index int) []string) []request {
	requests, sentAt, deadline := make([]request, count), time.Now(), c.computeDeadline(ctx)
	for index := range requests {
		requests[index].addCommand(buildCommand(index))
	}
	c.executeUntil(ctx, deadline, requests)
	var pendingIndexes []int
	for index := range requests {
		if requests[index].isPending() {
			pendingIndexes, requests[index].answeredAt = append(pendingIndexes, index), time.Now()
		}
	}
	for startedAt := sentAt; len(pendingIndexes) > 0; {
		interval := max(pendingRetryInterval, routing.AddJitter(min(max(time.Since(startedAt)/2, pendingRetryInterval), maxPendingRetryInterval)))
		c.sleep(ctx, min(time.Until(sentAt.Add(interval)), time.Until(deadline)))
		if cause := c.findStopCause(ctx, deadline); cause != nil {
			for _, index := range pendingIndexes {
				requests[index].pendingErr = fmt.Errorf("%w: %w: %w", ErrUncertain, ErrPending, cause)
			}
			break
		}
		// Once one of a batch has its result, the others follow without another pause.
		for skipped, hasResult := slices.Clone(pendingIndexes), true; len(skipped) > 0 && hasResult; {
			var admitted []int
			skipped = slices.DeleteFunc(skipped, func(index int) bool {
				isAdmitted := c.getRetryThrottle(buildCommand(index)).admit(time.Now(), requests[index].answeredAt)
				if isAdmitted {
					admitted = append(admitted, index)
				}
				return isAdmitted
			})
			sentAt, hasResult = c.repeatPayments(ctx, deadline, requests, admitted, buildCommand)
		}
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool { return !requests[index].isPending() })
	}
	return requests
}

// repeatPayments repeats the requests at indexes. It returns when the pause before their next attempt begins, and whether one is no longer pending.
func (c *Client) repeatPayments(ctx context.Context, deadline time.Time, requests []request, indexes []int, buildCommand func(index int) []string) (pausedAt time.Time, hasResult bool) {
	if pausedAt = time.Now(); len(indexes) == 0 {
		return pausedAt, false
	}
	repetitions, throttles := make([]request, len(indexes)), make([]*retryThrottle, len(indexes))
	for offset, index := range indexes {
		command := buildCommand(index)
		repetitions[offset].addCommand(command)
		throttles[offset] = c.getRetryThrottle(command)
	}
	c.executeUntil(ctx, deadline, repetitions)
	now := time.Now()
	for offset, index := range indexes {
		repeated := &requests[index]
		if repeated.takeResult(&repetitions[offset]); routing.IsOverload(repetitions[offset].Reply) {
			pausedAt = now.Add(timeouts.Default.CreditTimeout) // The refusal has skipped the node's wait for the credit.
		}
		throttles[offset].recordReply(now, repeated.isPending())
		repeated.answeredAt, hasResult = now, hasResult || !repeated.isPending()
	}
	return pausedAt, hasResult
}

// sleep returns early if ctx ends or the client is closed.
func (c *Client) sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	case <-c.lifetime.Done():
	}
}

// isPending reports whether the reply is an array that starts with "pending".
func (r *request) isPending() bool { return resp.IsPending(r.Reply) }

// takeResult replaces a pending reply. An error that is not stored says nothing about the payment, which stays pending.
func (r *request) takeResult(repetition *request) {
	if len(repetition.Reply) > 0 && routing.IsStoredResult(repetition.Reply) {
		r.Reply, r.reply, r.MayHaveExecuted = repetition.Reply, repetition.reply, true
	}
}

func (r *request) parsePendingReceipt() (receipt Receipt) {
	if elements, err := routing.ParseArray(r.reply, 2); err == nil {
		receipt.Token, _ = parseTokenMessage(elements[1])
	}
	return receipt
}
