// Package hedge sends an idempotent request to interchangeable servers so that
// a dead or silent one costs a short delay, not a timeout.
package hedge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Policy says where and when attempts are made.
type Policy struct {
	// TargetCount is the number of servers.
	TargetCount int
	// Preferred holds the index of the server to try first. Do sets it to the
	// server that answers.
	Preferred *atomic.Int32
	// Delay is the time after which the next server is tried as well. Earlier
	// attempts go on, so a server that is merely slow can still answer.
	Delay time.Duration
	// MaxAttempts limits the attempts, which cycle through the servers.
	MaxAttempts int
	// IsFinal, unless nil, reports whether an error is an answer.
	IsFinal func(error) bool
}

// Do returns the first answer of attempt, and cancels the other attempts. A
// failure starts the next attempt at once, unless every server has been tried.
func Do[T any](ctx context.Context, policy Policy, attempt func(ctx context.Context, index int) (T, error)) (T, error) {
	var zero T
	if policy.TargetCount == 0 {
		return zero, errors.New("no server is configured")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	type outcome struct {
		index int
		value T
		err   error
	}
	outcomes := make(chan outcome, policy.MaxAttempts)
	timer := time.NewTimer(policy.Delay)
	defer timer.Stop()
	firstIndex, startedCount := int(policy.Preferred.Load()), 0
	startAttempt := func() {
		if startedCount == policy.MaxAttempts {
			return
		}
		index := (firstIndex + startedCount) % policy.TargetCount
		startedCount++
		timer.Reset(policy.Delay)
		go func() {
			value, err := attempt(ctx, index)
			outcomes <- outcome{index, value, err}
		}()
	}

	startAttempt()
	lastErrors := make([]error, policy.TargetCount)
	for failedCount := 0; failedCount < policy.MaxAttempts; {
		select {
		case <-timer.C:
			startAttempt()
		case <-ctx.Done():
			return zero, errors.Join(fmt.Errorf("%w after attempt_count=%d", ctx.Err(), startedCount), errors.Join(lastErrors...))
		case result := <-outcomes:
			if result.err == nil || (policy.IsFinal != nil && policy.IsFinal(result.err)) {
				policy.Preferred.Store(int32(result.index))
				return result.value, result.err
			}
			failedCount++
			lastErrors[result.index] = result.err
			if startedCount < policy.TargetCount {
				startAttempt()
			}
		}
	}
	return zero, errors.Join(lastErrors...)
}

// CallAll returns the result of call for each of targets, from concurrent calls.
// Any number of silent servers then costs one timeout.
func CallAll[Target, Result any](targets []Target, call func(Target) Result) []Result {
	results := make([]Result, len(targets))
	var calls sync.WaitGroup
	for index, target := range targets {
		calls.Go(func() { results[index] = call(target) })
	}
	calls.Wait()
	return results
}
