package planner

import (
	"testing"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestSelfFencedNodeKeepsNoGroupInCharge(t *testing.T) {
	epoch := gtid.Epoch(1).NextGeneration()
	view := newShard(0)
	for _, survivor := range view.Layout.ListNodes() {
		for _, node := range view.Layout.ListNodes() {
			view = changeHealth(view, node.ID, func(health *Health) {
				health.Status.State = shard.StateStarting
				health.Status.Durable = shard.DurableState{StoreID: shard.FormatSupersededStoreID(epoch), PromisedEpoch: epoch}
				if node.ID == survivor.ID {
					health.Status.Durable.StoreID = shard.AddControllerGroup("1", "east")
				}
			})
		}
		if group, isKnown := FindGroupInCharge([]Shard{view}); group != "east" || !isKnown {
			t.Errorf("FindGroupInCharge() = %q, %t with survivor=%s; expected east", group, isKnown, survivor.ID)
		}
	}
}
