package election

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/gtid"
)

// pingRetention bounds the memory of sentPings. A later answer counts as lost.
const pingRetention = time.Minute

// sentPings holds the SentAt of this process's recent pings, oldest first.
//
// A Pong goes to the node's address, so it may answer a clone or an earlier process (D3).
// Its SentAt is then a reading of another clock, and measures no round trip.
type sentPings []time.Duration

// build returns a Ping, and records it.
func (p *sentPings) build(now time.Duration, overdue *gtid.GTID) *Ping {
	for len(*p) > 0 && now-(*p)[0] > pingRetention {
		*p = (*p)[1:]
	}
	*p = append(*p, now)
	return &Ping{SentAt: now, Overdue: overdue}
}

// isAnsweredBy reports whether pong answers one of the pings. Most answer the newest.
func (p *sentPings) isAnsweredBy(pong Pong) bool {
	for _, sentAt := range slices.Backward(*p) {
		if sentAt == pong.SentAt {
			return true
		}
	}
	return false
}
