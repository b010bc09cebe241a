package routing

import (
	"math/rand/v2"
	"time"
)

const (
	// The delay before a lost connection is opened again is one part in downtimeDivisor of the time since its loss, within
	// these bounds. A voter needs longer than that to catch up, so its clients are connected before it can be elected.
	minRedialDelay  = 250 * time.Millisecond
	maxRedialDelay  = 2 * time.Second
	downtimeDivisor = 8
)

// redialBackoff paces the attempts to connect to one node. The zero value follows a success.
type redialBackoff struct{ failingSince time.Time }

// recordFailure returns the delay before the next attempt.
func (b *redialBackoff) recordFailure() time.Duration {
	if b.failingSince.IsZero() {
		b.failingSince = time.Now()
	}
	return AddJitter(min(max(time.Since(b.failingSince)/downtimeDivisor, minRedialDelay), maxRedialDelay))
}

// AddJitter returns a random duration from half of maxDuration to maxDuration.
func AddJitter(maxDuration time.Duration) time.Duration { return maxDuration - rand.N(maxDuration/2) }
