package node

import (
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestChooseFencedStoreID(t *testing.T) {
	own := shard.Origin{Epoch: gtid.Epoch(0).NextGeneration() + 500, StoreID: "bb-20"}
	newReport := func(epoch gtid.Epoch, storeID string) routeReport {
		return routeReport{Route: nodeapi.Route{ClusterID: "cluster", Epoch: epoch + 1, OriginEpoch: epoch, OriginStoreID: storeID, IsCurrent: true}, isDistant: true}
	}
	same, nextGeneration, silent := newReport(own.Epoch, own.StoreID), newReport(own.Epoch.NextGeneration(), "aa-10"), routeReport{isDistant: true}
	earlier, later := newReport(own.Epoch+100, "cc-10"), newReport(own.Epoch-100, "aa-30")
	unelected := later
	unelected.Epoch = later.OriginEpoch
	superseded := shard.FormatSupersededStoreID(nextGeneration.Epoch)
	for name, test := range map[string]struct {
		reports  []routeReport
		expected string
	}{
		"no answer":                         {[]routeReport{silent, silent}, ""},
		"two witnesses":                     {[]routeReport{nextGeneration, nextGeneration, same}, superseded},
		"one witness among silent members":  {[]routeReport{nextGeneration, silent}, superseded},
		"one contradicted witness":          {[]routeReport{nextGeneration, silent, same}, ""},
		"the only distant member":           {[]routeReport{nextGeneration}, ""},
		"an earlier recovery":               {[]routeReport{earlier, earlier}, ""},
		"a later recovery":                  {[]routeReport{later, later}, shard.FormatConflictStoreID(own)},
		"a later recovery without election": {[]routeReport{unelected, unelected}, ""},
	} {
		if storeID := chooseFencedStoreID(own, test.reports, false); storeID != test.expected {
			t.Errorf("%s: store_id=%q; expected %q", name, storeID, test.expected)
		}
	}

	working := same
	working.isVoter = true
	for other, expected := range map[routeReport]string{same: superseded, working: ""} {
		if storeID := chooseFencedStoreID(own, []routeReport{nextGeneration, other}, true); storeID != expected {
			t.Errorf("a starting voter beside a member with is_voter=%t has store_id=%q; expected %q", other.isVoter, storeID, expected)
		}
	}
}
