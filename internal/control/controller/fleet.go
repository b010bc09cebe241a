package controller

import (
	"cmp"
	"context"
	"maps"
	"sync/atomic"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// fleet maps each shard's ID to its stored state. It must not be changed.
type fleet = map[int]topology.Shard

// fleetReader reads shards from the store. For a shard that the store lacks it
// gives the members in the cluster file, which bootstrap and recovery start from.
type fleetReader struct {
	store *metadata.Store
	// listed holds the nodes that the cluster file gives to each shard, and configured those with the spare nodes that are known to have a shard.
	listed     fleet
	configured atomic.Pointer[fleet]
	// latest is the result of the last successful readAll.
	latest atomic.Pointer[fleet]
}

func newFleetReader(store *metadata.Store, cluster *config.Cluster) *fleetReader {
	reader := &fleetReader{store: store, listed: make(fleet)}
	for shard := range cluster.ShardCount {
		layout := topology.NewLayout(nil, cluster.Rule)
		layout.PrimaryRegion = cluster.ChoosePrimaryRegion(shard)
		reader.listed[shard] = topology.Shard{Layout: layout}
	}
	for _, node := range cluster.Nodes {
		reader.listed[node.Shard].Layout.Nodes[node.ID] = ConvertNode(node)
	}
	reader.configured.Store(&reader.listed)
	return reader
}

func (r *fleetReader) getConfigured() fleet { return *r.configured.Load() }

// setAssignedSpares counts spares as nodes of the cluster file, so that a recovery finds their logs, or knows that it lacks them.
func (r *fleetReader) setAssignedSpares(spares []topology.NodeSpec) {
	configured := maps.Clone(r.listed)
	for _, node := range spares {
		if stored, found := configured[node.Shard]; found {
			stored.Layout = stored.Layout.Clone()
			stored.Layout.Nodes[node.ID], configured[node.Shard] = node, stored
		}
	}
	r.configured.Store(&configured)
}

// ConvertNode returns the store's description of a node of the cluster file.
func ConvertNode(node config.Node) topology.NodeSpec {
	return topology.NodeSpec{
		ID: node.ID, Shard: node.Shard, Role: node.Role, Host: node.Host, Zone: node.Zone, Region: node.Region,
		ClientAddress: node.Client.Address, PeerAddress: node.Peer.Address, AdminAddress: node.Admin.Address,
		Promotable: node.Role == shard.RoleVoter && !node.NeverPrimary, IsSpare: node.Shard == config.NoShard,
	}
}

func (r *fleetReader) readAll(ctx context.Context) (fleet, error) {
	stored, err := r.store.ReadShards(ctx)
	if err != nil {
		return nil, err
	}
	shards := maps.Clone(r.getConfigured())
	maps.Copy(shards, stored)
	r.latest.Store(&shards)
	return shards, nil
}

func (r *fleetReader) readOne(ctx context.Context, id int) (topology.Shard, error) {
	shard, err := r.store.ReadShard(ctx, id)
	if err == nil && !shard.Exists() {
		shard = r.getConfigured()[id]
	}
	return shard, err
}

// selectUnlistedNodes returns view with only the nodes of the cluster file that it lacks, or lacks the address of.
func (r *fleetReader) selectUnlistedNodes(view planner.Shard) topology.Shard {
	var unlisted []topology.NodeSpec
	for id, configured := range r.getConfigured()[view.ID].Layout.Nodes {
		node := cmp.Or(view.Layout.Nodes[id], configured)
		node.ClientAddress, node.PeerAddress, node.AdminAddress = configured.ClientAddress, configured.PeerAddress, configured.AdminAddress
		if node != view.Layout.Nodes[id] && !view.Health[id].Reachable {
			unlisted = append(unlisted, node)
		}
	}
	return topology.Shard{Record: view.Record, Layout: topology.NewLayout(unlisted, view.Layout.Rule)}
}

// getLatest returns the last known shards, or those of the cluster file.
func (r *fleetReader) getLatest() fleet {
	if shards := r.latest.Load(); shards != nil {
		return *shards
	}
	return r.getConfigured()
}

// selectShards returns the part of shards with the given IDs.
func selectShards(shards fleet, ids ...int) fleet {
	selected := make(fleet, len(ids))
	for _, id := range ids {
		if shard, found := shards[id]; found {
			selected[id] = shard
		}
	}
	return selected
}
