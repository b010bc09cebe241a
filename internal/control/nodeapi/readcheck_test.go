package nodeapi

import (
	"testing"

	"example.com/cascade/internal/model/shard"
)

func TestWitnessThatAnswersLateStopsReads(t *testing.T) {
	own := shard.Origin{StoreID: "own", Epoch: 100}
	later := shard.Origin{StoreID: "later", Epoch: own.Epoch.NextGeneration() + 100}
	silent, witness := []RouteReport{{}}, []RouteReport{{Route: Route{RecoveryEpoch: later.Epoch}}}
	var check ReadCheck
	if check.PermitsReads(own.StoreID, &own) {
		t.Error("a process that has asked nobody may serve reads")
	}
	for index, step := range []struct {
		reports     []RouteReport
		isPermitted bool
	}{{silent, true}, {witness, false}, {silent, false}} {
		if check.ObserveRoutes(own, step.reports); check.PermitsReads(own.StoreID, &own) != step.isPermitted {
			t.Errorf("after the poll at index=%d, expected is_permitted=%t", index, step.isPermitted)
		}
	}
	if !check.PermitsReads(later.StoreID, &later) {
		t.Error("a replica that has adopted the later origin may serve no read")
	}
}
