package protocol

import (
	"time"

	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/tree"
)

// Log is the replication log as the protocol sees it. The caller syncs it in
// the background and calls HandleSynced afterwards.
type Log interface {
	// Append adds a frame to the log's memory.
	Append(frame.Frame) error
	Last() gtid.Position
	Synced() gtid.Sequence
	History() gtid.Set
	Checkpoint() gtid.Checkpoint
	Base() gtid.Sequence
	// SetVerified reports whether the log has matched a primary's history.
	SetVerified(bool)
	// SetVerifiedCommit takes a commit for the next sync to seal, and GetVerifiedCommit returns the last sealed one (D10).
	SetVerifiedCommit(gtid.GTID)
	GetVerifiedCommit() gtid.GTID
	// ListFramesAfter returns the rest of the log if it is in memory and within maxSize.
	ListFramesAfter(position gtid.Position, maxSize int) []frame.Frame
	// Only these may read the disk. A Replica calls them only to find its seal or its fork point, or to start an epoch, while it follows no leader.
	Contains(gtid.Position) (bool, error)
	FindPosition(gtid.Sequence) (gtid.Position, error)
	ReadFrameTime(gtid.Position) time.Time
}

// Effects carries out a Replica's decisions. No method may block or call back
// into the Replica. A message or store request may be lost, delayed or repeated.
type Effects interface {
	lineage.Effects

	// Send delivers a message to HandleMessage of another node.
	Send(to string, message Message)
	// SetHeartbeat sends message to receivers at every interval, also while Tick is
	// somewhat late. Each Tick replaces it.
	SetHeartbeat(receivers []string, message Message, interval time.Duration)
	// HasUnreadMessage reports whether input from a node may have arrived without being handled yet.
	HasUnreadMessage(from string) bool

	// SaveState makes state durable, then calls HandleStateSaved.
	SaveState(state shard.DurableState)
	// SaveHostMark has put mark into the machine's memory, outside the process, when it returns (D11).
	SaveHostMark(mark shard.Mark)
	// TruncateLog durably discards the frames after sequence, keeping them for
	// audit, then calls HandleTruncated.
	TruncateLog(sequence gtid.Sequence)
	// CompareLog passes the result of query.Compare to HandleLogCompared.
	CompareLog(candidate string, query LogQuery)
	// Rebuild replaces the node's data with a snapshot from one of donors,
	// and starts a new Replica. An errant node loses its mark and its incarnation.
	Rebuild(donors []string)
	// CancelRebuild starts a new Replica on the present data.
	CancelRebuild()

	// ReadBoot leads to HandleBootView.
	ReadBoot()
	// SwapShard replaces the record if its revision is still the argument's,
	// and passes the current one to HandleRecord.
	SwapShard(shard.Record)
	// RaiseMarks merges marks into the stored ones, if the store is the one that they name (D9).
	RaiseMarks(marks shard.StoredMarks)

	tree.Transport

	// Publish reports the replica's state after each step.
	Publish(shard.Progress, tree.ParentState)
	Report(shard.Event)
}
