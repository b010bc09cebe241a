package election

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"example.com/cascade/internal/base/pacing"
	"example.com/cascade/internal/model/durability"
)

// MinReturnDelay is the least time for which the primary region must have worked before a primary
// outside it hands over. Each shard waits up to twice as long, so that it sees on which hosts the earlier ones have landed.
const MinReturnDelay = 5 * time.Second

// regionPingInterval paces the measurement of the links to other regions.
const regionPingInterval = 100 * time.Millisecond

// regionReturn measures how long a primary outside the primary region has had a possible successor inside it.
type regionReturn struct{ readyDuration time.Duration }

func (r *regionReturn) tick(v *View, leadership Leadership, elapsed time.Duration) {
	r.readyDuration += elapsed
	if v.Self.Region == v.Plan.PrimaryRegion || !slices.ContainsFunc(leadership.Followers, v.isReturnCandidate) {
		r.readyDuration = 0
	}
}

func (r *regionReturn) isDue(v *View) bool {
	return r.readyDuration >= MinReturnDelay &&
		r.readyDuration >= MinReturnDelay+time.Duration(xxhash.Sum64String(fmt.Sprint(v.PromisedEpoch, v.getID()))%uint64(MinReturnDelay))
}

// isReturnCandidate reports whether f is a reachable member of the ack set in the primary region.
func (v *View) isReturnCandidate(f Follower) bool {
	return f.Member.Region == v.Plan.PrimaryRegion && f.IsReachable &&
		slices.ContainsFunc(v.Membership.Current.AckSet, f.AnswersFor)
}

// chooseReturnTarget returns the best voter of the primary region that would serve at once and at full speed, or "".
func (e *Elector) chooseReturnTarget(v *View, leadership Leadership) string {
	successors := e.rankFollowers(v, leadership, func(f Follower) bool {
		// Without any lag, Follower.CurrentAt is up to two round trips, or two commits, old.
		delay := max(e.leader.regionLinks.roundTrips[f.Member.ID], e.leader.quorum.GetWait(v.Now))
		isCurrent := f.Synced > 0 && v.Now-f.CurrentAt <= 2*delay+e.timeouts.ElectionTimeout
		// If no follower has been healthy lately, the primary region is no worse than any other.
		isHealthy := f.Penalty == PenaltyNone || f.Penalty == PenaltyUnhealthy && v.Now >= e.leader.healthyFollowerUntil
		return v.isReturnCandidate(f) && isCurrent && isHealthy && !f.Condition.IsCold
	})
	if len(successors) == 0 {
		return ""
	}
	return successors[0].ID
}

// ProposeRegionProxy reports that this primary withholds its replies only because it does not hear another region, which voter id does (R1).
func (e *Elector) ProposeRegionProxy(v *View, id string) {
	if canServeWriter(v, v.GetLeadership(), id) {
		e.leader.regionProxy = id
	}
}

// regionLinks holds a leader's smoothed round trip to each member in another region.
type regionLinks struct {
	roundTrips map[string]time.Duration
	ping       pacing.Pacer
}

// record limits what one answer adds, so that a stall of either end barely counts.
func (l *regionLinks) record(id string, roundTrip time.Duration) {
	if l.roundTrips == nil {
		return
	}
	if previous, found := l.roundTrips[id]; found && roundTrip > previous {
		roundTrip = previous + min(roundTrip-previous, previous+timerResolution)/4
	} else if found {
		roundTrip = (previous + roundTrip) / 2
	}
	l.roundTrips[id] = roundTrip
}

func (l *regionLinks) tick(v *View, pings *sentPings, actions *Actions) {
	if !v.hasRegionRule() && (v.Plan.PrimaryRegion == "" || v.Self.Region == v.Plan.PrimaryRegion) || !l.ping.TryAcquire(v.Now, regionPingInterval) {
		return
	}
	if l.roundTrips == nil {
		l.roundTrips = map[string]time.Duration{}
	}
	for _, member := range v.Membership.Current.AckSet {
		if member.Region != v.Self.Region {
			actions.send(pings.build(v.getExactTime(), nil), member.ID)
		}
	}
}

// getLongest returns the longest round trip to a member.
func (l *regionLinks) getLongest(v *View) (roundTrip time.Duration) {
	for _, member := range v.Membership.Current.AckSet {
		roundTrip = max(roundTrip, l.roundTrips[member.ID])
	}
	return roundTrip
}

func (v *View) hasRegionRule() bool { return v.Membership.Current.Rule == durability.RegionMajority }

// getRegionAllowance returns about four round trips between the voters of a shard under RegionMajority, or else 0.
// Only the primary measures them while it works, so the others take them from the timeout that it has stated.
func (e *Elector) getRegionAllowance(v *View) time.Duration {
	if !v.hasRegionRule() {
		return 0
	}
	return cmp.Or(e.lastTimeout, e.timeouts.FailureTimeout)
}
