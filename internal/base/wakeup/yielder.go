package wakeup

import (
	"runtime"
	"time"
)

const yieldInterval = 2 * time.Millisecond

// Yielder shortens the time slice of a loop that does not block under load.
//
// A goroutine that the loop wakes is queued on the loop's own processor. If no
// other is idle, it waits until Go preempts the loop after 10 to 20 ms, which is
// long enough for a primary to miss its heartbeats (journal/overload.md).
type Yielder struct{ yieldedAt time.Time }

// YieldIfDue lets those goroutines run, at most once in each yieldInterval.
func (y *Yielder) YieldIfDue() {
	if y.yieldedAt.IsZero() {
		y.Restart()
	} else if time.Since(y.yieldedAt) >= yieldInterval {
		runtime.Gosched()
		y.Restart()
	}
}

// Restart begins a new interval, after the loop has blocked.
func (y *Yielder) Restart() { y.yieldedAt = time.Now() }
