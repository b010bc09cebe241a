package gtid

// firstForkOffset starts the range of a generation's epochs that only a child shard uses. Neither DrawOriginOffset nor ComputeOwnEpoch reaches it.
const firstForkOffset = 4 * originRange

// DrawForkEpoch returns the origin's epoch for a child of the shard that is in epoch e.
func (e Epoch) DrawForkEpoch() Epoch { return e.ComputeForkEpoch(DrawOriginOffset()) }

// ComputeForkEpoch is DrawForkEpoch for a result of DrawOriginOffset.
func (e Epoch) ComputeForkEpoch(offset Epoch) Epoch {
	return e.NextGeneration() + firstForkOffset + offset
}

// PreviousGeneration returns the first epoch of the generation before that of e, for which IsForked holds.
func (e Epoch) PreviousGeneration() Epoch { return Epoch(e.Generation()-1) << generationShift }

// IsForked reports whether a split has started the generation of e. That loses no write.
func (e Epoch) IsForked() bool { return e.Generation() > 0 && e.getOffset() >= firstForkOffset }

// startsFork reports whether next follows previous in the history of a child shard.
func startsFork(previous, next Epoch) bool {
	return next.IsForked() && next.Generation() == previous.Generation()+1
}
