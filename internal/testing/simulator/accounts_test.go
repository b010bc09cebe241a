package simulator

import "testing"

func TestAccountUpgradeSeeds(t *testing.T) {
	t.Parallel()
	runClusterSeeds(t, RunAccountUpgrades, "placed_hold", "captured_hold", "expired_hold", "hold_after_activation")
}
