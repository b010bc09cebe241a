package protocol

import (
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/election"
)

// PreVote says that the sender has lost the primary of Record (F0).
type PreVote struct {
	Record shard.Record
	Member durability.Member
}

// Fence asks a voter to promise Epoch (F2).
type Fence struct{ Epoch gtid.Epoch }

// Nomination asks one boot of one incarnation to lead Record.Epoch (F3).
type Nomination struct {
	Record      shard.Record
	Incarnation string
	BootCounter uint64
	// Log is the chosen log, which Source reported.
	Log    gtid.Checkpoint
	Source string
	// Voters are those who replied to the fence.
	Voters       []durability.Member
	IsSwitchover bool
}

// FenceReply reports a durable promise and the synced log behind it (F2).
type FenceReply struct {
	election.Ballot
	BootCounter uint64
}
