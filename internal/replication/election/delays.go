package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/timeouts"
)

// This file tells a slow disk or link from a failed one, so that no timeout stops a quorum that works (F9).

const (
	// A write counts as slow from minSlowWrite on, and as hung after hungWriteTimeout plus delayFactor times the previous ones.
	minSlowWrite     = 20 * time.Millisecond
	hungWriteTimeout = 8 * time.Second
	delayFactor      = timeouts.RoundTripsPerTimeout
	// pongLifetime is how long a Pong describes its sender. Pings do not wait for answers, so no latency spaces the answers.
	pongLifetime = 500 * time.Millisecond
)

// DiskProgress is what a voter has made durable of the things that its votes and acknowledgements wait for.
type DiskProgress struct {
	Synced        gtid.Sequence
	PromisedEpoch gtid.Epoch
	// IsWriting is true while more of either, or a truncation, is outstanding.
	IsWriting bool
}

// DiskMonitor measures a voter's own writes.
type DiskMonitor struct {
	progress DiskProgress
	// The present write began at startedAt. previousDuration is a decaying peak of the earlier ones.
	startedAt, previousDuration time.Duration
}

// Observe takes the disk's progress at time now.
func (m *DiskMonitor) Observe(now time.Duration, progress DiskProgress) {
	if progress == m.progress {
		return
	}
	if m.progress.IsWriting {
		m.previousDuration = max(now-m.startedAt, m.previousDuration/2)
	}
	m.progress, m.startedAt = progress, now
}

// IsInSlowWrite reports whether the voter waits for a write that is slow, but has not hung.
func (m *DiskMonitor) IsInSlowWrite(now time.Duration) bool {
	age := now - m.startedAt
	return m.progress.IsWriting && age >= minSlowWrite && age < hungWriteTimeout+delayFactor*m.previousDuration
}

// Delays holds what the latest Pong of each voter says of its link and its disk.
type Delays []delay

type delay struct {
	id                    string
	roundTrip, answeredAt time.Duration
	isInSlowWrite         bool
}

// RecordPong reports that id has answered the ping sent at sentAt.
func (d *Delays) RecordPong(id string, sentAt, now time.Duration, isInSlowWrite bool) {
	latest := delay{id: id, roundTrip: max(now-sentAt, 0), answeredAt: now, isInSlowWrite: isInSlowWrite}
	*d = append(slices.DeleteFunc(*d, func(old delay) bool { return old.id == id }), latest)
}

// Expire forgets the voters that no longer answer.
func (d *Delays) Expire(now time.Duration) {
	*d = slices.DeleteFunc(*d, func(old delay) bool { return now-old.answeredAt > pongLifetime })
}

// IsInSlowWrite returns the last DiskMonitor.IsInSlowWrite of voter id.
func (d Delays) IsInSlowWrite(id string) bool {
	return slices.ContainsFunc(d, func(other delay) bool { return other.id == id && other.isInSlowWrite })
}

// GetLinkAllowance returns what a timeout must add for an answer from every voter that is known to answer.
func (d Delays) GetLinkAllowance() time.Duration {
	var roundTrip time.Duration
	for _, voter := range d {
		roundTrip = max(roundTrip, voter.roundTrip)
	}
	return delayFactor * roundTrip
}
