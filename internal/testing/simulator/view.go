package simulator

import (
	"slices"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/lineage"
	"example.com/cascade/internal/replication/tree"
)

// This file does the I/O of lineage.ViewFilter, and authorizes peers as a node's transport does. Without a controller, every node knows and trusts every other.

func (n *node) findPeerIndex(id string) int {
	return slices.IndexFunc(n.savedPlan.Peers, func(peer shard.Peer) bool { return peer.ID == id })
}

func (n *node) knowsPeer(id string) bool { return n.controller == nil || n.findPeerIndex(id) >= 0 }

func (p *process) authorizesPeer(id string, mustVote bool) bool {
	if p.controller == nil {
		return true
	}
	index := p.findPeerIndex(id)
	return index >= 0 && (!mustVote ||
		metadata.MayVote(topology.NodeSpec{ID: id, Role: p.savedPlan.Peers[index].Role}, p.savedRecord) || slices.Contains(p.replica.ListMemberIDs(), id))
}

func (p *process) authorizesSubscription(c *connection) bool {
	if child := c.child.node; child.simulation != p.simulation {
		return slices.Contains(p.listRelatives(), child.simulation) && c.mode == tree.ModeCommitted
	}
	return p.authorizesPeer(c.subscriber.ID, c.mode != tree.ModeCommitted)
}

func (s *store) admits(id string) bool {
	return s.owner == nil || !s.owner.hasAccessControl || s.owner.isMember(id)
}

// offerStoreView reports whether the node, under a controller, has taken the store's present view or has ignored it for good (S3).
func (p *process) offerStoreView() bool {
	c := p.getStore().owner
	view := topology.Shard{Record: c.store.record, Layout: c.layout, SignedLayout: c.signedLayout}.BuildView()
	isTaken := p.viewFilter.OfferStoreView(view, p.directory.State())
	if isTaken {
		p.applyView()
	}
	return isTaken
}

// watchPeerViews asks other members for a later layout, while the node is a voter without the store or a primary (G6).
func (p *process) watchPeerViews(sampleIndex int) {
	defer p.schedule(lineage.PollInterval, func() { p.watchPeerViews(sampleIndex) })
	if p.controller == nil || !p.progress.IsVoter || !p.isWatchDue && !p.progress.PrimaryLost {
		return
	}
	for _, source := range lineage.ChooseViewSources(p.viewFilter.GetView(), p.id, &sampleIndex) {
		n := p.findNode(source.ID)
		if other := n.getRunningProcess(); other == nil || other.isPaused() || !p.network.isConnected(p.index, n.index) || !other.knowsPeer(p.id) {
			continue
		}
		view := *n.viewFilter.GetView()
		if p.now < n.forgesReportsUntil && p.viewFilter.GetView().Nodes[n.id].Role != shard.RoleVoter {
			view.Plan.LayoutRevision += p.store.revision
		}
		if p.viewFilter.OfferPeerView(p.id, n.id, view, verifier) {
			if p.statistics["peer_view"]++; p.viewFilter.GetView().Plan.LayoutRevision > p.checker.highestLayoutRevision {
				p.failf("G6", "node=%s follows layout_revision=%d of node=%s, which no controller has written", p.id, view.Plan.LayoutRevision, n.id)
			}
			p.applyView()
		}
	}
}

func (p *process) applyView() {
	view := p.viewFilter.GetView()
	p.savedPlan, p.savedRecord = view.Plan, view.Record
	for _, c := range p.downstreams {
		if !p.authorizesSubscription(c) {
			p.schedule(0, c.parent.reportClosed)
		}
	}
	p.replica.HandleRecord(p.savedRecord)
	p.replica.HandlePlan(p.addSplitPlan(p.savedPlan))
}
