package gtid

import "github.com/zeebo/xxh3"

// Before format version 3, every generation of every cluster started at the same epoch, so their tokens
// matched. Such a shard skips once to a range that no result of DrawOriginOffset reaches. That loses no write.

// firstOwnOffset starts that range. Its epochs also take five bytes.
const firstOwnOffset = originRange + 2*maxEpochLag

func (e Epoch) getOffset() Epoch { return e % (1 << generationShift) }

// IsShared reports whether e is among the epochs that all clusters from before format version 3 use.
func (e Epoch) IsShared() bool { return e.getOffset() < maxEpochLag }

// ComputeOwnEpoch returns the epoch of e's generation to which the shard with the unique historyID skips.
func (e Epoch) ComputeOwnEpoch(historyID string) Epoch {
	return e - e.getOffset() + firstOwnOffset + Epoch(xxh3.HashString(historyID))%(2*originRange-firstOwnOffset)
}

// skipsSharedEpochs reports whether next may follow previous in one history because of ComputeOwnEpoch.
func skipsSharedEpochs(previous, next Epoch) bool {
	return previous.Generation() == next.Generation() && previous.IsShared() && next.getOffset() >= firstOwnOffset
}
