package protocol

import (
	"time"
)

// These decide only when something is tried, never whether it is safe.
const (
	// A user's failure_timeout replaces both of these, which are for the Options of the same names.
	DefaultElectionTimeout = 20 * time.Millisecond
	DefaultFailureTimeout  = 300 * time.Millisecond

	voterTickInterval = 10 * time.Millisecond
	// busyTickInterval is a voter's tick, and the primary's heartbeat, for
	// busyDuration after each write.
	busyTickInterval = 5 * time.Millisecond
	busyDuration     = time.Second
	// maxTickStep is the most that one Tick advances the replica's time.
	maxTickStep = 100 * time.Millisecond

	// idleHeartbeatInterval paces the primary's confirmation rounds when idle.
	idleHeartbeatInterval = 25 * time.Millisecond
	// resendInterval paces pre-votes, introductions and announcements.
	resendInterval = 50 * time.Millisecond
	// preVoteLifetime is how long a pre-vote counts after it arrives.
	preVoteLifetime = 3 * resendInterval
	// StoreTimeout is how long the protocol waits for the store before it
	// repeats a request.
	StoreTimeout = 500 * time.Millisecond
	// markInterval paces the spreading and saving of marks (E11).
	markInterval = time.Second

	// firstElectionWait lets every voter of a new shard join its first ack set.
	firstElectionWait = 2 * time.Second
	// penaltyDuration is how long a failed candidate or a slow primary ranks last.
	penaltyDuration = 10 * time.Second
	// drainTimeout bounds how long a switchover holds requests before it fences.
	drainTimeout = 500 * time.Millisecond
	// maxFollowerLag is the most by which a voter may lag to join the ack set
	// or to be the target of a switchover.
	maxFollowerLag = 250 * time.Millisecond
	// maxApplyBacklog is the number of committed transactions that a voter may
	// have left to apply and still be a preferred candidate.
	maxApplyBacklog = 100_000

	// removalTimeout removes an unreachable member that does not block commits.
	removalTimeout = 2 * time.Second
	// slowMemberTimeout removes a reachable member that blocks commits, and
	// makes a primary whose own disk blocks them give up its role.
	slowMemberTimeout = time.Second
	// blockedTimeout makes a primary give up its role whatever blocks it.
	blockedTimeout = 4 * time.Second

	// FeedHeartbeatInterval is the longest that a feed may stay silent.
	FeedHeartbeatInterval = 200 * time.Millisecond
	// parentTimeout is the silence after which a node seeks another parent.
	parentTimeout = time.Second
	// slowLinkTimeout is how long a probe may wait for a reply when that delays no better parent.
	slowLinkTimeout = 3 * time.Second
	// stallTimeout is parentTimeout for a parent that sends only heartbeats. It
	// outlasts a failover, so that one reconnects nothing (T2).
	stallTimeout = 3 * time.Second
	// reconnectInterval paces attempts to reach the planned parent without a
	// working stream, and returnInterval with one.
	reconnectInterval = 100 * time.Millisecond
	returnInterval    = 500 * time.Millisecond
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
