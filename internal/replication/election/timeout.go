package election

import "time"

const (
	// MaxTimeout bounds a raised timeout. A primary that returns within it was replaced on a false alarm.
	MaxTimeout = time.Second
	// A first false alarm raises the timeout slightly, for firstHold. A repeated
	// one raises it above the silence that caused it, for repeatedHold.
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
	value := t.getFirstRaise()
	if current := t.Get(now); current > t.Base {
		value = min(max(2*current, silence+silence/2), MaxTimeout)
	}
	t.announced = 0
	t.Adopt(now, value)
}

// Adopt takes the timeout that the primary announces.
func (t *Timeout) Adopt(now, value time.Duration) {
	switch {
	case value <= t.announced:
	case value > t.getFirstRaise():
		t.holdUntil = now + repeatedHold
	default:
		t.holdUntil = now + firstHold
	}
	t.raised, t.announced = value, value
}

func (t *Timeout) getFirstRaise() time.Duration { return t.Base + t.Base/4 }
