package election

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// PreVote says that the sender has lost the leader, or has found it again (F7).
type PreVote struct {
	Ballot
	IsRetracted bool `cbor:",omitempty"`
}

// VoteRequest asks a voter to promise Epoch (F1). Its repetitions are the candidate's heartbeat.
type VoteRequest struct {
	Epoch gtid.Epoch
	// Incarnation is the candidate's, and Last the end of its log.
	Incarnation string
	Last        gtid.Position
	// ReplacedEpoch is that of the newest leader that the candidate knows.
	ReplacedEpoch gtid.Epoch
	// IsAnswered is true once the candidate has this voter's vote.
	IsAnswered bool `cbor:",omitempty"`
}

// TimeoutNow asks a voter to run for election at once, in place of the primary of Epoch.
type TimeoutNow struct {
	Epoch gtid.Epoch
	// HighestEpoch is one that the new epoch must exceed.
	HighestEpoch gtid.Epoch
	// MinLeaderDuration is how long the successor of a slow primary stays if it is slow too (F8).
	MinLeaderDuration time.Duration `cbor:"MinTenure"`
}

// Unreachable says that a client of the sender cannot connect to the primary of Epoch (F8).
type Unreachable struct {
	Epoch gtid.Epoch
	// IsWriter is true if the client may write.
	IsWriter bool `cbor:",omitempty"`
}

// Ping measures a round trip while the primary or an election seems slow (F8, F9).
type Ping struct {
	SentAt time.Duration
	// Overdue is set by a primary whose commits have fallen behind. A voter with a working link has received that frame.
	Overdue *gtid.GTID `cbor:",omitempty"`
}

// Pong answers a Ping.
type Pong struct {
	SentAt time.Duration
	// Latency is what a payment would get from the sender if it led.
	Latency time.Duration `cbor:"CommitRoundTrip"`
	// IsInSlowWrite is true while the sender's vote or acknowledgement waits for a disk that is slow, but has not hung (F9).
	IsInSlowWrite bool `cbor:",omitempty"`
}
