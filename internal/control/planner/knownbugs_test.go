package planner

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
)

// The tests in this file show the README's known issues, and are expected to fail.

// Release 8207e64 records no removals. TestRecoveryAddsNoRemovedOrEmptyNode has the same case with a node that lags.
func TestRecoveryAddsNoCurrentNodeThatEarlierReleaseRemoved(t *testing.T) {
	const id = "east-reader0"
	shardView, unlisted := unlistNode(newShard(0), id)
	shardView.Layout.Revision += 2
	plan, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true}, shardView.ExtendOldCopy(unlisted), nil)
	if err != nil {
		t.Fatal(err)
	}
	_, isMember := plan.Layout.Nodes[id]
	knownissuetest.ExpectFailure(t, isMember, "the removed node has is_member=%t after the recovery, expected false", isMember)
}
