package node

import (
	"sync"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
)

// adoptionCheckInterval is how often a view is offered again while the node has not adopted its store.
const adoptionCheckInterval = 20 * time.Millisecond

// viewFilter keeps a foreign store, or an old copy of the node's own, from changing
// the node's peers and plan (S3). It is safe for concurrent use.
type viewFilter struct {
	mutex    sync.Mutex
	accepted *metadata.ShardView
	// restoredStoreID names a store that has gone back in time. Its later views are
	// refused too: their revisions grow again, but they derive from the old copy.
	restoredStoreID string
}

// offerView returns the view that a node with state must use after reading view, or
// nil if the node has not adopted the store of view.
func (f *viewFilter) offerView(view *metadata.ShardView, state shard.DurableState) *savedView {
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
	return &savedView{*f.accepted, f.accepted.Record.Revision, f.restoredStoreID}
}

func (f *viewFilter) describeViews(status *nodeapi.NodeStatus) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.accepted != nil {
		status.LayoutStoreID, status.LayoutRevision, status.RestoredStoreID = f.accepted.Record.StoreID, f.accepted.Plan.LayoutRevision, f.restoredStoreID
		status.Unfenced, status.MinIssueTimes = f.accepted.Unfenced, f.accepted.MinIssueTimes
	}
}
