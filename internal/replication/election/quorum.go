package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// QuorumMonitor measures how long a leader waits for its followers (F7).
type QuorumMonitor struct {
	commitLag, roundLag LagMeter
	uncommitted         Backlog
	// silence began after the tick at answeredAt. It leaves out the leader's own stalls.
	silence, answeredAt time.Duration
}

// Observe takes the end of the log and the newest round, and how much of each the followers have answered.
func (q *QuorumMonitor) Observe(now time.Duration, last, commit gtid.Sequence, round, confirmedRound uint64) {
	q.commitLag.Observe(now, uint64(last), uint64(commit))
	q.uncommitted.Observe(now, uint64(last), uint64(commit))
	q.roundLag.Observe(now, round, confirmedRound)
}

// Tick reports that the leader has listened for elapsed. hasAnswered says whether a quorum has answered since a time.
func (q *QuorumMonitor) Tick(now, elapsed time.Duration, hasAnswered func(since time.Duration) bool) {
	if q.silence = min(q.silence+elapsed, q.GetPendingWait(now)); q.silence == 0 || hasAnswered(q.answeredAt) {
		q.silence, q.answeredAt = 0, now
	}
}

// ResetSilence forgets how long the leader has waited so far.
func (q *QuorumMonitor) ResetSilence() { q.silence = 0 }

// GetWait returns how long a commit or a confirmation takes now.
func (q *QuorumMonitor) GetWait(now time.Duration) time.Duration {
	return max(q.commitLag.Get(now), q.roundLag.Get(now), q.uncommitted.GetAge(now))
}

// GetPendingWait is GetWait without those that have ended, so that one slow commit counts once.
func (q *QuorumMonitor) GetPendingWait(now time.Duration) time.Duration {
	return max(q.commitLag.getAge(now), q.roundLag.getAge(now), q.uncommitted.GetAge(now))
}

// GetSilence returns how long the leader has waited without hearing a quorum.
func (q *QuorumMonitor) GetSilence() time.Duration { return q.silence }

// GetRoundTrip returns the shortest wait so far, if one has ended. It depends
// on the length of the links, and no stall or false alarm can raise it.
func (q *QuorumMonitor) GetRoundTrip() (roundTrip time.Duration, isMeasured bool) {
	roundTrip = min(q.commitLag.getShortest(), q.roundLag.getShortest())
	return roundTrip, roundTrip < Unavailable
}
