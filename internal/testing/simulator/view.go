package simulator

import (
	"slices"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/tree"
)

// This file models what package node does with its view of the shard. Without a controller, every node knows and trusts every other.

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
	return p.authorizesPeer(c.subscriber.ID, c.mode != tree.ModeCommitted)
}

func (n *node) hasStoreAccess() bool {
	return n.controller == nil || !n.controller.hasAccessControl || n.controller.isMember(n.id)
}

// acceptsView reports whether the node takes the store's present layout (S3).
func (p *process) acceptsView() bool {
	record, state := p.store.record, p.directory.State()
	isKnown := p.savedRecord.StoreID == "" || state.StoreID == "" || record.StoreID == p.savedRecord.StoreID || record.StoreID == state.StoreID
	return p.controller == nil || p.hasStoreAccess() && (isKnown || record.Epoch.Generation() > state.PromisedEpoch.Generation())
}

func (p *process) applyView() {
	for _, c := range p.downstreams {
		if !p.authorizesSubscription(c) {
			p.schedule(0, c.parent.reportClosed)
		}
	}
	p.replica.HandleRecord(p.savedRecord)
	p.replica.HandlePlan(p.savedPlan)
}
