package node

import (
	"testing"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
)

func TestViewsOfRestoredAndForeignStoresAreIgnored(t *testing.T) {
	var filter viewFilter
	var expected *metadata.ShardView
	for _, step := range []struct {
		name, storeID, adoptedID       string
		recordRevision, layoutRevision int64
		isAccepted                     bool
	}{
		{"first view", "a", "", 10, 10, true},
		{"later layout", "a", "a", 10, 12, true},
		{"foreign store", "b", "a", 50, 50, false},
		{"old copy", "a", "a", 10, 10, false},
		{"old copy whose revisions have grown", "a", "a", 20, 20, false},
		{"adopted store", "b", "b", 2, 2, true},
		{"replaced store", "a", "b", 30, 30, false},
	} {
		view := &metadata.ShardView{Record: shard.Record{StoreID: step.storeID, Revision: step.recordRevision}}
		view.Plan.LayoutRevision = step.layoutRevision
		if step.isAccepted {
			expected = view
		}
		if filter.offerView(view, shard.DurableState{StoreID: step.adoptedID}); filter.accepted != expected {
			t.Fatalf("%s: the node follows view=%+v; expected %+v", step.name, filter.accepted, expected)
		}
	}
}
