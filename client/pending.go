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
// A node answers at once while a channel is stalled, so nothing else paces the payments to a dead shard.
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
			pendingIndexes = append(pendingIndexes, index)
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
		repetitions := make([]request, len(pendingIndexes))
		for offset, index := range pendingIndexes {
			repetitions[offset].addCommand(buildCommand(index))
		}
		sentAt = time.Now()
		c.executeUntil(ctx, deadline, repetitions)
		for offset, index := range pendingIndexes {
			if requests[index].takeResult(&repetitions[offset]); routing.IsOverload(repetitions[offset].Reply) {
				sentAt = time.Now().Add(timeouts.Default.CreditTimeout) // The refusal has skipped the node's wait for the credit.
			}
		}
		pendingIndexes = slices.DeleteFunc(pendingIndexes, func(index int) bool { return !requests[index].isPending() })
	}
	return requests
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
