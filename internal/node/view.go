package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/peer"
)

// The files in the data directory that hold the last view and routes.
const (
	viewFileName   = "view.json.gz"
	routesFileName = "routes.json.gz"
)

// adoptionCheckInterval is how often a view is offered again while the node has not adopted its store.
const adoptionCheckInterval = 20 * time.Millisecond

// viewFilter is a lineage.ViewFilter that is safe for concurrent use.
type viewFilter struct {
	mutex  sync.Mutex
	filter lineage.ViewFilter
	file   *cacheFile[lineage.ViewFilter]
}

// describeViews reports the layout that the node follows, so that the controllers build on no earlier one.
func (f *viewFilter) describeViews(status *nodeapi.NodeStatus) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	view := f.filter.GetView()
	status.LayoutStoreID, status.LayoutRevision, status.RestoredStoreID = view.Record.StoreID, view.Plan.LayoutRevision, f.filter.RestoredStoreID
	status.Unfenced, status.MinIssueTimes, status.AdmittedKeys = view.Unfenced, view.MinIssueTimes, view.AdmittedKeys
	for _, member := range view.Nodes {
		if member.IsSpare {
			status.SpareMembers = append(status.SpareMembers, member)
		}
	}
	status.PrimaryRegion, status.PlannedRegionLag = view.Plan.PrimaryRegion, view.Plan.MaxRegionLag
}

// offerView publishes and saves the node's view if offer returns true, and returns that result.
func (h *Host) offerView(offer func(*lineage.ViewFilter) bool) bool {
	f := &h.viewFilter
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !offer(&f.filter) {
		return false
	}
	h.view.Store(f.filter.GetView())
	h.notifyViewChange()
	f.file.save(new(f.filter))
	return true
}

// newVerifier returns a verifier of what the controllers in the node's cluster file have signed.
// signerUnit is that of network.Signers.
func (h *Host) newVerifier(signerUnit string) lineage.Verifier {
	return lineage.Verifier{ClusterID: h.Cluster.ID, Shard: h.spec.Shard, Verify: func(signed []byte) ([]byte, error) {
		return h.Network.Verify(signed, network.Signers{Identities: h.Cluster.ListControllerIDs(), Unit: signerUnit})
	}}
}

// followStore keeps n.view and n.routes current until ctx ends. Until the store
// answers they are those of the last run, so that a restart needs no controller.
func (h *Host) followStore(ctx context.Context, goroutines *sync.WaitGroup) {
	routesFile, viewFile := newCacheFile[topology.Routes](h, routesFileName), newCacheFile[lineage.ViewFilter](h, viewFileName)
	h.startRouteFeed(ctx, goroutines, routesFile)
	h.viewFilter.file = viewFile
	if saved := viewFile.load(); saved != nil {
		h.viewFilter.filter = *saved
		h.view.Store(saved.GetView())
	}
	recoveryFile := h.loadRecovery()
	goroutines.Go(func() { recoveryFile.runWriter(ctx) })
	goroutines.Go(func() { routesFile.runWriter(ctx) })
	goroutines.Go(func() { viewFile.runWriter(ctx) })
	views := make(chan topology.ShardView)
	goroutines.Go(func() { h.offerStoreViews(views) })
	goroutines.Go(func() { h.watchPeerViews(ctx) })
	goroutines.Go(func() {
		defer close(views)
		h.store.WatchShard(ctx, h.spec.Shard, func(view topology.ShardView) {
			h.offerRecovery(view.SignedRecovery, storeSource)
			h.evidence.setRecord(view.Record)
			h.notifyViewChange()
			views <- view
		})
	})
}

// offerStoreViews offers the latest of views until the node has adopted its store, and returns once views is closed.
func (h *Host) offerStoreViews(views <-chan topology.ShardView) {
	var view topology.ShardView
	var retry <-chan time.Time
	for {
		select {
		case next, isOpen := <-views:
			if !isOpen {
				return
			}
			view = next
		case <-retry:
		}
		if retry = nil; !h.offerView(func(filter *lineage.ViewFilter) bool { return filter.OfferStoreView(view, h.directory.State()) }) {
			retry = time.After(adoptionCheckInterval)
		}
	}
}

func (h *Host) notifyViewChange() {
	if r := h.runtime.Load(); r != nil {
		r.viewChanged.Notify()
	}
}

// listPeers returns the members of view as the transport needs them. Those in
// memberIDs, the log's membership, may vote even if the record lags behind it.
func (h *Host) listPeers(view *topology.ShardView, memberIDs []string) map[string]peer.Peer {
	peers := make(map[string]peer.Peer, len(view.Nodes))
	for id, spec := range view.Nodes {
		peers[id] = peer.Peer{
			Address: spec.PeerAddress, Zone: spec.Zone, Region: spec.Region, Admission: view.GetAdmission(id),
			MayVote: metadata.MayVote(spec, view.Record) || slices.Contains(memberIDs, id),
			IsWarm:  spec.Role == shard.RoleVoter && view.Nodes[h.NodeID].Role == shard.RoleVoter,
		}
	}
	return peers
}
