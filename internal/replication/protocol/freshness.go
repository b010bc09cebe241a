package protocol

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

func (i Instant) add(duration time.Duration) Instant { return i + Instant(duration) }

func (i Instant) subtract(earlier Instant) time.Duration { return time.Duration(i - earlier) }

// ClockSample relates a child's clock to its parent's: the child's had reached
// Child before the parent's showed Parent. A delay or a pause between the two
// readings only makes the child's data seem older (T7).
type ClockSample struct {
	Feed          FeedID
	Child, Parent Instant
}

// translate returns an Instant that the child's clock had reached when the parent's showed at.
func (s ClockSample) translate(at Instant) Instant {
	if at == 0 {
		return 0
	}
	elapsed := at.subtract(s.Parent)
	return s.Child.add(elapsed - elapsed.Abs()/driftDivisor)
}

// historyEnd says that no sequence above commit was committed before at.
type historyEnd struct {
	commit gtid.Sequence
	at     Instant
}

// freshness bounds the age of a node's committed log, on its own monotonic clock (T7).
type freshness struct {
	// currentAt is the latest time at which the log is known to have held the whole committed history.
	currentAt Instant
	// pending holds ends that the log has yet to reach, oldest first. They are
	// spaced in proportion to their age, so their number grows with the logarithm of the lag.
	pending []historyEnd
}

// observe takes an end of the history, and the commit sequence of this node's log.
func (f *freshness) observe(end historyEnd, commit gtid.Sequence) {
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

func (r *Replica) readClock() Instant { return ClockOrigin.add(r.options.ReadClock()) }

// getStaleness returns the age of the committed log at the last Tick, or 0 if it has never been current.
func (r *Replica) getStaleness() time.Duration {
	if r.freshness.currentAt == 0 {
		return 0
	}
	return r.tickClock.subtract(r.freshness.currentAt)
}

// observeHistoryEnd takes the time at which the sender of shipment was last current.
func (r *Replica) observeHistoryEnd(shipment Shipment) {
	at := shipment.CurrentAt
	r.freshness.observe(historyEnd{commit: shipment.Commit, at: min(at, r.readClock())}, r.commit)
	if at != 0 {
		r.primaryClockOffset = time.Unix(0, shipment.Stamp.UnixNano).Sub(r.convertToTime(at))
	}
}

// GetTransitTime returns about how long ago a shipment with state was sent, or 0 if it does not say.
func (r *Replica) GetTransitTime(state FeedState) time.Duration {
	if state.SentAt == 0 {
		return 0
	}
	return r.readClock().subtract(state.SentAt)
}

// sampleClock takes a reading of the clock of f's child, which has just arrived.
func (r *Replica) sampleClock(f *feed, childClock Instant) {
	if childClock <= f.clock.Child {
		return
	}
	f.clock = ClockSample{Feed: f.id, Child: childClock, Parent: r.readClock()}
	r.clockSamples = make([]ClockSample, len(r.feeds))
	for index, other := range r.feeds {
		r.clockSamples[index] = other.clock
	}
}

// convertToTime keeps the monotonic reading of the time that Tick was given, so
// the age of the result does not depend on the wall clock.
func (r *Replica) convertToTime(at Instant) time.Time {
	if at == 0 {
		return time.Time{}
	}
	return r.wallTime.Add(at.subtract(r.tickClock))
}
