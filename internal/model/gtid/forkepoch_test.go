package gtid

import "testing"

func TestForkIsNoRecovery(t *testing.T) {
	source := DrawOriginOffset() + 1
	child := source.DrawForkEpoch()
	history := Set{}.Extend(GTID{source, 10}).Extend(GTID{child + 15, 20}).Extend(GTID{child.DrawForkEpoch(), 30})
	if history.HasRecoveryAfter(source) || history.Compact(1).HasRecoveryAfter(source) {
		t.Errorf("gtid_set=%s has a recovery; expected only forks", history)
	}
	recovered := history.Last().Epoch.NextGeneration() + DrawOriginOffset()
	if history = history.Extend(GTID{recovered, 40}); !history.HasRecoveryAfter(child+15) || recovered.IsForked() || source.ComputeOwnEpoch("id").IsForked() {
		t.Errorf("gtid_set=%s has no recovery; expected one to epoch=%d", history, recovered)
	}
}
