package election

import (
	"slices"
	"time"
)

// This file keeps the primary's role away from virtual machines whose hosts withhold their processors (F8).
// Ticks do not show that: a host withholds single processors, and a timer runs on any (journal/stolen-time.md).

const (
	// A machine is starved beside another if its StolenPercent exceeds twice the other's by stolenPercentMargin.
	stolenPercentMargin = 30
	// delayPerStolenPercent is about what each percent adds to the slowest tenth of a machine's round trips.
	delayPerStolenPercent = 250 * time.Microsecond
	// A primary hands over once it has been starved beside a successor for starvedDuration, which exceeds
	// the age of a report. The load may cause that and follow the role, so each primary stays for minStarvedTenure.
	starvedDuration  = 1500 * time.Millisecond
	minStarvedTenure = 3 * time.Second
)

// IsStarvedBeside reports whether a primary with stolenPercent would hand over to a voter with otherPercent.
func IsStarvedBeside(stolenPercent, otherPercent int) bool {
	return stolenPercent >= 2*otherPercent+stolenPercentMargin
}

// getExcessStolenPercent returns the StolenPercent that counts toward a handover. With many channels, the margin
// rises to a point for each millisecond that they add to it, so that only a host which makes payments late is left.
func getExcessStolenPercent(service Service) int {
	return service.StolenPercent - max(int(estimateChannelCost(service).Milliseconds())-stolenPercentMargin, 0)
}

// starvationMonitor measures for how long a primary has had a possible successor on a better host.
type starvationMonitor struct{ tenure, duration time.Duration }

func (m *starvationMonitor) tick(elapsed time.Duration, stolenPercent int, leadership Leadership) {
	m.tenure, m.duration = m.tenure+elapsed, m.duration+elapsed
	if !slices.ContainsFunc(leadership.Followers, func(f Follower) bool { return hasBetterHost(f, stolenPercent) }) {
		m.duration = 0
	}
}

func (m *starvationMonitor) isDue() bool {
	return m.duration >= starvedDuration && m.tenure >= minStarvedTenure
}

func hasBetterHost(f Follower, stolenPercent int) bool {
	return f.IsReachable && f.Synced > 0 && IsStarvedBeside(stolenPercent, f.Condition.StolenPercent)
}

// chooseVoterOnBetterHost returns the best healthy voter of this region beside which this busy primary has been starved, or "".
func (e *Elector) chooseVoterOnBetterHost(v *View, leadership Leadership) string {
	if !e.leader.starvation.isDue() || v.Now >= e.leader.busyUntil {
		return ""
	}
	successors := e.rankFollowers(v, leadership, func(f Follower) bool {
		return hasBetterHost(f, getExcessStolenPercent(e.health.service)) && f.Member.Region == v.Self.Region &&
			f.Penalty == PenaltyNone && !f.Condition.IsCold && checkSuccessor(v, leadership, f.Member.ID) == nil
	})
	if len(successors) == 0 || successors[0].IsBehind || !successors[0].IsMember {
		return ""
	}
	return successors[0].ID
}

// estimateStolenDelay returns what hosts would add to the latency that f reports, which is of one lucky moment:
// its own, as far as that is worse than this primary's, and that of the voter which completes a quorum.
func (e *Elector) estimateStolenDelay(leadership Leadership, f Follower) time.Duration {
	ownPercent := e.health.service.StolenPercent
	percents := []int{ownPercent}
	for _, other := range leadership.Followers {
		if other.IsReachable && other.Synced > 0 {
			percents = append(percents, other.Condition.StolenPercent)
		}
	}
	slices.Sort(percents)
	const usualQuorumSize = 3
	return delayPerStolenPercent * time.Duration(max(f.Condition.StolenPercent-ownPercent, 0)+percents[min(usualQuorumSize, len(percents))-1])
}

// ListStarvedFollowers returns the followers from which another node would catch up slowly.
func (l Leadership) ListStarvedFollowers() (ids []string) {
	for _, f := range l.Followers {
		if slices.ContainsFunc(l.Followers, func(other Follower) bool { return other.IsCaughtUp && hasBetterHost(other, f.Condition.StolenPercent) }) {
			ids = append(ids, f.Member.ID)
		}
	}
	return ids
}
