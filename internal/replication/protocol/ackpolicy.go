package protocol

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/durability"
)

// placement is what the plan intends for a follower.
type placement uint8

const (
	placementDirect   placement = iota // a voter under the primary
	placementMoved                     // a voter under another parent
	placementExcluded                  // drained, or not a voter
)

// followerHealth is what the primary observes of one follower.
type followerHealth struct {
	member    durability.Member
	placement placement
	// isMember is true if the follower is in the present ack set.
	isMember bool
	// isCaughtUp is true if it streams from the primary within maxFollowerLag.
	isCaughtUp bool
	// isAwaited is true if it lacks the oldest uncommitted frames, which the primary has synced.
	isAwaited bool
	// silence is the time since its last acknowledgement.
	silence time.Duration
}

// ackSetView is the input of one decision of an ackSetPolicy.
type ackSetView struct {
	now time.Duration
	// blockedDuration is how long the oldest heartbeat or frame has waited.
	blockedDuration time.Duration
	primary         durability.Member
	followers       []followerHealth
	// voterCount is the number of voters in the plan.
	voterCount int
	// isViable reports whether members may form an ack set under the planned rule.
	isViable func(members []durability.Member) bool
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

// selectMembers returns the preferred ack set, and whether the voters under
// other parents are needed back. Call it at every tick.
func (p *ackSetPolicy) selectMembers(view ackSetView) (members []durability.Member, needsVoters bool) {
	if !p.isPrimaryResponsive(view.followers) {
		p.primarySuspectedAt = view.now
	}
	var moved, excluded, suspected []durability.Member
	members = []durability.Member{view.primary}
	for _, f := range view.followers {
		switch {
		case !f.isMember && !f.isCaughtUp:
		case f.isMember && p.hasFailed(f, view, 0):
			if f.placement != placementExcluded && !p.hasFailed(f, view, p.primarySuspectedAt) {
				suspected = append(suspected, f.member)
			}
		case f.placement == placementDirect:
			members = append(members, f.member)
		case f.placement == placementExcluded:
			excluded = append(excluded, f.member)
		case f.isMember:
			moved = slices.Insert(moved, 0, f.member) // Keeping a member needs no change.
		default:
			moved = append(moved, f.member)
		}
	}
	missingCount := max(durability.GetReparentFloor(view.voterCount)-len(members), 0)
	keptCount := min(missingCount, len(moved))
	members = append(members, moved[:keptCount]...)
	if !view.isViable(members) {
		return slices.Concat(members, moved[keptCount:], excluded, suspected), true
	}
	return append(members, suspected...), keptCount < missingCount
}

// hasFailed reports whether member f has been unreachable or has blocked commits
// for too long, counting only the time after since. A member that merely lags
// has not failed: a failover may need it.
func (p *ackSetPolicy) hasFailed(f followerHealth, view ackSetView, since time.Duration) bool {
	silence, blockedDuration := min(f.silence, view.now-since), min(view.blockedDuration, view.now-since)
	if silence >= p.failureTimeout {
		return blockedDuration > p.failureTimeout || silence >= removalTimeout
	}
	return f.isAwaited && blockedDuration > slowMemberTimeout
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
