package wakeup

import (
	"time"

	"github.com/cenkalti/backoff/v5"
)

// NewBackoff returns delays without jitter that double from minDelay to maxDelay.
func NewBackoff(minDelay, maxDelay time.Duration) *backoff.ExponentialBackOff {
	return &backoff.ExponentialBackOff{InitialInterval: minDelay, MaxInterval: maxDelay, Multiplier: 2}
}
