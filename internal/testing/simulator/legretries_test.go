package simulator

import "testing"

func TestLegRetrySeeds(t *testing.T) {
	runClusterSeeds(t, RunLegRetries, "repaired_lost_debit", "leg_paid_before_repair")
}
