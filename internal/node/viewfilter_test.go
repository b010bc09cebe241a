package node

import (
	"testing"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

func TestViewsOfRestoredAndForeignStoresAreIgnored(t *testing.T) {
	var filter viewFilter
	var expected *topology.ShardView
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
		view := &topology.ShardView{Record: shard.Record{StoreID: step.storeID, Revision: step.recordRevision}}
		view.Plan.LayoutRevision = step.layoutRevision
		if step.isAccepted {
			expected = view
		}
		if filter.offerView(view, shard.DurableState{StoreID: step.adoptedID}); filter.accepted != expected {
			t.Fatalf("%s: the node follows view=%+v; expected %+v", step.name, filter.accepted, expected)
		}
	}
}

func TestViewOfPeerYieldsToTheStore(t *testing.T) {
	var filter viewFilter
	var current *topology.ShardView
	for _, step := range []struct {
		name, storeID                    string
		isPeer                           bool
		layoutRevision, expectedRevision int64
	}{
		{"first view", "a", false, 10, 10},
		{"earlier layout of a peer", "a", true, 9, 10},
		{"peer of another store", "b", true, 50, 10},
		{"later layout of a peer", "a", true, 14, 14},
		{"layout between the two", "a", true, 12, 14},
		{"store that trails the peer, which is no restore", "a", false, 12, 14},
		{"later layout of the store", "a", false, 15, 15},
		{"old copy", "a", false, 11, 15},
		{"peer that follows the old copy", "a", true, 20, 15},
	} {
		view := &topology.ShardView{Record: shard.Record{StoreID: step.storeID, Revision: 1}}
		view.Plan.LayoutRevision = step.layoutRevision
		var saved *savedView
		if step.isPeer {
			view.Record.Revision = 2
			saved = filter.offerPeerView(view)
		} else {
			saved = filter.offerView(view, shard.DurableState{StoreID: "a"})
		}
		if saved != nil {
			current = saved.getView()
		}
		if current.Plan.LayoutRevision != step.expectedRevision || current.Record.Revision != 1 {
			t.Fatalf("%s: the node follows view=%+v; expected layout_revision=%d and the store's record", step.name, current, step.expectedRevision)
		}
	}
}

// The node has read the earlier layout from the store, to which the store is then restored.
func TestRestoredStoreReplacesNoLaterViewOfPeer(t *testing.T) {
	const earlierRevision, laterRevision, rebuiltRevision = 10, 14, 2
	newView := func(storeID string, layoutRevision int64) *topology.ShardView {
		return &topology.ShardView{
			Record: shard.Record{StoreID: storeID, Revision: 1}, Plan: shard.Plan{LayoutRevision: layoutRevision},
			MinIssueTimes: map[string]int64{"removed": layoutRevision},
		}
	}
	var filter viewFilter
	expectLayout := func(saved *savedView, storeID string, revision int64) {
		t.Helper()
		var status nodeapi.NodeStatus
		filter.describeViews(&status)
		if saved == nil || saved.getView().Plan.LayoutRevision != revision {
			t.Fatalf("the node follows view=%+v; expected layout_revision=%d", saved, revision)
		}
		if status.LayoutStoreID != storeID || status.LayoutRevision != revision || status.MinIssueTimes["removed"] != revision {
			t.Fatalf("status=%+v; expected layout_store_id=%s and the layout of revision=%d", status, storeID, revision)
		}
	}
	state := shard.DurableState{StoreID: "a"}
	expectLayout(filter.offerView(newView("a", earlierRevision), state), "a", earlierRevision)
	expectLayout(filter.offerPeerView(newView("a", laterRevision)), "a", laterRevision)
	expectLayout(filter.offerView(newView("a", earlierRevision), state), "a", laterRevision)
	expectLayout(filter.offerView(newView("b", rebuiltRevision), shard.DurableState{StoreID: "b"}), "b", rebuiltRevision)
}
