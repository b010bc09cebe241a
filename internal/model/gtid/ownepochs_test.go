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

func TestTokensOfSharedEpochsAreAmbiguousOnceLeft(t *testing.T) {
	own := Epoch(15).ComputeOwnEpoch("first")
	shared := Set{}.Extend(GTID{1, 50}).Extend(GTID{15, 100})
	if shared.IsAmbiguous(GTID{1, 7}) {
		t.Errorf("gtid_set=%s refuses the only tokens that it has", shared)
	}
	history := shared.Extend(GTID{own, 200}).Extend(GTID{own + 16, 300}).Extend(GTID{own + 32, 400})
	for _, history := range []Set{history, history.Compact(1)} {
		for id, expected := range map[GTID]GTID{{1, 7}: {own, 101}, {15, 100}: {own, 101}, {3, 999}: {own, 101}, {}: {}, {own, 150}: {}} {
			if actual, isFound := history.FindOwnSuccessor(id); actual != expected || isFound != (expected != GTID{}) || !history.MayContain(actual) {
				t.Errorf("gtid_set=%s: FindOwnSuccessor(%s) = %s, %t; expected %s", history, id, actual, isFound, expected)
			}
		}
	}
}
