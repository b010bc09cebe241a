package simulator

import (
	"testing"

	"example.com/cascade/internal/control/adminapi"
)

func TestReplacementSeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RunReplacements)
	if totals["seeds"] < defaultSeedCount {
		return
	}
	for _, name := range []string{adminapi.EventNodeReplaced, adminapi.EventReplacementCanceled, "released_spare", "fault_lose_zone", "fault_lose_spare"} {
		if totals[name] == 0 {
			t.Errorf("no seed reached %s", name)
		}
	}
}

func TestReplacementSeedReplaysExactly(t *testing.T) { requireExactReplay(t, RunReplacements) }

func TestReplacementRecoverySeeds(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, RunReplacementsWithRecoveries)
	if totals["seeds"] >= defaultSeedCount && (totals[adminapi.EventNodeReplaced] == 0 || totals["lossy_recovery"] == 0) {
		t.Errorf("totals=%v; expected replacements and lossy recoveries", totals)
	}
}
