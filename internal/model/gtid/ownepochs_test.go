package gtid

import "testing"

func TestSkipToOwnEpochsIsNoRecoveryAndExcludesOtherClusters(t *testing.T) {
	const shared = Epoch(15)
	own, foreign := shared.ComputeOwnEpoch("first"), shared.ComputeOwnEpoch("second")
	own, foreign = max(own, foreign), min(own, foreign)
	lagging := Set{}.Extend(GTID{shared, 100})
	if token := (GTID{own, 150}); !lagging.MayReach(token) {
		t.Errorf("gtid_set=%s cannot reach gtid=%s of its own shard", lagging, token)
	}
	history := lagging.Extend(GTID{own, 200}).Extend(GTID{own + 16, 300}).Compact(1)
	if token := (GTID{foreign, 150}); history.MayContain(token) {
		t.Errorf("gtid_set=%s may contain gtid=%s of another cluster", history, token)
	}
	if !history.MayContain(GTID{shared, 50}) || history.HasRecoveryAfter(0) {
		t.Errorf("gtid_set=%s lacks an earlier GTID, or has a recovery", history)
	}
}
