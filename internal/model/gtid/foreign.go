package gtid

// IsForeignTo reports whether e is of the same generation as known, but so far above
// it that it must stem from another result of DrawOriginOffset.
func (e Epoch) IsForeignTo(known Epoch) bool {
	return e.Generation() == known.Generation() && e > known+maxEpochLag && !skipsSharedEpochs(known, e)
}
