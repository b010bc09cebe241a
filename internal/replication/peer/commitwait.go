package peer

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

const (
	// Commits are delayed if they take minCommitDelay more than 1.5 times their usual wait.
	minCommitDelay = 2 * time.Millisecond
	// From maxUsualWait on, the shard needs its returning voters more than it needs their bandwidth.
	maxUsualWait = 20 * time.Millisecond
	// usualSampleCount is about how many samples the usual wait averages.
	usualSampleCount = 128
)

// commitWaitMeter measures how long this node's frames stay uncommitted, one frame at a time.
type commitWaitMeter struct {
	// sampled is 0 unless the frame that ended the log at sampledAt is uncommitted.
	sampled       gtid.Sequence
	sampledAt     time.Time
	latest, usual time.Duration
	sampleCount   int
}

// observe takes the ends of the log and of its committed prefix. It reads the clock only if a sample ends or begins.
func (m *commitWaitMeter) observe(last, commit gtid.Sequence, readClock func() time.Time) {
	if m.sampled != 0 && (commit >= m.sampled || last < m.sampled) {
		m.sampled, m.latest = 0, readClock().Sub(m.sampledAt)
		m.sampleCount = min(m.sampleCount+1, usualSampleCount)
		m.usual += (min(m.latest, 4*maxUsualWait) - m.usual) / time.Duration(m.sampleCount)
	}
	if m.sampled == 0 && last > commit {
		m.sampled, m.sampledAt = last, readClock()
	}
}

// isDelayed reports whether commits that are usually quick now take much longer.
func (m *commitWaitMeter) isDelayed(now time.Time) bool {
	wait := m.latest
	if m.sampled != 0 {
		wait = max(wait, now.Sub(m.sampledAt))
	}
	return m.usual < maxUsualWait && wait > m.usual*3/2+minCommitDelay
}

func (t *Transport) areCommitsDelayed(now time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.commitWait.isDelayed(now)
}
