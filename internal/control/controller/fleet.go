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
	"example.com/cascade/internal/model/split"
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
	// latest is the result of the last successful readEvery.
	latest atomic.Pointer[fleet]
}

func newFleetReader(store *metadata.Store, cluster *config.Cluster) *fleetReader {
	reader := &fleetReader{store: store, listed: make(fleet)}
	addShard := func(shard int) {
		layout := topology.NewLayout(nil, cluster.Rule)
		layout.PrimaryRegion = cluster.ChoosePrimaryRegion(shard)
		reader.listed[shard] = topology.Shard{Layout: layout}
	}
	for shard := range cluster.ShardCount {
		addShard(shard)
	}
	for _, node := range cluster.Nodes {
		if _, found := reader.listed[node.Shard]; !found {
			addShard(node.Shard)
		}
		reader.listed[node.Shard].Layout.Nodes[node.ID] = ConvertNode(node)
	}
	reader.configured.Store(&reader.listed)
	return reader
}

func (r *fleetReader) getConfigured() fleet { return *r.configured.Load() }

// setAssignedSpares counts spares as nodes of the cluster file, so that a recovery finds their logs, or knows that it lacks them.
// That and forks are all that shows a child shard to a store that has lost it.
func (r *fleetReader) setAssignedSpares(spares []topology.NodeSpec, forks []split.Fork) {
	configured := maps.Clone(r.listed)
	addShard := func(id int) {
		if _, found := configured[id]; !found {
			configured[id] = topology.Shard{Layout: topology.NewLayout(nil, r.listed[0].Layout.Rule)}
		}
	}
	for _, fork := range forks {
		addShard(fork.Child)
	}
	for _, node := range spares {
		addShard(node.Shard)
		stored := configured[node.Shard]
		stored.Layout = stored.Layout.Clone()
		stored.Layout.Nodes[node.ID], configured[node.Shard] = node, stored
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

// readAll returns the shards that have slots, or may have.
func (r *fleetReader) readAll(ctx context.Context) (fleet, error) {
	every, err := r.readEvery(ctx)
	return filterShards(every, true), err
}

// filterShards returns the shards of every that have slots, or else the others.
func filterShards(every fleet, hasSlots bool) fleet {
	selected := maps.Clone(every)
	maps.DeleteFunc(selected, func(_ int, stored topology.Shard) bool { return stored.Layout.HasSlots() != hasSlots })
	return selected
}

// readEvery is readAll with the children of the splits that have not forked, which hold spare nodes too.
func (r *fleetReader) readEvery(ctx context.Context) (fleet, error) {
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

// getLatest returns the last known shards with slots, or those of the cluster file.
func (r *fleetReader) getLatest() fleet { return filterShards(r.getEvery(), true) }

// getEvery is getLatest for readEvery.
func (r *fleetReader) getEvery() fleet {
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
