package wakeup

import (
	"context"
	"time"
)

const (
	minPollDelay = time.Millisecond
	maxPollDelay = 32 * time.Millisecond
)

// PollUntil reports whether condition became true before ctx ended. It suits
// a state that changes so often that waking every waiter would cost more.
func PollUntil(ctx context.Context, condition func() bool) bool {
	for delay := minPollDelay; !condition(); delay = min(2*delay, maxPollDelay) {
		if !Sleep(ctx, delay) {
			return false
		}
	}
	return true
}
