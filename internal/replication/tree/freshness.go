package tree

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// ClockOrigin is the Instant of a process's start. It keeps every earlier time above zero.
	ClockOrigin Instant = 1 << 60
	// clockSampleInterval paces the clock readings that a child sends to its parent.
	clockSampleInterval = time.Second
	// driftDivisor bounds the difference between two clocks' rates at 0.1%,
	// twice the most by which NTP slews one.
	driftDivisor = 1000
	// pendingResolution is the number of intervals into which a node that is behind divides its lag.
	pendingResolution = 64
)

// Instant is a reading of one process's monotonic clock, in nanoseconds. Zero means never.
type Instant int64

// Add returns the Instant that is duration later.
func (i Instant) Add(duration time.Duration) Instant { return i + Instant(duration) }

// Subtract returns the time since earlier.
func (i Instant) Subtract(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// ClockReading relates a process's monotonic clock to its wall clock.
type ClockReading struct {
	Instant  Instant
	WallTime time.Time
}

// ConvertToTime keeps the monotonic reading of WallTime, so the age of the result does not depend on the wall clock.
func (c ClockReading) ConvertToTime(at Instant) time.Time {
	if at == 0 {
		return time.Time{}
	}
	return c.WallTime.Add(at.Subtract(c.Instant))
}

// ClockSample relates a child's clock to its parent's: the child's had reached
// Child before the parent's showed Parent. A delay or a pause between the two
// readings only makes the child's data seem older (T7).
type ClockSample struct {
	Downstream    DownstreamID
	Child, Parent Instant
}

// translate returns an Instant that the child's clock had reached when the parent's showed at.
func (s ClockSample) translate(at Instant) Instant {
	if at == 0 {
		return 0
	}
	elapsed := at.Subtract(s.Parent)
	return s.Child.Add(elapsed - elapsed.Abs()/driftDivisor)
}

// historyEnd says that no sequence above commit was committed before at.
type historyEnd struct {
	commit gtid.Sequence
	at     Instant
}

// Freshness bounds the age of a node's committed log, on its own monotonic clock (T7).
type Freshness struct {
	// currentAt is the latest time at which the log is known to have held the whole committed history.
	currentAt Instant
	// pending holds ends that the log has yet to reach, oldest first. They are
	// spaced in proportion to their age, so their number grows with the logarithm of the lag.
	pending     []historyEnd
	stamp       Stamp
	clockOffset time.Duration
}

// observe takes an end of the history, and the commit sequence of this node's log.
func (f *Freshness) observe(end historyEnd, commit gtid.Sequence) {
	for len(f.pending) > 0 && f.pending[0].commit <= commit {
		f.currentAt, f.pending = max(f.currentAt, f.pending[0].at), f.pending[1:]
	}
	switch count := len(f.pending); {
	case end.commit <= commit:
		f.currentAt = max(f.currentAt, end.at)
	case end.at <= f.currentAt:
	case count == 0 || end.at-f.pending[count-1].at > max(end.at-f.pending[0].at, 0)/pendingResolution:
		f.pending = append(f.pending, end)
	}
}

// GetCurrentAt returns the latest time at which the log is known to have held the whole committed history, or 0.
func (f *Freshness) GetCurrentAt() Instant { return f.currentAt }

// GetStamp returns the newest confirmation of a primary at which the committed log was complete.
func (f *Freshness) GetStamp() Stamp { return f.stamp }

// GetClockOffset returns about how far the primary's wall clock is ahead of this node's.
func (f *Freshness) GetClockOffset() time.Duration { return f.clockOffset }

// Confirm records that a primary's own log, committed up to commit, held the whole history at time at.
func (f *Freshness) Confirm(commit gtid.Sequence, at Instant, stamp Stamp) {
	f.observe(historyEnd{commit: commit, at: at}, commit)
	f.raiseStamp(stamp)
}

// Forget makes the log count as never current.
func (f *Freshness) Forget() { f.currentAt, f.pending = 0, nil }

// ForgetPending drops the ends of the history that the log has yet to reach.
func (f *Freshness) ForgetPending() { f.pending = nil }

func (f *Freshness) raiseStamp(stamp Stamp) {
	if stamp.isAfter(f.stamp) {
		f.stamp = stamp
	}
}

// getStaleness returns the age of the committed log, or 0 if it has never been current.
func (f *Freshness) getStaleness(now Instant) time.Duration {
	if f.currentAt == 0 {
		return 0
	}
	return now.Subtract(f.currentAt)
}
