package nodeapi

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestChooseFencedStoreID(t *testing.T) {
	own := shard.Origin{Epoch: gtid.Epoch(0).NextGeneration() + 500, StoreID: "bb-20"}
	newReport := func(epoch gtid.Epoch, storeID string) RouteReport {
		return RouteReport{Route: Route{ClusterID: "cluster", Epoch: epoch + 1, OriginEpoch: epoch, OriginStoreID: storeID, IsCurrent: true}, IsDistant: true}
	}
	same, nextGeneration, silent := newReport(own.Epoch, own.StoreID), newReport(own.Epoch.NextGeneration(), "aa-10"), RouteReport{IsDistant: true}
	earlier, later := newReport(own.Epoch+100, "cc-10"), newReport(own.Epoch-100, "aa-30")
	unelected := later
	unelected.Epoch = later.OriginEpoch
	voter := nextGeneration
	voter.IsVoter = true
	describe := func(state shard.DurableState) RouteReport {
		return RouteReport{Route: DescribeRecoveries(state), IsVoter: true}
	}
	restoredEpoch := own.Epoch.NextGeneration()
	opening, local := RouteReport{Route: Route{ClusterID: "cluster"}, IsDistant: true}, same
	local.IsDistant = false
	superseded := shard.FormatSupersededStoreID(nextGeneration.Epoch)
	for name, test := range map[string]struct {
		reports  []RouteReport
		expected string
	}{
		"no answer":                          {[]RouteReport{silent, silent}, ""},
		"two witnesses":                      {[]RouteReport{nextGeneration, nextGeneration, same}, superseded},
		"one witness among silent members":   {[]RouteReport{nextGeneration, silent}, superseded},
		"one contradicted witness":           {[]RouteReport{nextGeneration, silent, same}, ""},
		"the only distant member":            {[]RouteReport{nextGeneration}, superseded},
		"no distant member":                  {[]RouteReport{nextGeneration, local}, superseded},
		"a member that knows no primary":     {[]RouteReport{nextGeneration, opening}, superseded},
		"one contradicted voter":             {[]RouteReport{voter, same}, superseded},
		"a fenced voter":                     {[]RouteReport{describe(shard.DurableState{StoreID: superseded}), same}, superseded},
		"a voter that a conflict has fenced": {[]RouteReport{describe(shard.DurableState{StoreID: shard.FormatConflictStoreID(own)}), same}, shard.FormatConflictStoreID(own)},
		"a survivor that opens its data":     {[]RouteReport{describe(shard.DurableState{Election: &shard.ElectionState{Origin: shard.Origin{Epoch: nextGeneration.Epoch}}})}, superseded},
		"a voter on a restored disk":         {[]RouteReport{describe(shard.DurableState{StoreID: shard.FormatSupersededStoreID(restoredEpoch), PromisedEpoch: restoredEpoch})}, ""},
		"an earlier recovery":                {[]RouteReport{earlier, earlier}, ""},
		"a later recovery":                   {[]RouteReport{later, later}, shard.FormatConflictStoreID(own)},
		"a later recovery without election":  {[]RouteReport{unelected, unelected}, ""},
	} {
		if storeID := ChooseFencedStoreID(own, test.reports, false); storeID != test.expected {
			t.Errorf("%s: store_id=%q; expected %q", name, storeID, test.expected)
		}
	}

	working := same
	working.IsVoter = true
	for other, expected := range map[RouteReport]string{same: superseded, working: ""} {
		if storeID := ChooseFencedStoreID(own, []RouteReport{nextGeneration, same, other}, true); storeID != expected {
			t.Errorf("a starting voter beside a member with is_voter=%t has store_id=%q; expected %q", other.IsVoter, storeID, expected)
		}
	}
}
