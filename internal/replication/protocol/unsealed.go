package protocol

// This file keeps frames that the node may not have written itself out of elections (D6).

// hasUnsealedSuffix reports whether the log ends in such frames. Those from
// before a forced failover stay, since it has compared the logs with them.
func (r *Replica) hasUnsealedSuffix() bool {
	origin := r.getOrigin()
	return r.state.UnsealedFrom > 0 && origin != nil && r.log.Last().Epoch.Generation() >= origin.Epoch.Generation()
}

// hasUnsealedStorage reports whether storage has applied such frames, so that no discard removes them.
func (r *Replica) hasUnsealedStorage() bool {
	return r.hasUnsealedSuffix() && r.commit >= r.state.UnsealedFrom
}

// advanceUnsealedSuffix discards the suffix before a vote. Until then a primary
// may confirm it, or find it errant (T4).
func (r *Replica) advanceUnsealedSuffix() {
	switch {
	case r.state.UnsealedFrom == 0 || r.logTasks.truncation != nil:
	case r.log.Last().Sequence < r.state.UnsealedFrom:
		r.state.UnsealedFrom = 0
	case r.elector.GetVote().IsPending && r.hasUnsealedSuffix():
		r.discardAfter(r.state.PromisedEpoch, r.state.UnsealedFrom-1)
	case r.elector.GetVote().IsPending:
		r.state.UnsealedFrom = 0
	}
}

// isLogSealed reports whether the next start would keep every synced frame.
func (r *Replica) isLogSealed() bool { return r.stateWriter.saved.UnsealedFrom == 0 }
