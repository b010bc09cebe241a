package planner

import (
	"testing"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/gtid"
)

// The tests in this file show the README's known issues, and are expected to fail.

// Release 8207e64 saves no errant_epoch. TestRecoveryTakesErrantLogOnlyIfForcedFailoverAbandonedIt has the same case with one.
func TestRecoveryTakesLogThatEarlierReleaseDeclaredErrant(t *testing.T) {
	const errantID = "east-reader0"
	shardView := extendLog(setCondition(newShard(0), Down, voterIDs...), errantID, gtid.GTID{Epoch: 1, Sequence: 120})
	shardView = changeHealth(shardView, errantID, func(health *Health) { health.Status.Durable.Errant = true })
	plan, err := PlanRecovery(adminapi.Request{AcceptDataLoss: true}, shardView, nil)
	if err != nil {
		t.Fatal(err)
	}
	knownissuetest.ExpectFailure(t, plan.Report.Source != errantID, "the recovery has source=%s, expected %s", plan.Report.Source, errantID)
}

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
