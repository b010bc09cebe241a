package election

import "time"

const (
	// MaxTimeout bounds a raised timeout. A primary that returns within it was replaced on a false alarm.
	MaxTimeout = time.Second
	// The first two false alarms raise the timeout by a quarter each, for firstHold.
	// A further one raises it above the silence that caused it, for repeatedHold.
	firstHold    = 20 * time.Second
	repeatedHold = time.Minute
	// halfLife is how fast the timeout decays after the hold.
	halfLife = 5 * time.Second
)

// Timeout is the silence after which voters suspect the primary. The primary
// announces it, and voters adopt it so that it outlasts a failover (E9).
type Timeout struct {
	Base time.Duration

	raised, announced time.Duration
	holdUntil         time.Duration
}

// Get returns the timeout at time now.
func (t *Timeout) Get(now time.Duration) time.Duration {
	if now < t.holdUntil {
		return max(t.Base, t.raised)
	}
	return max(t.Base, t.raised>>((now-t.holdUntil)/halfLife+1))
}

// RecordFalseAlarm reports that a live primary was replaced after a delay of silence.
func (t *Timeout) RecordFalseAlarm(now, silence time.Duration) {
	current := t.Get(now)
	value := current + t.getStep()
	if current != t.Base && current != t.Base+t.getStep() {
		value = min(max(2*current, silence+silence/2), MaxTimeout)
	}
	t.announced = 0
	t.Adopt(now, value)
}

// Adopt takes the timeout that the primary announces.
func (t *Timeout) Adopt(now, value time.Duration) {
	switch {
	case value <= t.announced:
	case value > t.Base+2*t.getStep():
		t.holdUntil = now + repeatedHold
	default:
		t.holdUntil = now + firstHold
	}
	t.raised, t.announced = value, value
}

// Reset undoes every raise.
func (t *Timeout) Reset() { *t = Timeout{Base: t.Base} }

func (t *Timeout) getStep() time.Duration { return t.Base / 4 }
