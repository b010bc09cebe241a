package topology

import (
	"slices"
	"strings"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// Routes says which nodes serve each slot. It must not be changed.
type Routes struct {
	// Shards is indexed by shard.
	Shards []ShardRoute
}

// ShardRoute says which nodes serve one shard.
type ShardRoute struct {
	// FirstSlot and LastSlot are both owned by the shard.
	FirstSlot, LastSlot int
	// Primary is the ID of the primary published in Epoch, or empty if none is.
	Epoch   gtid.Epoch
	Primary string
	// PreviousPrimary is the one that this process saw before Primary, if any.
	PreviousPrimary string
	// Nodes holds every member, the primary included, sorted by ID.
	Nodes []NodeSpec
	// Unavailable lists the members that the controller finds unable to serve reads.
	Unavailable []string
}

// NewRoutes returns routes with the slots split evenly over shardCount shards
// that have no members yet.
func NewRoutes(shardCount int) *Routes {
	routes := &Routes{Shards: make([]ShardRoute, shardCount)}
	for shard := range routes.Shards {
		routes.Shards[shard].FirstSlot, routes.Shards[shard].LastSlot = hashslot.GetRange(shard, shardCount)
	}
	return routes
}

// SetPrimary records that the node with the given ID was published in epoch.
func (r *ShardRoute) SetPrimary(epoch gtid.Epoch, id string) {
	if id != r.Primary {
		r.PreviousPrimary = r.Primary
	}
	r.Epoch, r.Primary = epoch, id
}

// FindNode returns the member with the given ID.
func (r ShardRoute) FindNode(id string) (NodeSpec, bool) {
	index, found := slices.BinarySearchFunc(r.Nodes, id, func(node NodeSpec, id string) int {
		return strings.Compare(node.ID, id)
	})
	if !found {
		return NodeSpec{}, false
	}
	return r.Nodes[index], true
}
