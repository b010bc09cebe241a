package node

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/gtid"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The donor's log has every frame, but the commit that it had saved before its restart precedes the receiver's log.
func TestRefillAcceptsDonorWhoseSavedCommitPrecedesItsLog(t *testing.T) {
	r := newUnflushedRefill(t, 1)
	hasTransfer := r.runFirstSession(t)
	knownissuetest.ExpectFailure(t, !hasTransfer && r.receiver.directory.IsStorageRemoved(), "has_transfer=%t, expected a refill from the only donor", hasTransfer)
}

func TestRefillKeepsReplacedSuffixOfPurgedFork(t *testing.T) {
	f := newOldFork(t, 5, 2*gtid.RecentEpochCount)
	refuseLogBefore(f.donor, f.donor.Log.Last().Sequence)
	excludedCount := len(f.listExcluded(t))
	knownissuetest.ExpectFailure(t, excludedCount == 0, "excluded_frame_count=%d, expected the %d replaced ones", excludedCount, len(f.replaced))
}
