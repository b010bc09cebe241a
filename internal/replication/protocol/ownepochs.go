package protocol

import "example.com/cascade/internal/model/shard"

// skipSharedEpochs makes the next election leave the epochs that other clusters use too. A primary starts
// that election itself, as it does for any higher promise. All voters compute the same epoch, so F7 still
// orders racing candidates. Builds before format version 4 would take it for another cluster's.
func (r *Replica) skipSharedEpochs() {
	origin, promised := r.getOrigin(), r.state.PromisedEpoch
	if r.options.SkipsSharedEpochs && promised.IsShared() && r.stateWriter.saved.FormatVersion >= shard.FormatVersion4 && !r.store.plan.FailoverPaused {
		r.elector.ObserveEpoch(origin.Epoch.ComputeOwnEpoch(origin.StoreID + r.options.Identity))
	}
}
