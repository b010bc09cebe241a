package protocol

import "time"

// These decide only when something is tried, never whether it is safe.
const (
	// A user's failure_timeout replaces both of these, which are for the Options of the same names.
	DefaultElectionTimeout = 20 * time.Millisecond
	DefaultFailureTimeout  = 300 * time.Millisecond

	// contendedTimeout is the least timeout of a primary that competes for its processors. It outlasts the
	// scheduler's delays, and leaves a failover within P5's 100 ms (journal/bugs/scheduling-stall-deposes-primary.md).
	contendedTimeout = 50 * time.Millisecond
	// maxTimeout bounds what failed elections add to those timeouts.
	maxTimeout = time.Second
	// minRoundTripsPerTimeout lengthens the timeout of a shard whose links are slow.
	minRoundTripsPerTimeout = 4
	// busyDuration is how long after each write the election timeout applies.
	busyDuration = time.Second

	// timerResolution is how late an idle machine's timers may be.
	timerResolution = time.Millisecond
	// voterTickInterval is the longest interval between a voter's ticks.
	voterTickInterval = 10 * time.Millisecond
	// maxTickStep is the most that one Tick advances the replica's time.
	maxTickStep = 100 * time.Millisecond

	// roundInterval paces the confirmation rounds that no read has requested.
	roundInterval = 25 * time.Millisecond
	// resendInterval paces pre-votes, introductions and announcements.
	resendInterval = 50 * time.Millisecond
	// preVoteLifetime is how long a pre-vote counts after it arrives.
	preVoteLifetime = 3 * resendInterval
	// StoreTimeout is how long the protocol waits for the store before it
	// repeats a request.
	StoreTimeout = 500 * time.Millisecond
	// markInterval paces the spreading and saving of marks (E11).
	markInterval = time.Second

	// rankDelay is how much longer each rank waits before it runs. firstRankDelay replaces
	// it while no client can be waiting, so that a new shard gets its preferred primary.
	rankDelay      = 6 * time.Millisecond
	firstRankDelay = 250 * time.Millisecond
	// requestInterval paces a candidate's requests, a primary's request to take over, and its review of the ack set.
	requestInterval = 20 * time.Millisecond
	// candidateTimeout is the least silence after which voters give up on a candidate.
	candidateTimeout = 3 * requestInterval
	// campaignTimeout is the least time without progress after which a candidate gives up.
	campaignTimeout = 150 * time.Millisecond
	// firstElectionWait lets every voter of a new shard join its first ack set.
	firstElectionWait = 2 * time.Second
	// penaltyDuration is how long a failed candidate or a slow primary keeps its penalty.
	penaltyDuration = 10 * time.Second
	// drainTimeout bounds how long a switchover holds requests before the election.
	drainTimeout = 500 * time.Millisecond
	// maxFollowerLag is the most by which a voter may lag to join the ack set
	// or to be the target of a switchover.
	maxFollowerLag = 250 * time.Millisecond
	// maxApplyBacklog is the number of committed transactions that a voter may
	// have left to apply and still be a preferred candidate.
	maxApplyBacklog = 100_000

	// blockedTimeout makes a primary or a candidate give up, whatever blocks it.
	blockedTimeout = 4 * time.Second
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
