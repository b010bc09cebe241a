package controller

import (
	"errors"
	"testing"

	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// A voter can report a layout that the controller has not read yet, and the store then looks like an old copy.
func TestOnlyAnotherRecordSupersedesRecovery(t *testing.T) {
	newShard := func(storeID string, revision int64) planner.Shard {
		health := planner.Health{Reachable: true}
		health.Status.LayoutStoreID, health.Status.LayoutRevision = storeID, 2
		view := planner.Shard{Health: map[string]planner.Health{"voter": health}}
		view.Record = shard.Record{Revision: 1, StoreID: storeID}
		view.Layout = topology.Layout{Revision: revision, Nodes: map[string]topology.NodeSpec{"voter": {ID: "voter", Role: shard.RoleVoter}}}
		return view
	}
	for plannedRevision, isCurrent := range map[int64]bool{1: false, 2: true} {
		planned, recovery := newShard("first", plannedRevision), &task{execution: &execution{controller: &controller{}}}
		if planned.IsStoreCurrent() != isCurrent {
			t.Fatalf("planned_revision=%d: expected is_store_current=%t", plannedRevision, isCurrent)
		}
		recordStoreID(&recovery.step, planned)
		if err := recovery.checkNotRepeated(newShard("first", 2), "own"); err != nil {
			t.Errorf("planned_revision=%d: the same record gives error=%v", plannedRevision, err)
		}
		if err := recovery.checkNotRepeated(newShard("second", 2), "own"); !errors.Is(err, planner.ErrSuperseded) {
			t.Errorf("planned_revision=%d: another record gives error=%v, expected %v", plannedRevision, err, planner.ErrSuperseded)
		}
	}
}
