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

// FindOwnSuccessor returns the set's first GTID after id that no other cluster has issued, if
// id is of a shared epoch that the set has left. As a token, it covers id and names the cluster.
func (s Set) FindOwnSuccessor(id GTID) (successor GTID, isFound bool) {
	if id.Sequence == 0 || !id.Epoch.IsShared() {
		return GTID{}, false
	}
	var previous GTID
	for index := range len(s.earlier) + 1 {
		switch next := s.getInterval(index); {
		case next.end.Epoch <= id.Epoch || next.end.Epoch.IsShared():
			previous = next.end
		case next.firstEpoch.IsShared():
			return next.end, true
		default:
			return GTID{Epoch: next.firstEpoch, Sequence: previous.Sequence + 1}, true
		}
	}
	return GTID{}, false
}

// IsAmbiguous reports whether other clusters may have issued id too, and the set has unambiguous GTIDs since.
func (s Set) IsAmbiguous(id GTID) bool {
	_, isFound := s.FindOwnSuccessor(id)
	return isFound
}
