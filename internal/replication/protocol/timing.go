package protocol

import (
	"time"

	"example.com/cascade/internal/replication/election"
)

// These decide only when something is tried, never whether it is safe.
const (
	// maxTickStep is the most that one Tick advances the replica's time.
	maxTickStep    = election.MaxTickInterval
	roundInterval  = election.RoundInterval
	resendInterval = election.ResendInterval
	// StoreTimeout is how long the protocol waits for the store before it
	// repeats a request.
	StoreTimeout = 500 * time.Millisecond

	// ackSetReviewInterval paces a primary's review of the ack set.
	ackSetReviewInterval = 20 * time.Millisecond
	// firstElectionWait lets every voter of a new shard join its first ack set.
	firstElectionWait = 2 * time.Second
	// maxFollowerLag is the most by which a voter may lag to join the ack set
	// or to be the target of a switchover.
	maxFollowerLag = 250 * time.Millisecond
)

// pacer spaces the repetitions of an action. Its zero value is due at once.
type pacer struct{ dueAt time.Duration }

// tryAcquire reports whether the action is due, and if so schedules the next one.
func (p *pacer) tryAcquire(now, interval time.Duration) bool {
	if now < p.dueAt {
		return false
	}
	p.dueAt = now + interval
	return true
}
