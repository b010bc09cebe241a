package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/peer"
)

// The files in the data directory that hold the last view and routes.
const (
	viewFileName   = "view.json.gz"
	routesFileName = "routes.json.gz"
)

// savedView keeps the revision, which a record's own JSON omits.
type savedView struct {
	topology.ShardView
	RecordRevision int64
	// RestoredStoreID is that of viewFilter.
	RestoredStoreID string `json:",omitempty"`
	// PeerView is that of viewFilter. An earlier release ignores it.
	PeerView *topology.ShardView `json:",omitempty"`
}

// getView returns the latest layout, with the record that the node itself has read from the store.
func (s *savedView) getView() *topology.ShardView {
	view := *cmp.Or(s.PeerView, &s.ShardView)
	view.Record = s.Record
	return &view
}

// followStore keeps n.view and n.routes current until ctx ends. Until the store
// answers they are those of the last run, so that a restart needs no controller.
func (n *node) followStore(ctx context.Context, goroutines *sync.WaitGroup) {
	routesFile, viewFile := newCacheFile[topology.Routes](n, routesFileName), newCacheFile[savedView](n, viewFileName)
	if routes := routesFile.load(); routes != nil {
		n.setRoutes(routes)
	}
	if saved := viewFile.load(); saved != nil {
		saved.Record.Revision = saved.RecordRevision
		n.view.Store(saved.getView())
		n.viewFilter.accepted, n.viewFilter.restoredStoreID, n.viewFilter.peerView = &saved.ShardView, saved.RestoredStoreID, saved.PeerView
	}
	goroutines.Go(func() { routesFile.runWriter(ctx) })
	goroutines.Go(func() { viewFile.runWriter(ctx) })
	goroutines.Go(func() {
		n.store.WatchRoutes(ctx, n.routes.Load(), func(routes *topology.Routes) {
			n.setRoutes(routes)
			routesFile.save(routes)
		})
	})
	views, peerViews := make(chan *topology.ShardView), make(chan *topology.ShardView)
	goroutines.Go(func() { n.filterViews(views, peerViews, viewFile) })
	goroutines.Go(func() { n.watchPeerViews(ctx, peerViews) })
	goroutines.Go(func() {
		defer close(views)
		n.store.WatchShard(ctx, n.spec.Shard, func(view topology.ShardView) {
			n.readCheck.ObserveRecord(view.Record)
			views <- &view
		})
	})
}

// filterViews publishes and saves what n.viewFilter accepts, until views is closed.
func (n *node) filterViews(views, peerViews <-chan *topology.ShardView, file *cacheFile[savedView]) {
	var view *topology.ShardView
	var retry <-chan time.Time
	offerStoreView := func() *savedView {
		saved := n.viewFilter.offerView(view, n.directory.State())
		if retry = nil; saved == nil {
			retry = time.After(adoptionCheckInterval)
		}
		return saved
	}
	for {
		var saved *savedView
		select {
		case view = <-views:
			if view == nil {
				return
			}
			saved = offerStoreView()
		case <-retry:
			saved = offerStoreView()
		case peerView := <-peerViews:
			saved = n.viewFilter.offerPeerView(peerView)
		}
		if saved != nil {
			n.view.Store(saved.getView())
			n.notifyViewChange()
			file.save(saved)
		}
	}
}

func (n *node) setRoutes(routes *topology.Routes) {
	if n.routes.Swap(routes) == nil {
		close(n.routesKnown)
	}
	n.notifyViewChange()
}

func (n *node) notifyViewChange() {
	if i := n.instance.Load(); i != nil {
		i.viewChanged.Notify()
	}
}

// listPeers returns the members of view as the transport needs them. Those in
// memberIDs, the log's membership, may vote even if the record lags behind it.
func (n *node) listPeers(view *topology.ShardView, memberIDs []string) map[string]peer.Peer {
	peers := make(map[string]peer.Peer, len(view.Nodes))
	for id, spec := range view.Nodes {
		peers[id] = peer.Peer{
			Address: spec.PeerAddress, Zone: spec.Zone, Region: spec.Region, Admission: view.GetAdmission(id),
			MayVote: metadata.MayVote(spec, view.Record) || slices.Contains(memberIDs, id),
			IsWarm:  spec.Role == shard.RoleVoter && view.Nodes[n.NodeID].Role == shard.RoleVoter,
		}
	}
	return peers
}
