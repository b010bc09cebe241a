package node

import (
	"context"
	"net"
	"syscall"
	"testing"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/topology"
)

// Once its primary is lost, a voter can ask only at the addresses that it has.
func TestVoterWithPrimaryAsksForChangedAddresses(t *testing.T) {
	runShardTest(t, func(s *testShard, primary *testVoter, others []*testVoter) {
		returning := others[0]
		s.waitUntilApplied(s.write(1), returning)
		expectRequestsUntilStoreIsRead(t, returning)
		requireNoError(t, primary.shutDown())
		requireNoError(t, others[1].shutDown())
		s.waitUntil("the voter asks without a primary", returning.host.mayLackMembers)
	})
}

// A primary whose plan still has a promoted voter as a reader removes it from the ack set.
func TestPrimaryAsksForChangedRoles(t *testing.T) {
	runShardTest(t, func(_ *testShard, primary *testVoter, _ []*testVoter) { expectRequestsUntilStoreIsRead(t, primary) })
}

func TestPrimaryAsksAgainOnceItsWatchFails(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // The first read of the watch fails, and no other follows.
	refuseConnection := func(context.Context, string) (net.Conn, error) { return nil, syscall.ECONNREFUSED }
	failedStore, err := metadata.Connect(ctx, metadata.Options{Endpoints: []string{"store"}, ClusterID: "test", Dial: refuseConnection})
	requireNoError(t, err)
	failedStore.WatchShard(ctx, 0, func(topology.ShardView) {})
	requireNoError(t, failedStore.Close())
	runShardTest(t, func(s *testShard, primary *testVoter, _ []*testVoter) {
		expectRequestsUntilStoreIsRead(t, primary)
		if primary.host.store = failedStore; !primary.host.mayLackMembers() {
			s.t.Errorf("the primary has is_asking=false with watch_error=%v, expected true", failedStore.GetWatchError())
		}
	})
}

func expectRequestsUntilStoreIsRead(t *testing.T, v *testVoter) {
	t.Helper()
	v.host.store = new(metadata.Store)
	if !v.host.mayLackMembers() {
		t.Errorf("node=%s has is_asking=false before it has read the store, expected true", v.host.NodeID)
	}
	v.host.evidence.setRecord(v.host.view.Load().Record)
	if v.host.mayLackMembers() {
		t.Errorf("node=%s has is_asking=true while it follows the store, expected false", v.host.NodeID)
	}
}
