package lineage

import (
	"cmp"
	"maps"
	"slices"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// ViewFilter keeps a foreign store, an old copy of the node's own, and a member's false layout from changing
// the node's peers and plan (S3, G6). A node saves it as JSON. It is zero before the first view.
type ViewFilter struct {
	// ShardView is the last that the node has accepted from a store.
	topology.ShardView
	// RecordRevision is that of its Record, whose own JSON omits it.
	RecordRevision int64
	// RestoredStoreID names a store that has gone back in time. Its later views are
	// refused too: their revisions grow again, but they derive from the old copy.
	RestoredStoreID string `json:",omitempty"`
	// PeerView, unless nil, is another member's view with a later layout than ShardView. It stays until the store
	// has reached that layout or is replaced, since a store that trails it may be an old copy.
	PeerView *topology.ShardView `json:",omitempty"`
}

// GetView returns the latest layout, with the record that the node itself has read from the store.
func (f *ViewFilter) GetView() *topology.ShardView {
	view := *cmp.Or(f.PeerView, &f.ShardView)
	view.Record = f.Record
	view.Record.Revision = f.RecordRevision
	return &view
}

// OfferStoreView takes a view that a node with state has read. It returns false,
// and changes nothing, if the node has not adopted the store of view.
func (f *ViewFilter) OfferStoreView(view topology.ShardView, state shard.DurableState) bool {
	switch record := view.Record; {
	case record.StoreID == f.RestoredStoreID:
	case record.StoreID == f.Record.StoreID && (record.Revision < f.RecordRevision || view.Plan.LayoutRevision < f.Plan.LayoutRevision):
		f.RestoredStoreID = record.StoreID
	case record.StoreID == f.Record.StoreID, f.Record.StoreID == "", state.StoreID == "",
		record.StoreID == state.StoreID, record.Epoch.Generation() > state.PromisedEpoch.Generation() && !isConflicting(state, record):
		f.ShardView, f.RecordRevision = view, record.Revision
	default:
		return false
	}
	if f.PeerView != nil && !hasLaterLayout(f.PeerView, &f.ShardView) {
		f.PeerView = nil
	}
	return true
}

// ChooseViewSources returns the members that node selfID asks for a later view: every other voter, and a sample of the rest.
func ChooseViewSources(view *topology.ShardView, selfID string, sampleIndex *int) []topology.NodeSpec {
	var voters, replicas []topology.NodeSpec
	for _, id := range slices.Sorted(maps.Keys(view.Nodes)) {
		if member := view.Nodes[id]; id != selfID && member.Role == shard.RoleVoter {
			voters = append(voters, member)
		} else if id != selfID {
			replicas = append(replicas, member)
		}
	}
	return append(voters, takeSample(replicas, sampleIndex)...)
}

// OfferPeerView takes the view of member senderID, and reports whether node selfID now follows a later layout.
// Only a voter's word counts, since any voter could disrupt the shard anyway. Other members must show a controller's signature.
func (f *ViewFilter) OfferPeerView(selfID, senderID string, view topology.ShardView, verifier Verifier) bool {
	current := cmp.Or(f.PeerView, &f.ShardView)
	if !hasLaterLayout(&view, current) {
		return false
	}
	if current.Nodes[senderID].Role != shard.RoleVoter {
		var err error
		if view, err = verifier.VerifyLayout(view.SignedLayout); err != nil || !hasLaterLayout(&view, current) {
			return false
		}
	}
	// After a restore, the other member may follow the old copy.
	if _, isMember := view.Nodes[selfID]; !isMember || view.Record.StoreID == f.RestoredStoreID {
		return false
	}
	f.PeerView = &view
	return true
}

// hasLaterLayout reports whether view has the store of other, and a later layout.
func hasLaterLayout(view, other *topology.ShardView) bool {
	return view.Record.StoreID == other.Record.StoreID && view.Plan.LayoutRevision > other.Plan.LayoutRevision
}

// isConflicting reports whether the history of record conflicts with that of a node with state.
func isConflicting(state shard.DurableState, record shard.Record) bool {
	return state.Election != nil && Compare(IdentifyOrigin(state.Election.Origin), IdentifyRecord(record)) == Conflicting
}
