package election

import (
	"time"

	"example.com/cascade/internal/model/durability"
)

// Unavailable is the latency of what does not answer.
const Unavailable = time.Hour

// RoundTrips holds the results of a voter's latest series of pings (F8).
type RoundTrips struct {
	links               map[string]*link
	startedAt, pingedAt time.Duration
}

type link struct {
	// peak is the longest of the recent round trips.
	latest, peak time.Duration
	// unansweredAt is when the first ping since the last answer was sent, if isWaiting.
	unansweredAt time.Duration
	isWaiting    bool
	// reportedLatency is what the other voter said at answeredAt.
	reportedLatency, answeredAt time.Duration
}

// RecordPing reports that a ping was sent to id.
func (r *RoundTrips) RecordPing(id string, now time.Duration) {
	if r.links == nil {
		r.links, r.startedAt = map[string]*link{}, now
	}
	if r.pingedAt = now; r.links[id] == nil {
		r.links[id] = &link{latest: Unavailable, reportedLatency: Unavailable}
	}
	if l := r.links[id]; !l.isWaiting {
		l.unansweredAt, l.isWaiting = now, true
	}
}

// RecordAnswer reports that id has answered the ping sent at sentAt, with the latency that it would have as the primary.
func (r *RoundTrips) RecordAnswer(id string, sentAt, now, reportedLatency time.Duration) {
	if l := r.links[id]; l != nil && sentAt <= now {
		*l = link{latest: now - sentAt, peak: max(now-sentAt, l.peak-l.peak/8), reportedLatency: reportedLatency, answeredAt: now}
	}
}

// Expire forgets a series that has ended.
func (r *RoundTrips) Expire(now, lifetime time.Duration) {
	if now-r.pingedAt > lifetime {
		*r = RoundTrips{}
	}
}

// HasAnswered reports whether node id has answered after since.
func (r *RoundTrips) HasAnswered(id string, since time.Duration) bool {
	return r.links[id] != nil && r.links[id].answeredAt > since
}

// GetReportedLatency returns the latency that node id would have as the primary.
func (r *RoundTrips) GetReportedLatency(id string) time.Duration {
	if l := r.links[id]; l != nil {
		return l.reportedLatency
	}
	return Unavailable
}

// GetReportAge returns the most time that can have passed since node id measured its GetReportedLatency.
func (r *RoundTrips) GetReportAge(id string, now time.Duration) time.Duration {
	if l := r.links[id]; l != nil {
		return now - l.answeredAt + l.latest
	}
	return Unavailable
}

// GetDuration returns how long the series has lasted, or 0 if there is none.
func (r *RoundTrips) GetDuration(now time.Duration) time.Duration {
	if r.links == nil {
		return 0
	}
	return now - r.startedAt
}

// EstimateCommit returns the time in which the members that configuration needs
// answer its primary, which is this voter. An unanswered ping counts with its age.
// With isPessimistic each link counts with its recent peak, so that one lucky ping promises nothing.
func (r *RoundTrips) EstimateCommit(configuration durability.Configuration, now time.Duration, isPessimistic bool) time.Duration {
	// The watermark of the time left until Unavailable is the lowest latency that satisfies the rule.
	return Unavailable - time.Duration(durability.FindWatermark(configuration, func(member durability.Member) uint64 {
		if member.ID == configuration.Primary {
			return uint64(Unavailable)
		}
		return uint64(max(Unavailable-r.links[member.ID].getRoundTrip(now, isPessimistic), 0))
	}))
}

func (l *link) getRoundTrip(now time.Duration, isPessimistic bool) time.Duration {
	if l == nil {
		return Unavailable
	}
	roundTrip := l.latest
	if isPessimistic {
		roundTrip = max(roundTrip, l.peak)
	}
	if l.isWaiting {
		roundTrip = max(roundTrip, now-l.unansweredAt)
	}
	return roundTrip
}
