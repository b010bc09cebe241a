package protocol

import (
	"time"

	"example.com/cascade/internal/model/shard"
)

const (
	// attemptTimeout ends a first attempt or candidacy that makes no progress.
	attemptTimeout = 1500 * time.Millisecond
	// restartedVoterWait is F2's wait for replies beyond those of restarted voters.
	restartedVoterWait = 5 * time.Second
	// candidateWait is the wait for a better candidate than those who replied.
	candidateWait = 250 * time.Millisecond
	// ackSetWait is how long a candidate waits for the ack set that it
	// prefers before it publishes a smaller one.
	ackSetWait = 100 * time.Millisecond
	// stuckEpochTimeout is how long a primary tolerates a newer allocated epoch (F0).
	stuckEpochTimeout = 2 * time.Second
)

// scaleByFailedAttempts lengthens timeout, with jitter, for each epoch that
// was allocated but never published, so that slow or competing attempts finish (F0).
func (r *legacyElection) scaleByFailedAttempts(record shard.Record, timeout time.Duration) time.Duration {
	return time.Duration(countAttempts(record)*int64(timeout) + r.options.Random.Int64N(int64(timeout)/4+1))
}

// getRestartedVoterWait shortens F2's wait for each epoch allocated but never published.
// Earlier attempts have already given the missing members time, and the waits add up (P4).
func getRestartedVoterWait(record shard.Record) time.Duration {
	return time.Duration(int64(restartedVoterWait) / countAttempts(record))
}

// countAttempts returns the number of epochs allocated since the last publication, from 1 to 4.
func countAttempts(record shard.Record) int64 {
	const maxCount = 4
	return int64(min(max(record.Epoch-record.PrimaryEpoch, 1), maxCount))
}
