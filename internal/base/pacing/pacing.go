// Package pacing spaces the repetitions of an action in a state machine that has no clock of its own.
package pacing

import "time"

// Pacer is the schedule of one action. Its zero value is due at once.
type Pacer struct{ DueAt time.Duration }

// TryAcquire reports whether the action is due, and if so schedules the next one.
func (p *Pacer) TryAcquire(now, interval time.Duration) bool {
	if now < p.DueAt {
		return false
	}
	p.DueAt = now + interval
	return true
}
