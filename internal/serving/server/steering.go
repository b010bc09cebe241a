package server

import (
	"net"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/model/shard"
)

const (
	// maxListedReplicas bounds the replicas of a shard in a topology reply.
	// Clients keep a connection pool for every node that they are told about.
	maxListedReplicas = 3
	// regionPrefix starts the part of a client's name that states its region.
	regionPrefix = "region="
)

// shardView is one shard as a client is told about it.
type shardView struct {
	metadata.ShardRoute
	// members starts with the primary.
	members []metadata.NodeSpec
}

// getRoute returns the route of shard. A node learns its own shard's primary from
// replication, usually before the store's watch reports it.
func (s *Server) getRoute(routes *metadata.Routes, shard int) metadata.ShardRoute {
	route := routes.Shards[shard]
	if shard == s.options.Shard {
		if progress := s.executor.Progress(); progress.PrimaryEpoch > route.Epoch {
			route.SetPrimary(progress.PrimaryEpoch, progress.Primary)
		}
	}
	return route
}

// listShards returns the shards that have a primary, each with a few replicas in
// the client's region. That is the one in its name, or else this node's.
func (c *connection) listShards(routes *metadata.Routes) []shardView {
	region := c.server.findSelf(routes).Region
	if _, rest, ok := strings.Cut(c.name, regionPrefix); ok {
		region, _, _ = strings.Cut(rest, ",")
	}
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	clientHash := xxh3.HashString(host + " " + c.name)
	var shards []shardView
	for shard := range routes.Shards {
		route := c.server.getRoute(routes, shard)
		if primary, ok := route.FindNode(route.Primary); ok {
			members := append([]metadata.NodeSpec{primary}, selectReplicas(route, region, clientHash)...)
			shards = append(shards, shardView{route, members})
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
func selectReplicas(route metadata.ShardRoute, region string, clientHash uint64) []metadata.NodeSpec {
	var selected []metadata.NodeSpec
	for _, role := range []shard.Role{shard.RoleReader, shard.RoleRelay, shard.RoleVoter} {
		candidates := make([]*metadata.NodeSpec, 0, 32)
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
func isListable(route metadata.ShardRoute, node *metadata.NodeSpec) bool {
	return !node.Drained && node.ID != route.Primary && node.ID != route.PreviousPrimary && !slices.Contains(route.Unavailable, node.ID)
}
