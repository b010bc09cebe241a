package planner

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

func TestSurvivorThatFetchesSnapshotRevealsHiddenPrimary(t *testing.T) {
	checkSurvivor := func(state shard.State) error {
		return changeHealth(setCondition(newShard(0), Down, voterIDs...), "east-relay1", func(health *Health) {
			now := time.Now()
			health.HeardAt, health.AdvancedAt, health.Status.State = now, now, state
			health.Status.Parent, health.Status.Clock.Wall, health.Status.CurrentAt = "v2", now, now.Add(-time.Hour)
		}).CheckNoHiddenPrimary()
	}
	if checkSurvivor(shard.StateStreaming) == nil {
		t.Fatal("a streaming survivor does not reveal the primary")
	}
	if err := checkSurvivor(shard.StateRebuilding); err != nil {
		t.Fatalf("the bug did not show: error=%v; if it is fixed, make this a regression test and update README.md", err)
	}
	t.Skip("expected failure: the forced failover is allowed while a rebuilding survivor receives commits")
}
