package server

import (
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/command"
)

// maxClockWait is how long holds wait for the first readings of the voters' clocks. It counts
// from the first that has waited, so that holds cannot keep delaying the other requests of a shared connection.
const maxClockWait = time.Second

// waitForClock spares a HOLD the refusal of a primary that has just started, before format version 6.
func (r *router) waitForClock(call *command.Call) {
	const pollInterval = 2 * time.Millisecond
	for call.HasHold() && r.server.executor.IsServing() && !r.server.executor.HasHoldClock() {
		r.server.clockAwaitedAt.CompareAndSwap(nil, new(time.Now()))
		if time.Since(*r.server.clockAwaitedAt.Load()) >= maxClockWait {
			return
		}
		if r.pipeline.detach(); !wakeup.Sleep(r.ctx, pollInterval) {
			return
		}
	}
}
