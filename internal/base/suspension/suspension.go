// Package suspension measures how long the machine was suspended, which Go's monotonic clock omits.
package suspension

import (
	"sync/atomic"
	"time"
)

// minDuration is above the error of a reading. Shorter suspensions add up until they reach it.
const minDuration = 10 * time.Millisecond

// Tracker is safe for concurrent use.
type Tracker struct {
	readTotal func() time.Duration
	last      atomic.Pointer[observation]
}

// observation is the latest rise of the total.
type observation struct {
	total, increase time.Duration
	observedAt      time.Time
}

// NewTracker returns a Tracker of readTotal, which is ReadTotal outside of tests.
func NewTracker(readTotal func() time.Duration) *Tracker {
	t := &Tracker{readTotal: readTotal}
	t.last.Store(&observation{total: readTotal()})
	return t
}

// Poll reads the total again.
func (t *Tracker) Poll() {
	last := t.last.Load()
	if total := t.readTotal(); total-last.total >= minDuration {
		t.last.CompareAndSwap(last, &observation{total, total - last.total, time.Now()})
	}
}

// GetTotal returns the total as of the last Poll. It never decreases.
func (t *Tracker) GetTotal() time.Duration { return t.last.Load().total }

// MeasureSince polls, and returns the length of the last suspension if it may have followed instant.
func (t *Tracker) MeasureSince(instant time.Time) time.Duration {
	t.Poll()
	if last := t.last.Load(); !instant.After(last.observedAt) {
		return last.increase
	}
	return 0
}
