package gtid

import "slices"

// IsForeignTo reports whether e is of the same generation as known, but so far above
// it that it must stem from another result of DrawOriginOffset.
func (e Epoch) IsForeignTo(known Epoch) bool {
	return e.Generation() == known.Generation() && e > known+maxEpochLag && !skipsSharedEpochs(known, e)
}

// SkipsOriginOf reports whether the set has reached a later generation than epoch's without any epoch of
// the same origin. A log that ends in epoch is then no predecessor of the set: it has had a restore or a
// forced failover of its own. It is false for epoch 0.
func (s Set) SkipsOriginOf(epoch Epoch) bool {
	isSameOrigin := func(known Epoch) bool {
		return known.Generation() == epoch.Generation() && !epoch.IsForeignTo(known) && !known.IsForeignTo(epoch)
	}
	return epoch != 0 && epoch.Generation() < s.Last().Epoch.Generation() && !slices.ContainsFunc(s.ListEpochs(), isSameOrigin)
}
