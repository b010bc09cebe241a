package protocol

import (
	"time"

	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
	"example.com/cascade/internal/replication/incarnation"
	"example.com/cascade/internal/replication/regionlag"
)

// Message is a control message between nodes. After Origin, at most one pointer is set.
type Message struct {
	// StoreID is the sender's store. Epochs of different stores are unrelated.
	StoreID string
	// Origin is the sender's, if it has one. It then takes the place of StoreID.
	Origin *shard.Origin `cbor:",omitempty"`

	Heartbeat    *Heartbeat            `cbor:",omitempty"`
	PreVote      *election.PreVote     `cbor:"Suspicion,omitempty"`
	VoteRequest  *election.VoteRequest `cbor:",omitempty"`
	Vote         *Vote                 `cbor:",omitempty"`
	LogQuery     *LogQuery             `cbor:",omitempty"`
	LogReport    *LogReport            `cbor:",omitempty"`
	Announcement *Announcement         `cbor:",omitempty"`
	TimeoutNow   *election.TimeoutNow  `cbor:"TakeOver,omitempty"`
	Unreachable  *election.Unreachable `cbor:",omitempty"`
	Ping         *election.Ping        `cbor:",omitempty"`
	Pong         *election.Pong        `cbor:",omitempty"`
	MarkQuery    *incarnation.Query    `cbor:",omitempty"`
	MarkReport   *incarnation.Report   `cbor:",omitempty"`
	Introduction *Introduction         `cbor:",omitempty"`
	SyncQuery    *regionlag.Query      `cbor:",omitempty"`
	SyncReport   *regionlag.Report     `cbor:",omitempty"`
	// ForwardedReport is a SyncReport that the sender, a voter, has received.
	ForwardedReport *regionlag.Report `cbor:",omitempty"`
}

// IsOpenToReplicas reports whether a relay or reader may send the message. Each
// is a mark store (D10, S7) and reports its log (R3), and its PreVote only makes its promise known.
func (m Message) IsOpenToReplicas() bool {
	return m == Message{StoreID: m.StoreID, Origin: m.Origin, MarkReport: m.MarkReport, PreVote: m.PreVote, SyncReport: m.SyncReport}
}

func (m Message) isPartOfElection() bool {
	return m.PreVote != nil || m.VoteRequest != nil || m.Vote != nil
}

// Heartbeat says that the leader of Epoch is running. It shares no queue with frames (F7).
type Heartbeat struct{ Epoch gtid.Epoch }

// Vote reports a durable promise and the synced log behind it (F2).
type Vote struct {
	election.Ballot
	// Candidate is the incarnation that asked.
	Candidate string
	// Frames holds the rest of the log after the candidate's, if that is small.
	Frames []frame.Frame `cbor:",omitempty"`
	// SteadyUnixNano is the voter's steady clock, so that a winner with a slow clock stamps not even its first record as old.
	SteadyUnixNano int64 `cbor:",omitempty"`
}

// Introduction says that Member has seen the record of Revision, which has no origin (S7).
type Introduction struct {
	Revision int64
	Member   durability.Member
}

// VoterPosition is the end of another voter's log.
type VoterPosition struct {
	ID       string
	Position gtid.Position
}

// LogQuery asks the owner of the most advanced log to compare it with others.
type LogQuery struct {
	Epoch     gtid.Epoch
	Positions []VoterPosition `cbor:"Witnesses"`
	// hasUnverifiedBase is that of the receiver's state, and is not sent.
	hasUnverifiedBase bool
	// verifiedSequence ends the part of the receiver's log that a primary has verified in any process, and is not sent.
	verifiedSequence gtid.Sequence
	// isChosenByRecovery is true if the receiver's log precedes its origin's generation, and is not sent.
	isChosenByRecovery bool
}

// LogReport names the voters that hold a GTID of the queried log under
// another hash. One side of each such conflict is errant. A sender that cannot
// read its log names only itself, and is then not counted.
type LogReport struct {
	Epoch     gtid.Epoch
	Conflicts []string
}

// Announcement is the heartbeat of a candidate or primary to a voter that
// does not stream from it.
type Announcement struct {
	Epoch  gtid.Epoch
	Record shard.Record
	// History is the sender's log. It is empty until the sender has appended
	// its epoch-start frame, and only then may voters follow it.
	History gtid.Set
	// NeedsVoters is always true. Without it, a moved voter that supports only format version 2 stops acknowledging.
	NeedsVoters      bool
	RequestsFailover bool `cbor:"IsAbdicating"`
	// Timeout is the one that the leader states on its streams.
	Timeout time.Duration `cbor:",omitempty"`
}
