package server

import (
	"context"
	"net"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/model/errorcode"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// maxListedReplicas bounds the replicas of a shard in a topology reply.
	// Clients keep a connection pool for every node that they are told about.
	maxListedReplicas = 3
	// regionPrefix starts the part of a client's name that states its region.
	regionPrefix = "region="
)

// Connectivity says how far a node can vouch for its routes.
type Connectivity int

const (
	// Connected is a node that leads its shard or hears from the one that does.
	Connected Connectivity = iota
	// ShardUnreachable is a node that has lost its shard, but reaches another.
	ShardUnreachable
	// Isolated is a node that reaches no shard.
	Isolated
)

// topologyView is the node's knowledge of who serves which slots.
type topologyView struct {
	options      *Options
	encodedSlots atomic.Pointer[encodedSlots]
}

// checkRoutes reports whether routes is known, and otherwise replies.
func (s *Server) checkRoutes(replies *resp.Writer, routes *topology.Routes) bool {
	if routes == nil {
		s.writeError(replies, "loading", errorcode.Loading.Sprintf("The node has not yet read the cluster's routes from the store"))
	}
	return routes != nil
}

// findSelf returns the zero NodeSpec if routes is nil or does not list this node.
func (t *topologyView) findSelf(routes *topology.Routes) topology.NodeSpec {
	return t.findShardMember(routes, t.options.NodeID)
}

func (t *topologyView) findShardMember(routes *topology.Routes, nodeID string) topology.NodeSpec {
	if routes == nil || t.options.Shard >= len(routes.Shards) {
		return topology.NodeSpec{}
	}
	node, _ := routes.Shards[t.options.Shard].FindNode(nodeID)
	return node
}

// findPeerAddress returns the client address of another node of the shard, or "".
func (t *topologyView) findPeerAddress(nodeID string) string {
	if nodeID == t.options.NodeID {
		return ""
	}
	return t.findShardMember(t.options.Routes(), nodeID).ClientAddress
}

func (t *topologyView) knowsPeer(nodeID string) bool { return t.findPeerAddress(nodeID) != "" }

func (t *topologyView) getOwnAddress() string { return t.findSelf(t.options.Routes()).ClientAddress }

// shardView is one shard as a client is told about it.
type shardView struct {
	topology.ShardRoute
	ranges []hashslot.Range
	// members starts with the primary.
	members []topology.NodeSpec
}

// getRoute returns the route of shard. A node learns its own shard's primary from
// replication, usually before the store's watch reports it.
func (t *topologyView) getRoute(routes *topology.Routes, shard int) topology.ShardRoute {
	route := routes.Shards[shard]
	if shard == t.options.Shard {
		if progress := t.options.Executor.Progress(); progress.PrimaryEpoch > route.Epoch && !followsSource(route, progress) {
			route.SetPrimary(progress.PrimaryEpoch, progress.Primary)
		}
	}
	return route
}

// followsSource reports whether the primary in progress is that of the shard from which route's is being split.
func followsSource(route topology.ShardRoute, progress shard.Progress) bool {
	_, isMember := route.FindNode(progress.Primary)
	return route.Source != nil && !isMember
}

// waitForOwnPrimary is executor.Executor.WaitForPrimary, for which the primary of the shard's source counts as none.
func (t *topologyView) waitForOwnPrimary(ctx context.Context, afterEpoch gtid.Epoch) shard.Progress {
	for {
		t.options.Executor.WaitForPrimary(ctx, afterEpoch)
		progress, routes := t.options.Executor.Progress(), t.options.Routes()
		if routes == nil || t.options.Shard >= len(routes.Shards) || !followsSource(routes.Shards[t.options.Shard], progress) {
			return progress
		}
		if ctx.Err() != nil || progress.IsCandidate {
			progress.PrimaryEpoch, progress.Primary = 0, ""
			return progress
		}
		afterEpoch = max(afterEpoch, progress.PrimaryEpoch)
	}
}

// listShards returns the shards that have a primary, each with a few replicas in
// the client's region. That is the one in its name, or else this node's.
//
// A node that has lost its shard has probably been replaced, so it does not name itself.
func (t *topologyView) listShards(routes *topology.Routes, clientName string, clientAddress net.Addr) []shardView {
	t.options.VerifyRoutes()
	connectivity := t.options.GetConnectivity()
	if connectivity == Isolated {
		return nil
	}
	region := t.findSelf(routes).Region
	if _, rest, ok := strings.Cut(clientName, regionPrefix); ok {
		region, _, _ = strings.Cut(rest, ",")
	}
	host, _, _ := net.SplitHostPort(clientAddress.String())
	clientHash := xxh3.HashString(host + " " + clientName)
	var shards []shardView
	for shard := range routes.Shards {
		route := t.getRoute(routes, shard)
		if primary, ok := route.FindNode(route.Primary); ok && len(routes.Slots.ListRanges(shard)) > 0 && (connectivity == Connected || primary.ID != t.options.NodeID) {
			members := append([]topology.NodeSpec{primary}, selectReplicas(route, region, clientHash)...)
			shards = append(shards, shardView{ShardRoute: route, ranges: routes.Slots.ListRanges(shard), members: members})
		}
	}
	return shards
}

// selectReplicas prefers readers, which have no other duty. Different values of
// clientHash spread clients over the replicas, and the same value gets the same
// answer from every node.
//
// The previous primary is left out: clients reload the topology right after a
// failover, before it is reported unavailable, and some never reload again.
func selectReplicas(route topology.ShardRoute, region string, clientHash uint64) []topology.NodeSpec {
	var selected []topology.NodeSpec
	for _, role := range []shard.Role{shard.RoleReader, shard.RoleRelay, shard.RoleVoter} {
		candidates := make([]*topology.NodeSpec, 0, 32)
		for index := range route.Nodes {
			if node := &route.Nodes[index]; node.Role == role && node.Region == region && isListable(route, node) {
				candidates = append(candidates, node)
			}
		}
		for index := range min(len(candidates), maxListedReplicas-len(selected)) {
			selected = append(selected, *candidates[(clientHash%uint64(len(candidates))+uint64(index))%uint64(len(candidates))])
		}
	}
	return selected
}

// isListable reports whether clients should send reads to node.
func isListable(route topology.ShardRoute, node *topology.NodeSpec) bool {
	return !node.Drained && node.ID != route.Primary && node.ID != route.PreviousPrimary && !slices.Contains(route.Unavailable, node.ID)
}
