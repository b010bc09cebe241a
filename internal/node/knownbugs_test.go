package node

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The donor's log has every frame, but the commit that it had saved before its restart precedes the receiver's log.
func TestRefillAcceptsDonorWhoseSavedCommitPrecedesItsLog(t *testing.T) {
	r := newUnflushedRefill(t, 1)
	hasTransfer := r.runFirstSession(t)
	knownissuetest.ExpectFailure(t, !hasTransfer && r.receiver.directory.IsStorageRemoved(), "has_transfer=%t, expected a refill from the only donor", hasTransfer)
}

// A voter asks the others for their views only if mayLackMembers. Once its primary is lost, it asks only at the addresses that it has.
func TestVoterWithPrimaryAsksForChangedAddresses(t *testing.T) {
	var isAsking bool
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		returning := others[0]
		s.waitUntilApplied(s.write(1), returning)
		isAsking = returning.mayLackMembers()
		requireNoError(t, primary.shutDown())
		requireNoError(t, others[1].shutDown())
		s.waitUntil("the voter asks without a primary", returning.mayLackMembers)
	})
	knownissuetest.ExpectFailure(t, !isAsking, "a voter with a primary has is_asking=%t, expected true", isAsking)
}

// A primary whose plan still has a promoted voter as a reader removes it from the ack set.
func TestPrimaryAsksForChangedRoles(t *testing.T) {
	var isAsking bool
	runShardTest(t, func(_ *testShard, primary *testVoter, _ []*testVoter) { isAsking = primary.mayLackMembers() })
	knownissuetest.ExpectFailure(t, !isAsking, "the primary has is_asking=%t, expected true", isAsking)
}

// The node has read the earlier layout from the store, to which the store is then restored.
func TestRestoredStoreReplacesNoLaterViewOfPeer(t *testing.T) {
	const earlierRevision, laterRevision = 10, 14
	newView := func(layoutRevision int64) *metadata.ShardView {
		return &metadata.ShardView{Record: shard.Record{StoreID: "a", Revision: 1}, Plan: shard.Plan{LayoutRevision: layoutRevision}}
	}
	var filter viewFilter
	state := shard.DurableState{StoreID: "a"}
	filter.offerView(newView(earlierRevision), state)
	if filter.offerPeerView(newView(laterRevision)) == nil {
		t.Fatal("the node ignores the later view of its peer")
	}
	revision := filter.offerView(newView(earlierRevision), state).getView().Plan.LayoutRevision
	knownissuetest.ExpectFailure(t, revision == earlierRevision, "the node follows layout_revision=%d, expected %d", revision, laterRevision)
}

func TestRefillKeepsReplacedSuffixOfPurgedFork(t *testing.T) {
	f := newOldFork(t, 5, 2*gtid.RecentEpochCount)
	refuseLogBefore(f.donor, f.donor.Log.Last().Sequence)
	excludedCount := len(f.listExcluded(t))
	knownissuetest.ExpectFailure(t, excludedCount == 0, "excluded_frame_count=%d, expected the %d replaced ones", excludedCount, len(f.replaced))
}
