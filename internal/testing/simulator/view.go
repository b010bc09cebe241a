package simulator

import (
	"slices"
	"time"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/lifecycle"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

// This file models what package node does with its view of the shard. Without a controller, every node knows and trusts every other.

const generationCheckInterval = time.Second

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

func (p *process) authorizesFeed(c *connection) bool {
	return p.authorizesPeer(c.subscriber.ID, c.mode != protocol.ModeCommitted)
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
	for _, c := range p.feeds {
		if !p.authorizesFeed(c) {
			p.schedule(0, c.parent.reportClosed)
		}
	}
	p.replica.HandleRecord(p.savedRecord)
	p.replica.HandlePlan(p.savedPlan)
}

// watchGeneration fences a voter whose peers report a forced failover that it has missed (S3).
func (p *process) watchGeneration() {
	p.schedule(generationCheckInterval, p.watchGeneration)
	state := p.directory.State()
	if state.Election == nil {
		return
	}
	var reports []nodeapi.RouteReport
	for _, peer := range p.savedPlan.Peers {
		n, report := p.findNode(peer.ID), nodeapi.RouteReport{IsDistant: peer.Region != p.region, IsVoter: peer.Role == shard.RoleVoter}
		if other := n.getRunningProcess(); other != nil && !other.isPaused() && p.network.isConnected(p.index, n.index) {
			report.Route = nodeapi.DescribeRecoveries(other.directory.State())
			report.Epoch, report.IsCurrent = other.progress.PrimaryEpoch, !other.progress.PrimaryLost && !other.progress.CurrentAt.IsZero()
		}
		if n != p.node {
			reports = append(reports, report)
		}
	}
	if p.readCheck.ObserveRoutes(state.Election.Origin, reports); !p.progress.IsVoter {
		return
	}
	storeID := nodeapi.ChooseFencedStoreID(state.Election.Origin, reports, p.progress.CurrentAt.IsZero())
	if state.IsSuperseded() {
		storeID = shard.FormatSupersededStoreID(state.PromisedEpoch)
	} else if record := p.savedRecord; record.StoreID != state.StoreID && record.Primary != "" && record.PrimaryEpoch.Generation() > state.Election.Origin.Epoch.Generation() {
		storeID = shard.FormatSupersededStoreID(record.PrimaryEpoch)
	}
	if storeID != "" {
		p.statistics["self_fenced_voter"]++
		p.syncAndStop(lifecycle.RestartWithStore(storeID, &state.Election.Origin, state.Incarnation))
	}
}

// syncAndStop is stop after the sync with which a node closes its log.
func (p *process) syncAndStop(cause error) { p.logWorker.submit(p.log.Sync, func() { p.stop(cause) }) }
