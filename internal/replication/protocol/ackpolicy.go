package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
)

// followerHealth is what the primary observes of one follower.
type followerHealth struct {
	member durability.Member
	// isPlanned is true for a voter that is not drained.
	isPlanned bool
	// isMember is true if the follower is in the present ack set.
	isMember bool
	// isCaughtUp is true if it acknowledges within maxFollowerLag.
	isCaughtUp bool
	// isAwaited is true if it lacks the oldest uncommitted frames, which the primary has synced.
	isAwaited bool
	// silence is the time since its last acknowledgement.
	silence time.Duration
	// stall is how long it has lacked frames without syncing any.
	stall time.Duration
}

// ackSetView is the input of one decision of an ackSetPolicy.
type ackSetView struct {
	now time.Duration
	// blockedDuration is how long the oldest heartbeat or frame has waited.
	blockedDuration time.Duration
	primary         durability.Member
	followers       []followerHealth
	// plannedMembers holds the members of the present ack set that are voters and not drained.
	plannedMembers []durability.Member
	// isViable reports whether members may form an ack set under the planned rule.
	isViable func(members []durability.Member) bool
	// buildConfiguration applies the planned rule to members.
	buildConfiguration func(members []durability.Member) durability.Configuration
}

// ackSetPolicy decides which members the ack set should have (A1). It does not
// know how a change is carried out.
//
// To a primary with a slow link or processor every follower looks slow or
// silent. A member's failure therefore counts only for as long as other
// followers show that the primary is not its cause.
type ackSetPolicy struct {
	// failureTimeout is the silence after which a follower is unreachable.
	failureTimeout time.Duration
	// primarySuspectedAt is the last time that the followers did not show that.
	primarySuspectedAt time.Duration
}

// selectMembers returns the preferred ack set. Call it at every tick.
func (p *ackSetPolicy) selectMembers(view ackSetView) []durability.Member {
	if !p.isPrimaryResponsive(view.followers) {
		p.primarySuspectedAt = view.now
	}
	var unplanned, suspected []durability.Member
	members := []durability.Member{view.primary}
	for _, f := range view.followers {
		switch {
		case !f.isMember && !f.isCaughtUp:
		case f.isMember && p.hasFailed(f, view, 0):
			if f.isPlanned && !p.hasFailed(f, view, p.primarySuspectedAt) && !isLeftBehind(f, view) {
				suspected = append(suspected, f.member)
			}
		case f.isPlanned:
			members = append(members, f.member)
		default:
			unplanned = append(unplanned, f.member)
		}
	}
	if !view.isViable(members) {
		members = addSubstitutes(view, members, unplanned)
	}
	return append(members, slices.DeleteFunc(suspected, isAmong(members))...)
}

// addSubstitutes completes the working planned members with drained voters. Those may be
// switched off at any time, so the failed members stay if the rule can commit without them, and
// no more are added than leave the planned members able to commit and to elect by themselves.
func addSubstitutes(view ackSetView, working, drained []durability.Member) []durability.Member {
	if len(drained) == 0 {
		return working
	}
	planned := slices.Concat(working, slices.DeleteFunc(slices.Clone(view.plannedMembers), func(member durability.Member) bool {
		return slices.Contains(durability.ListIDs(working), member.ID)
	}))
	isNew := func(member durability.Member) bool {
		return !slices.ContainsFunc(view.followers, func(f followerHealth) bool { return f.member == member && f.isMember })
	}
	if present := slices.Concat(working, slices.DeleteFunc(slices.Clone(drained), isNew)); !view.isViable(planned) && view.isViable(present) {
		return present
	}
	isInsufficient := func(member durability.Member) bool { return !view.isViable(append(slices.Clip(working), member)) }
	sufficient := slices.DeleteFunc(slices.Clone(drained), isInsufficient)
	drained = slices.Concat(sufficient, slices.DeleteFunc(drained, isAmong(sufficient)))
	for _, base := range [][]durability.Member{planned, working} {
		var best []durability.Member
		for count := 1; count <= len(drained); count++ {
			available, members := slices.Concat(working, drained[:count]), slices.Concat(base, drained[:count])
			configuration := view.buildConfiguration(members)
			canSpareDrained := configuration.IsSatisfied(isAmong(planned)) && configuration.ListElectors().HasQuorum(isAmong(planned))
			if view.isViable(available) && configuration.IsSatisfied(isAmong(available)) && (best == nil || canSpareDrained) {
				best = members
			}
		}
		if best != nil {
			return best
		}
	}
	return working
}

func isAmong(members []durability.Member) func(durability.Member) bool {
	return func(member durability.Member) bool { return slices.Contains(members, member) }
}

// isLeftBehind reports whether the others have confirmed a round that began removalTimeout
// after member f was last heard. However slow they are, the primary is then not the cause.
func isLeftBehind(f followerHealth, view ackSetView) bool {
	return f.silence-view.blockedDuration >= removalTimeout
}

// hasFailed reports whether member f has been unreachable, has synced nothing or has blocked commits
// for too long, counting only the time after since. A member that merely lags
// has not failed: a failover may need it.
func (p *ackSetPolicy) hasFailed(f followerHealth, view ackSetView, since time.Duration) bool {
	silence, blockedDuration := min(f.silence, view.now-since), min(view.blockedDuration, view.now-since)
	if silence >= p.failureTimeout {
		return blockedDuration > p.failureTimeout || silence >= removalTimeout
	}
	return f.isAwaited && blockedDuration > slowMemberTimeout || min(f.stall, view.now-since) >= removalTimeout
}

// isPrimaryResponsive reports whether some followers keep up with the primary,
// and either form a majority with it or include every reachable member. One
// follower alone proves nothing, because a saturated link is shared unevenly.
func (p *ackSetPolicy) isPrimaryResponsive(followers []followerHealth) bool {
	memberCount, currentCount, laggingCount := 1, 0, 0
	for _, f := range followers {
		if f.isMember {
			memberCount++
		}
		// When the primary stalls, its followers fall silent at slightly different
		// times. The last must stop counting before the first is unreachable.
		if f.isCaughtUp && f.silence < p.failureTimeout/2 {
			currentCount++
		} else if f.isMember && f.silence < p.failureTimeout {
			laggingCount++
		}
	}
	return currentCount > 0 && (laggingCount == 0 || currentCount+1 > memberCount/2)
}
