package node

import (
	"cmp"
	"sync"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// adoptionCheckInterval is how often a view is offered again while the node has not adopted its store.
const adoptionCheckInterval = 20 * time.Millisecond

// viewFilter keeps a foreign store, or an old copy of the node's own, from changing
// the node's peers and plan (S3). It is safe for concurrent use.
type viewFilter struct {
	mutex    sync.Mutex
	accepted *topology.ShardView
	// restoredStoreID names a store that has gone back in time. Its later views are
	// refused too: their revisions grow again, but they derive from the old copy.
	restoredStoreID string
	// peerView, unless nil, is another voter's view with a later layout than accepted. It stays until the store
	// has reached that layout or is replaced, since a store that trails it may be an old copy.
	peerView *topology.ShardView
}

// offerView returns the view that a node with state must use after reading view, or
// nil if the node has not adopted the store of view.
func (f *viewFilter) offerView(view *topology.ShardView, state shard.DurableState) *savedView {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch record := view.Record; {
	case f.accepted == nil:
		f.accepted = view
	case record.StoreID == f.restoredStoreID:
	case record.StoreID == f.accepted.Record.StoreID:
		if record.Revision < f.accepted.Record.Revision || view.Plan.LayoutRevision < f.accepted.Plan.LayoutRevision {
			f.restoredStoreID = record.StoreID
		} else {
			f.accepted = view
		}
	case state.StoreID == "" || record.StoreID == state.StoreID || record.Epoch.Generation() > state.PromisedEpoch.Generation():
		f.accepted = view
	default:
		return nil
	}
	if f.peerView != nil && !hasLaterLayout(f.peerView, f.accepted) {
		f.peerView = nil
	}
	return f.buildSavedView()
}

// offerPeerView returns the view that the node must use after reading another voter's, or nil if that has no later layout.
func (f *viewFilter) offerPeerView(view *topology.ShardView) *savedView {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// After a restore, the other voter may follow the old copy.
	if f.accepted == nil || view.Record.StoreID == f.restoredStoreID || !hasLaterLayout(view, cmp.Or(f.peerView, f.accepted)) {
		return nil
	}
	f.peerView = view
	return f.buildSavedView()
}

// hasLaterLayout reports whether view has the store of other, and a later layout.
func hasLaterLayout(view, other *topology.ShardView) bool {
	return view.Record.StoreID == other.Record.StoreID && view.Plan.LayoutRevision > other.Plan.LayoutRevision
}

func (f *viewFilter) buildSavedView() *savedView {
	return &savedView{*f.accepted, f.accepted.Record.Revision, f.restoredStoreID, f.peerView}
}

// describeViews reports the layout that the node follows, so that the controllers build on no earlier one.
func (f *viewFilter) describeViews(status *nodeapi.NodeStatus) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if view := cmp.Or(f.peerView, f.accepted); view != nil {
		status.LayoutStoreID, status.LayoutRevision, status.RestoredStoreID = view.Record.StoreID, view.Plan.LayoutRevision, f.restoredStoreID
		status.Unfenced, status.MinIssueTimes, status.AdmittedKeys = view.Unfenced, view.MinIssueTimes, view.AdmittedKeys
	}
}
