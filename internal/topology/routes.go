package topology

import (
	"bytes"
	"slices"
	"strings"

	"example.com/cascade/internal/gtid"
)

// SlotCount is the number of hash slots in the Redis Cluster protocol.
const SlotCount = 16384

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
		routes.Shards[shard].FirstSlot = shard * SlotCount / shardCount
		routes.Shards[shard].LastSlot = (shard+1)*SlotCount/shardCount - 1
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

// FindShard returns the shard that owns slot in a cluster of shardCount shards.
func FindShard(slot, shardCount int) int {
	return ((slot+1)*shardCount - 1) / SlotCount
}

// Slot returns the hash slot of key: the CRC-16/XMODEM of its hash tag, or of
// the whole key if it has none, modulo SlotCount.
func Slot(key []byte) int {
	if start := bytes.IndexByte(key, '{'); start >= 0 {
		if length := bytes.IndexByte(key[start+1:], '}'); length > 0 {
			key = key[start+1 : start+1+length]
		}
	}
	var checksum uint16
	for _, value := range key {
		checksum = checksum<<8 ^ crc16Table[byte(checksum>>8)^value]
	}
	return int(checksum % SlotCount)
}

var crc16Table = func() (table [256]uint16) {
	const polynomial = 0x1021
	for index := range table {
		remainder := uint16(index) << 8
		for range 8 {
			remainder = remainder<<1 ^ (remainder>>15)*polynomial
		}
		table[index] = remainder
	}
	return table
}()
