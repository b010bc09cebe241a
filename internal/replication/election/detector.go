package election

import "time"

// HeartbeatsPerTimeout is how many heartbeats, and ticks, fit into a timeout.
const HeartbeatsPerTimeout = 4

// Detector measures a silence against a timeout (F7). In the zero value it has expired.
//
// Suspicion starts one heartbeat before the timeout expires, so that the
// pre-votes have arrived everywhere by the time that a candidate may run.
type Detector struct{ timeout, remaining time.Duration }

// Tick reports that the node has listened for elapsed.
func (d *Detector) Tick(elapsed time.Duration) { d.remaining -= elapsed }

// Restart ends the silence. sinceTick is the part of the next Tick that has already passed.
func (d *Detector) Restart(timeout, sinceTick time.Duration) {
	d.timeout, d.remaining = timeout, timeout+sinceTick
}

// Expire skips the rest of the timeout.
func (d *Detector) Expire() { d.remaining = min(d.remaining, 0) }

// GetRemaining returns the time until the timeout expires, which is negative afterwards.
func (d *Detector) GetRemaining() time.Duration { return d.remaining }

// GetTimeToSuspicion returns the time until IsSuspecting, which is negative afterwards.
func (d *Detector) GetTimeToSuspicion() time.Duration {
	return d.remaining - d.timeout/HeartbeatsPerTimeout
}

// IsSuspecting reports whether the timeout has expired or is about to.
func (d *Detector) IsSuspecting() bool { return d.GetTimeToSuspicion() <= 0 }

// Backoff counts the epochs that a voter has promised since one was last seen to commit.
type Backoff int

// Scale doubles timeout for each failed attempt, up to limit, so that an election
// finishes on any disks and links.
func (b Backoff) Scale(timeout, limit time.Duration) time.Duration {
	const maxDoublingCount = 8
	return max(timeout, min(timeout<<min(max(b-1, 0), maxDoublingCount), limit))
}
