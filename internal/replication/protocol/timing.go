package protocol

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

// These decide only when something is tried, never whether it is safe.
const (
	voterTickInterval = 10 * time.Millisecond
	// maxTickStep is the most that one Tick advances the replica's time.
	maxTickStep = 100 * time.Millisecond

	// heartbeatInterval paces the primary's confirmation rounds when idle.
	heartbeatInterval = 25 * time.Millisecond
	// resendInterval paces pre-votes, fences, nominations and announcements.
	resendInterval = 50 * time.Millisecond
	// preVoteLifetime is how long a pre-vote counts after it arrives.
	preVoteLifetime = 3 * resendInterval
	// StoreTimeout is how long the protocol waits for the store before it
	// repeats a request.
	StoreTimeout      = 500 * time.Millisecond
	watermarkInterval = time.Second

	// attemptTimeout ends a first attempt or candidacy that makes no progress.
	attemptTimeout = 1500 * time.Millisecond
	// restartedVoterWait is F2's wait for replies beyond those of restarted voters.
	restartedVoterWait = 5 * time.Second
	// candidateWait is the wait for a better candidate than those who replied.
	candidateWait = 250 * time.Millisecond
	// firstElectionWait lets every voter of a new shard join its first ack set.
	firstElectionWait = 2 * time.Second
	// ackSetWait is how long a candidate waits for the ack set that it
	// prefers before it publishes a smaller one.
	ackSetWait      = 100 * time.Millisecond
	penaltyDuration = 10 * time.Second
	// stuckEpochTimeout is how long a primary tolerates a newer allocated epoch (F0).
	stuckEpochTimeout = 2 * time.Second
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

// isDue reports whether the action is due, and if so schedules the next one.
func (p *pacer) isDue(now, interval time.Duration) bool {
	if now < p.dueAt {
		return false
	}
	p.dueAt = now + interval
	return true
}

// scaleByFailedAttempts lengthens timeout, with jitter, for each epoch that
// was allocated in vain, so that slow or competing attempts finish (F0).
func (r *Replica) scaleByFailedAttempts(record shard.Record, timeout time.Duration) time.Duration {
	return time.Duration(countAttempts(record)*int64(timeout) + r.options.Random.Int64N(int64(timeout)/4+1))
}

// getRestartedVoterWait shortens F2's wait for each epoch allocated in vain.
// Earlier attempts have already given the missing members time, and the waits add up (P4).
func getRestartedVoterWait(record shard.Record) time.Duration {
	return time.Duration(int64(restartedVoterWait) / countAttempts(record))
}

// countAttempts returns the number of epochs allocated since the last publication, from 1 to 4.
func countAttempts(record shard.Record) int64 {
	const maxCount = 4
	return int64(min(max(record.Epoch-record.PrimaryEpoch, 1), maxCount))
}
