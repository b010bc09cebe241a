package lineage

import (
	"encoding/json"
	"testing"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// newStoredShard returns a shard with the nodes self, voter and reader, whose layout has a signature.
func newStoredShard(t *testing.T, storeID string, layoutRevision int64) topology.Shard {
	t.Helper()
	nodes := []topology.NodeSpec{{ID: "self", Role: shard.RoleVoter}, {ID: "voter", Role: shard.RoleVoter}, {ID: "reader", Role: shard.RoleReader}}
	stored := topology.Shard{Record: shard.Record{StoreID: storeID, Revision: 1}, Layout: topology.NewLayout(nodes, "")}
	stored.Layout.StoreID, stored.Layout.Revision = storeID, layoutRevision-1
	var err error
	if stored.SignedLayout, err = testSigner.SignLayout(0, stored.Layout); err != nil {
		t.Fatal(err)
	}
	stored.Layout.Revision = layoutRevision
	return stored
}

func TestViewsOfRestoredAndForeignStoresAreIgnored(t *testing.T) {
	var filter ViewFilter
	var expected topology.ShardView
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
		view := newStoredShard(t, step.storeID, step.layoutRevision).BuildView()
		if view.Record.Revision = step.recordRevision; step.isAccepted {
			expected = view
		}
		filter.OfferStoreView(view, shard.DurableState{StoreID: step.adoptedID})
		saved, err := json.Marshal(filter) // The node restarts after each step.
		if filter = (ViewFilter{}); err != nil || json.Unmarshal(saved, &filter) != nil {
			t.Fatalf("%s: the filter cannot be saved: %v", step.name, err)
		}
		if actual := filter.GetView(); actual.Record.StoreID != expected.Record.StoreID || actual.Record.Revision != expected.Record.Revision ||
			actual.Plan.LayoutRevision != expected.Plan.LayoutRevision {
			t.Fatalf("%s: the node follows view=%+v; expected %+v", step.name, actual, expected)
		}
	}
}

func TestViewOfPeerYieldsToTheStore(t *testing.T) {
	for _, senderID := range []string{"voter", "reader"} {
		var filter ViewFilter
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
			{"store that is restored to the layout that the node has read", "a", false, 10, 14},
			{"store that trails the peer, which is no restore", "a", false, 12, 14},
			{"later layout of the store", "a", false, 15, 15},
			{"still later layout of a peer", "a", true, 16, 16},
			{"old copy", "a", false, 11, 16},
			{"peer that follows the old copy", "a", true, 20, 16},
			{"rebuilt store", "c", false, 2, 2},
		} {
			if view := newStoredShard(t, step.storeID, step.layoutRevision).BuildView(); step.isPeer {
				view.Record.Revision = 2
				filter.OfferPeerView("self", senderID, view, testVerifier)
			} else {
				filter.OfferStoreView(view, shard.DurableState{StoreID: step.storeID})
			}
			if current := filter.GetView(); current.Plan.LayoutRevision != step.expectedRevision || current.Record.Revision != 1 {
				t.Fatalf("sender=%s, %s: the node follows view=%+v; expected layout_revision=%d and the store's record", senderID, step.name, current, step.expectedRevision)
			}
		}
	}
}

func TestReaderChangesNoLayoutWithoutSignature(t *testing.T) {
	own, later := newStoredShard(t, "a", 10), newStoredShard(t, "a", 12)
	for name, testCase := range map[string]struct {
		signedLayout     []byte
		expectedRevision int64
	}{
		"no signature":                {nil, 10},
		"invalid signature":           {later.SignedLayout[1:], 10},
		"signature of the own layout": {own.SignedLayout, 10},
		"signature of another store":  {newStoredShard(t, "b", 12).SignedLayout, 10},
		"signature of a later layout": {later.SignedLayout, 12},
	} {
		var filter ViewFilter
		filter.OfferStoreView(own.BuildView(), shard.DurableState{})
		forged := newStoredShard(t, "a", 99).BuildView()
		forged.SignedLayout, forged.Nodes["reader"] = testCase.signedLayout, topology.NodeSpec{ID: "reader", Role: shard.RoleVoter}
		filter.OfferPeerView("self", "reader", forged, testVerifier)
		if view := filter.GetView(); view.Plan.LayoutRevision != testCase.expectedRevision || view.Nodes["reader"].Role != shard.RoleReader {
			t.Errorf("%s: the node follows view=%+v; expected layout_revision=%d with a reader", name, view, testCase.expectedRevision)
		}
	}
}
