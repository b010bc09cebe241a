package topology

import (
	"cmp"
	"encoding/json"
	"reflect"
	"slices"
	"strings"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
)

// Routes says which nodes serve each slot. It must not be changed.
type Routes struct {
	// Shards is indexed by shard, and covers every owner in Slots. The child of an unfinished split has no slots.
	Shards []ShardRoute
	// Slots is nil if there are no Shards.
	Slots *hashslot.Map
	// Revision is the store's. It is 0 in routes from the cache file.
	Revision int64
}

// ShardRoute says which nodes serve one shard.
type ShardRoute struct {
	// Primary is the ID of the primary published in Epoch, or empty if none is.
	Epoch   gtid.Epoch
	Primary string
	// PreviousPrimary is the one that this process saw before Primary, if any.
	PreviousPrimary string
	// Nodes holds every member, the primary included, sorted by ID.
	Nodes []NodeSpec
	// NodesHash identifies Nodes and Admissions. It is 0 if the store has not listed them.
	NodesHash uint64 `json:",omitempty"`
	// Unavailable lists the members that the controller finds unable to serve reads.
	Unavailable []string
	// Admissions has the members of which some certificates are revoked, by ID.
	Admissions map[string]network.Admission `json:",omitempty"`
	// Source is that of the Layout.
	Source *SplitSource `json:",omitempty"`
}

// NewRoutes returns routes with the slots split evenly over shardCount shards
// that have no members yet.
func NewRoutes(shardCount int) *Routes {
	return &Routes{Shards: make([]ShardRoute, shardCount), Slots: hashslot.NewEvenMap(shardCount)}
}

// Clone returns a copy whose elements of Shards may be replaced.
func (r *Routes) Clone() *Routes {
	return &Routes{slices.Clone(r.Shards), r.Slots, r.Revision}
}

// AddShard extends the Shards of a clone, if necessary, and returns the element of shard.
func (r *Routes) AddShard(shard int) *ShardRoute {
	r.Shards = append(r.Shards, make([]ShardRoute, max(0, shard+1-len(r.Shards)))...)
	return &r.Shards[shard]
}

// MergeSlots adds the splits of slots to a clone.
func (r *Routes) MergeSlots(slots *hashslot.Map) {
	r.Slots = r.Slots.Merge(slots)
	r.AddShard(r.Slots.ShardCount() - 1)
}

// storedRoutes is the form of Routes in a node's cache file. Until the first split it is that of release 0.4.0.
type storedRoutes struct {
	Shards []storedShardRoute
	Slots  *hashslot.Map `json:",omitempty"`
}

type storedShardRoute struct {
	FirstSlot, LastSlot int
	ShardRoute
}

// MarshalJSON implements json.Marshaler.
func (r *Routes) MarshalJSON() ([]byte, error) {
	var stored storedRoutes
	if len(r.Shards) > r.Slots.InitialShardCount {
		stored.Slots = r.Slots
	}
	for shard, route := range r.Shards {
		var slots hashslot.Range
		if stored.Slots == nil {
			slots = r.Slots.ListRanges(shard)[0]
		}
		stored.Shards = append(stored.Shards, storedShardRoute{slots.First, slots.Last, route})
	}
	return json.Marshal(stored)
}

// UnmarshalJSON implements json.Unmarshaler.
func (r *Routes) UnmarshalJSON(encoded []byte) error {
	var stored storedRoutes
	if err := json.Unmarshal(encoded, &stored); err != nil || len(stored.Shards) == 0 {
		return err
	}
	*r = Routes{Slots: cmp.Or(stored.Slots, hashslot.NewEvenMap(len(stored.Shards)))}
	for shard, route := range stored.Shards {
		*r.AddShard(shard) = route.ShardRoute
	}
	r.AddShard(r.Slots.ShardCount() - 1)
	return nil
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

// HasSameServers reports whether r and other have the same primary, members and source.
func (r ShardRoute) HasSameServers(other ShardRoute) bool {
	sharesNodes := len(r.Nodes) > 0 && len(r.Nodes) == len(other.Nodes) && &r.Nodes[0] == &other.Nodes[0]
	return r.Epoch == other.Epoch && r.Primary == other.Primary && (sharesNodes || slices.Equal(r.Nodes, other.Nodes)) &&
		(r.Source == other.Source || reflect.DeepEqual(r.Source, other.Source))
}

// ListVoters returns the members that can become the primary.
func (r ShardRoute) ListVoters() []NodeSpec {
	return slices.DeleteFunc(slices.Clone(r.Nodes), func(node NodeSpec) bool { return node.Role != shard.RoleVoter })
}

// AcceptsVoter reports whether certificate, which has the name id, is a valid one of a voter.
func (r ShardRoute) AcceptsVoter(id string, certificate network.Certificate) bool {
	node, _ := r.FindNode(id)
	return node.Role == shard.RoleVoter && r.Admissions[id].Accepts(certificate)
}
