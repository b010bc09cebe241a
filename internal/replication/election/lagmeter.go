package election

import (
	"cmp"
	"time"
)

// LagMeter samples how long one counter takes to follow another, such as a log's synced sequence its last.
type LagMeter struct {
	// The running sample began at startedAt and ends at target, if isRunning.
	target    uint64
	startedAt time.Duration
	isRunning bool
	// latest is the last complete sample, which ended at endedAt.
	latest, endedAt time.Duration
	// shortest is 0 until a sample is complete.
	shortest time.Duration
}

// Observe takes both counters at time now.
func (m *LagMeter) Observe(now time.Duration, issued, completed uint64) {
	if m.isRunning && completed >= min(m.target, issued) {
		m.latest, m.endedAt, m.isRunning = now-m.startedAt, now, false
		m.shortest = min(m.getShortest(), max(m.latest, 1))
	}
	if !m.isRunning && completed < issued {
		m.target, m.startedAt, m.isRunning = issued, now, true
	}
}

// Get returns the lag at time now. A complete sample counts for as long as it took.
func (m *LagMeter) Get(now time.Duration) time.Duration {
	if now-m.endedAt <= m.latest {
		return max(m.latest, m.getAge(now))
	}
	return m.getAge(now)
}

// getAge returns that of the running sample, or 0.
func (m *LagMeter) getAge(now time.Duration) time.Duration {
	if !m.isRunning {
		return 0
	}
	return now - m.startedAt
}

func (m *LagMeter) getShortest() time.Duration { return cmp.Or(m.shortest, Unavailable) }
