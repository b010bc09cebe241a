package ackset

import "time"

const (
	// RemovalTimeout is how long a member that does not block commits may be unreachable, or sync nothing.
	RemovalTimeout = 2 * time.Second
	// slowMemberTimeout is how long a reachable member may block commits.
	slowMemberTimeout = time.Second
)

// FollowerHealth is what the primary observes of one follower.
type FollowerHealth struct {
	// IsMember is true if the follower counts in the present ack set.
	IsMember bool
	// IsCaughtUp is true if it acknowledges with little lag.
	IsCaughtUp bool
	// IsAwaited is true if it lacks the oldest uncommitted frames, which the primary has synced.
	IsAwaited bool
	// Silence is the time since its last acknowledgement.
	Silence time.Duration
	// Stall is how long it has lacked frames without syncing any.
	Stall time.Duration
}

// Monitor decides which followers of a running primary have failed.
//
// To a primary with a slow link or processor every follower looks slow or
// silent. A member's failure therefore counts only for as long as other
// followers show that the primary is not its cause.
type Monitor struct {
	// FailureTimeout is the silence after which a follower is unreachable.
	FailureTimeout time.Duration
	// primarySuspectedAt is the last time that the followers did not show that.
	primarySuspectedAt time.Duration
}

// ClassifyFollowers returns the state of each follower. blockedDuration is how
// long the oldest heartbeat or frame has waited. Call it at regular, short intervals.
func (m *Monitor) ClassifyFollowers(now, blockedDuration time.Duration, followers []FollowerHealth) []State {
	if !m.isPrimaryResponsive(followers) {
		m.primarySuspectedAt = now
	}
	states := make([]State, len(followers))
	for index, f := range followers {
		// If the others have confirmed a round that began RemovalTimeout after f was last heard, the primary is not the cause.
		hasMissedRounds := f.Silence-blockedDuration >= RemovalTimeout
		switch {
		case !f.IsMember && f.IsCaughtUp, f.IsMember && !m.hasFailed(f, blockedDuration, now):
			states[index] = StateWorking
		case f.IsMember && !m.hasFailed(f, blockedDuration, now-m.primarySuspectedAt) && !hasMissedRounds:
			states[index] = StateSilent
		default:
			states[index] = StateFailed
		}
	}
	return states
}

// hasFailed reports whether member f has been unreachable, has synced nothing or has
// blocked commits for too long within the last window. A member that only lags has not failed.
func (m *Monitor) hasFailed(f FollowerHealth, blockedDuration, window time.Duration) bool {
	silence, blockedDuration := min(f.Silence, window), min(blockedDuration, window)
	if silence >= m.FailureTimeout {
		return blockedDuration > m.FailureTimeout || silence >= RemovalTimeout
	}
	return f.IsAwaited && blockedDuration > slowMemberTimeout || min(f.Stall, window) >= RemovalTimeout
}

// isPrimaryResponsive reports whether some followers keep up with the primary,
// and either form a majority with it or include every reachable member. One
// follower alone proves nothing, because a saturated link is shared unevenly.
func (m *Monitor) isPrimaryResponsive(followers []FollowerHealth) bool {
	memberCount, currentCount, laggingCount := 1, 0, 0
	for _, f := range followers {
		if f.IsMember {
			memberCount++
		}
		// When the primary stalls, its followers fall silent at slightly different
		// times. The last must stop counting before the first is unreachable.
		if f.IsCaughtUp && f.Silence < m.FailureTimeout/2 {
			currentCount++
		} else if f.IsMember && f.Silence < m.FailureTimeout {
			laggingCount++
		}
	}
	return currentCount > 0 && (laggingCount == 0 || currentCount+1 > memberCount/2)
}
