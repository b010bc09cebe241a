package simulator

import "testing"

func TestLimitSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunLimits, "full_disk", "resumed_expiry", "reply_err", "refunded_leg", "credited_leg_between_shards")
}
