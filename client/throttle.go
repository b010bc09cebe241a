package client

import (
	"sync"
	"time"
)

// retryThrottle keeps the repetitions of pending payments to a stalled shard from growing with their number. While
// the last repetition has found its payment pending, one in each pendingRetryInterval asks for all. It is safe for concurrent use.
type retryThrottle struct {
	mutex sync.Mutex
	// nextProbeAt is zero unless the last repetition has found its payment pending.
	nextProbeAt time.Time
}

func (c *Client) getRetryThrottle(command []string) *retryThrottle {
	const toKeyIndex = 3
	if command[0] == "TRANSFER" || command[0] == "CAPTURE" {
		return &c.getShard(c.ShardIndex(command[toKeyIndex])).creditThrottle
	}
	return &c.transactionThrottle
}

// admit reports whether a payment whose last attempt has ended at answeredAt is repeated
// now. Others may be pending for a cause that it does not share, so it is after maxPendingRetryInterval.
func (t *retryThrottle) admit(now, answeredAt time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case t.nextProbeAt.IsZero():
	case now.Before(t.nextProbeAt):
		return now.Sub(answeredAt) >= maxPendingRetryInterval
	default:
		t.nextProbeAt = now.Add(pendingRetryInterval)
	}
	return true
}

// recordReply follows each repetition.
func (t *retryThrottle) recordReply(now time.Time, isPending bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !isPending {
		t.nextProbeAt = time.Time{}
	} else if t.nextProbeAt.IsZero() {
		t.nextProbeAt = now
	}
}
