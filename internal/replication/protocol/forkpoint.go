package protocol

import "example.com/cascade/internal/model/gtid"

// findForkPoint returns the sequence after which a log must be truncated to
// follow a leader's (F6), or false if that is unknown.
//
// A node that was away for many epochs finds its own only in a summary of the
// leader's set. It then keeps what it knows to be committed. That may drop
// frames which it once acknowledged, so it needs isConfirmed: the leader has
// committed in its epoch, so other logs hold them. It is still a loss under D2.
func findForkPoint(own, leader gtid.Set, commit gtid.Sequence, isConfirmed bool) (gtid.Sequence, bool) {
	proven, possible := own.CommonPrefix(leader), own.MaxCommonPrefix(leader)
	if proven == possible {
		return proven, true
	}
	return max(proven, commit), isConfirmed && commit <= possible && commit < own.Last().Sequence
}
