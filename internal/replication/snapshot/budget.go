package snapshot

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
)

// budget is a donor's use of the node's bandwidth limiter (T5). Its streams wait
// one at a time, so that together they take no larger share than one replica
// that catches up from the log. A nil budget is unlimited.
type budget struct {
	limiter *rate.Limiter
	waiter  *semaphore.Weighted
}

func newBudget(limiter *rate.Limiter) *budget {
	if limiter == nil || limiter.Limit() == rate.Inf {
		return nil
	}
	return &budget{limiter, semaphore.NewWeighted(1)}
}

// acquire waits for up to size bytes, and returns how many may be sent.
func (b *budget) acquire(ctx context.Context, size int) (int, error) {
	if b == nil {
		return size, nil
	}
	if err := b.waiter.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer b.waiter.Release(1)
	size = min(size, max(b.limiter.Burst(), 1))
	return size, b.limiter.WaitN(ctx, size)
}
