// Package wakeup ends a goroutine's wait: by a signal that shared state has
// changed, or by a timer that a context can cancel.
package wakeup

// Signal remembers at most one notification. Its one receiver re-reads the
// state after each receive, so no change is missed and no sender blocks.
type Signal chan struct{}

// New returns a Signal without a pending notification.
func New() Signal { return make(Signal, 1) }

// Notify makes the next receive succeed.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Clear drops a pending notification.
func (s Signal) Clear() {
	select {
	case <-s:
	default:
	}
}
