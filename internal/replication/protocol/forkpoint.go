package protocol

import (
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/tree"
)

// forkSearch bounds the sequence after which a log must be truncated to follow
// the leader of epoch (F6). The two GTID sets give it at once, unless either
// holds it in a summary. The node then bisects: it subscribes after an earlier
// frame, and the leader, which compares the hashes, accepts or refuses.
type forkSearch struct {
	leader string
	epoch  gtid.Epoch
	gtid.ForkRange
	// isAdmittedAsVoter is true if the leader's last refusal came on a stream that only a voter may open.
	isAdmittedAsVoter bool
}

// recordConflict takes the leader's refusal of a log that ended at sequence
// refused. own is the node's whole log, which is committed up to commit.
func (f *forkSearch) recordConflict(leader string, refusal tree.Refusal, refused gtid.Sequence, own gtid.Set, commit gtid.Sequence) {
	if f.epoch != refusal.Epoch {
		*f = forkSearch{leader: leader, epoch: refusal.Epoch, ForkRange: gtid.ForkRange{High: refused}}
	}
	f.Narrow(own, refusal.History, commit)
	f.RecordConflict(refused)
}

func (f *forkSearch) getMiddle() gtid.Sequence { return f.GetMiddle() }

func (f *forkSearch) isRunning() bool { return f.IsOpen() }
