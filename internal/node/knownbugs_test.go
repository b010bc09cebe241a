package node

import (
	"fmt"
	"strings"
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/replication/snapshot"
	"example.com/cascade/internal/replication/snapshot/snapshottest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// A restarted donor exports its last flush, although its log has every later frame. The receiver's log starts after that flush.
func TestRefillAcceptsDonorWhoseFlushPrecedesItsLog(t *testing.T) {
	source := snapshottest.NewReplica(t, snapshot.DonorOptions{})
	flushed, logged := source.Commit(1, 10), source.Commit(1, 10)
	receiver, flush := newRefillingNode(t, source, flushed, logged), flushed.Extend(gtid.Checkpoint{})
	requireNoError(t, receiver.validateRefillCheckpoint(logged.Extend(flush)))
	err := receiver.validateRefillCheckpoint(flush)
	knownissuetest.ExpectFailure(t, strings.Contains(fmt.Sprint(err), "precedes the log"), "the donor's checkpoint got error=%v, expected none", err)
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
