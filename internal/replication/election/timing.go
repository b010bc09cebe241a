package election

import "time"

// These pace an Elector. The timeouts at which it gives up are in package timeouts.
const (
	// timerResolution is how late an idle machine's timers may be.
	timerResolution = time.Millisecond
	// voterTickInterval is the longest interval between a voter's ticks, and MaxTickInterval between any node's.
	voterTickInterval = 10 * time.Millisecond
	MaxTickInterval   = 100 * time.Millisecond
	// RoundInterval paces the confirmation rounds that no read has requested.
	RoundInterval = 25 * time.Millisecond
	// ResendInterval paces pre-votes and announcements.
	ResendInterval = 50 * time.Millisecond
	// preVoteLifetime is how long a pre-vote counts after it arrives.
	preVoteLifetime = 3 * ResendInterval
	// requestInterval is the longest interval between a candidate's requests, and paces a primary's TimeoutNow.
	requestInterval = 20 * time.Millisecond
	// rankDelay is how much longer each rank waits before it runs. firstRankDelay replaces
	// it while no client can be waiting, so that a new shard gets its preferred primary.
	rankDelay      = 6 * time.Millisecond
	firstRankDelay = 250 * time.Millisecond
	// lateRankDelay replaces it for a voter that is behind, or would serve no payment.
	lateRankDelay = 60 * time.Millisecond
	// minStall is the least pause of a process within which others may finish an election.
	minStall = 5 * time.Millisecond
	// longStallMemory is how long a stall that outlasted ContendedTimeout is expected to recur.
	longStallMemory = 10 * time.Second
	// busyDuration is how long after each write the election timeout applies.
	busyDuration = time.Second
	// penaltyDuration is how long a failed candidate or a slow primary keeps its penalty.
	penaltyDuration = 10 * time.Second
	// unreachableTimeout is how long writers must keep reporting that they cannot connect, with no longer gap. It exceeds a client's dial timeout.
	unreachableTimeout = 3 * time.Second
)
