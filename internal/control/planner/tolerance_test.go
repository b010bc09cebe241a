package planner

import (
	"testing"

	"example.com/cascade/internal/model/durability"
)

func TestDrainWaitsUntilNoQuorumCountsTheVoter(t *testing.T) {
	before := newShard(0)
	drained := mustExecute(t, before, newDrain("v3"))
	unfinished := durability.Membership{Current: before.Record.Configuration}.Change(1, drained.Record.Configuration)
	for expected, membership := range map[string]durability.Membership{"v3 still counts in an election's quorum": unfinished, "": unfinished.Finalize()} {
		shard := changeHealth(drained, "v5", func(health *Health) { health.Status.Membership = membership })
		if pending := shard.DescribePendingDrain(shard.Layout.Nodes["v3"]); pending != expected {
			t.Errorf("DescribePendingDrain() = %q; expected %q", pending, expected)
		}
	}
}
