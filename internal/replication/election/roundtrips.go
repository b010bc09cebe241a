package election

import (
	"time"

	"example.com/cascade/internal/model/durability"
)

// Unmeasured stands for the round trip to a voter that has not answered.
const Unmeasured = time.Hour

// RoundTrips measures how long the other voters take to answer a voter's pings.
type RoundTrips struct{ links map[string]*link }

type link struct {
	latest time.Duration
	// unansweredAt is when the first ping since the last answer was sent, if isWaiting.
	unansweredAt time.Duration
	isWaiting    bool
}

// RecordPing reports that a ping was sent to id.
func (r *RoundTrips) RecordPing(id string, now time.Duration) {
	if r.links == nil {
		r.links = map[string]*link{}
	}
	if r.links[id] == nil {
		r.links[id] = &link{latest: Unmeasured}
	}
	if l := r.links[id]; !l.isWaiting {
		l.unansweredAt, l.isWaiting = now, true
	}
}

// RecordAnswer reports that id has answered the ping sent at sentAt.
func (r *RoundTrips) RecordAnswer(id string, sentAt, now time.Duration) {
	if l := r.links[id]; l != nil && sentAt <= now {
		l.latest, l.isWaiting = now-sentAt, false
	}
}

// EstimateCommit returns the time in which the members that configuration needs
// answer its primary, which is this voter. An unanswered ping counts with its age.
func (r *RoundTrips) EstimateCommit(configuration durability.Configuration, now time.Duration) time.Duration {
	// The watermark of the time left until Unmeasured is the lowest latency that satisfies the rule.
	return Unmeasured - time.Duration(durability.FindWatermark(configuration, func(member durability.Member) uint64 {
		switch l := r.links[member.ID]; {
		case member.ID == configuration.Primary:
			return uint64(Unmeasured)
		case l == nil:
			return 0
		case l.isWaiting:
			return uint64(max(Unmeasured-max(l.latest, now-l.unansweredAt), 0))
		default:
			return uint64(max(Unmeasured-l.latest, 0))
		}
	}))
}
