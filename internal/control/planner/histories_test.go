package planner

import (
	"slices"
	"strings"
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

var (
	eastOrigin       = shard.Origin{StoreID: "aa-@east@10", Epoch: gtid.Epoch(0).NextGeneration() + 100}
	secondEastOrigin = shard.Origin{StoreID: "aa-@east@20", Epoch: eastOrigin.Epoch.NextGeneration() + 100, ReplacedEpochs: []gtid.Epoch{eastOrigin.Epoch}}
	westOrigin       = shard.Origin{StoreID: "bb-@west@30", Epoch: eastOrigin.Epoch + 5000}
)

// joinHistory returns shardView in which the nodes ids have the store of origin, and a frame of it.
func joinHistory(shardView Shard, origin shard.Origin, ids ...string) Shard {
	for _, id := range ids {
		shardView = changeHealth(extendLog(shardView, id, gtid.GTID{Epoch: origin.Epoch + 1, Sequence: 101}), id, func(health *Health) {
			health.Status.Durable = shard.DurableState{StoreID: origin.StoreID, PromisedEpoch: origin.Epoch + 1, Election: &shard.ElectionState{Origin: origin}}
			health.Status.PrimaryEpoch = origin.Epoch + 1
		})
	}
	return shardView
}

func TestReturningHistoryWithMoreRecoveriesConflictsWithLiveOne(t *testing.T) {
	live := joinHistory(joinHistory(newShard(0), westOrigin, voterIDs...), secondEastOrigin, "east-relay1", "east-relay2")
	live.Record.StoreID, live.Record.Origin, live.Record.Epoch, live.Record.PrimaryEpoch = westOrigin.StoreID, &westOrigin, westOrigin.Epoch+1, westOrigin.Epoch+1
	if primary, _ := live.FindElectedPrimary(); primary != "v1" || live.IsStoreRefused() {
		t.Errorf("primary=%q and is_store_refused=%t; expected that v1 and its store stay current", primary, live.IsStoreRefused())
	}
	if warnings := ListWarnings(live); len(warnings) == 0 || !strings.Contains(warnings[0], "[east-relay1 east-relay2]") || !strings.Contains(warnings[0], "nothing is erased") {
		t.Errorf("warnings=%q; expected that the first names the conflicting nodes", warnings)
	}
	if _, err := PlanRecovery(confirmedRequest, live, nil); err == nil || !strings.Contains(err.Error(), "hold different histories") {
		t.Errorf("PlanRecovery() = %v; expected a refusal of the two histories", err)
	}

	abandoned := live
	abandoned.Record.StoreID, abandoned.Record.Origin, abandoned.Record.Epoch = secondEastOrigin.StoreID, &secondEastOrigin, secondEastOrigin.Epoch+1
	abandoned.Layout.RecoveryEpoch = secondEastOrigin.Epoch
	if group, _ := FindGroupInCharge([]Shard{abandoned}); MissedRecovery(abandoned, "v2") || group != "west" {
		t.Errorf("the returning store has missed_recovery=%t for v2, and sees group=%q in charge; expected false and west", MissedRecovery(abandoned, "v2"), group)
	}
}

func TestRecoveryNamesHistoriesThatItReplacesFromFormatVersion6(t *testing.T) {
	shardView := loseStore(joinHistory(newShard(0), secondEastOrigin, voterIDs...))
	shardView = changeHealth(shardView, "west-reader0", func(health *Health) { health.Status.SignedRecoveryEpoch = westOrigin.Epoch })
	for version, expected := range map[shard.FormatVersion][]gtid.Epoch{
		shard.FormatVersion5: nil, shard.FormatVersion6: {eastOrigin.Epoch, westOrigin.Epoch, secondEastOrigin.Epoch},
	} {
		shardView.Layout.FormatVersion = version
		if plan, err := PlanRecovery(confirmedRequest, shardView, nil); err != nil || !slices.Equal(plan.Record.ReplacedEpochs, expected) {
			t.Errorf("at format_version=%d, replaced_epochs=%v and error=%v; expected %v", version, plan.Record.ReplacedEpochs, err, expected)
		}
	}
}
