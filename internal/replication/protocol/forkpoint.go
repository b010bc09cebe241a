package protocol

import "example.com/cascade/internal/model/gtid"

// forkSearch bounds the sequence after which a log must be truncated to follow
// the leader of epoch (F6). The two GTID sets give it at once, unless either
// holds it in a summary. The node then bisects: it subscribes after an earlier
// frame, and the leader, which compares the hashes, accepts or refuses.
type forkSearch struct {
	leader string
	epoch  gtid.Epoch
	// The leader has every frame that ends at or before low, and none that ends after high.
	low, high gtid.Sequence
	// isAdmittedAsVoter is true if the leader's last refusal came on a stream that only a voter may open.
	isAdmittedAsVoter bool
}

// recordConflict takes the leader's refusal of a log that ended at sequence
// refused. own is the node's whole log, which is committed up to commit.
func (f *forkSearch) recordConflict(leader string, refusal Refusal, refused gtid.Sequence, own gtid.Set, commit gtid.Sequence) {
	if f.epoch != refusal.Epoch {
		*f = forkSearch{leader: leader, epoch: refusal.Epoch, high: refused}
	}
	f.low = max(f.low, own.CommonPrefix(refusal.History), commit)
	f.high = min(f.high, own.MaxCommonPrefix(refusal.History), refused-1)
}

// getMiddle returns the sequence to test next.
func (f *forkSearch) getMiddle() gtid.Sequence { return f.high - (f.high-f.low)/2 }

// recordMatch reports that the leader has accepted the log up to sequence.
func (f *forkSearch) recordMatch(sequence gtid.Sequence) { f.low = max(f.low, sequence) }

func (f *forkSearch) isRunning() bool { return f.low < f.high }

// isErrant reports a conflict that no failover explains: in the hashes of equal GTIDs, or in a committed frame (T4).
func (f *forkSearch) isErrant() bool { return f.low > f.high }
