package hashslot

import (
	"encoding/json"
	"fmt"
	"slices"
)

// Map says which shard owns each slot. It never changes.
//
// A slot moves only in a split, to a new shard whose index is above that of its source. The owner of a slot
// therefore only rises, and two maps merge without a version, in any order (journal/slot-map.md).
type Map struct {
	owners [Count]uint16
	// ranges is indexed by shard.
	ranges []Ranges
}

// NewMap returns the map in which getOwner gives each slot's shard. It has at least shardCount shards.
func NewMap(shardCount int, getOwner func(slot int) int) *Map {
	m := &Map{ranges: make([]Ranges, shardCount)}
	for slot := range Count {
		owner := getOwner(slot)
		if owner >= len(m.ranges) {
			m.ranges = append(m.ranges, make([]Ranges, owner+1-len(m.ranges))...)
		}
		m.owners[slot], m.ranges[owner] = uint16(owner), m.ranges[owner].appendSlot(slot)
	}
	return m
}

// NewEvenMap returns the map of a new cluster, in which each of shardCount shards owns one range, in order.
func NewEvenMap(shardCount int) *Map {
	return NewMap(shardCount, func(slot int) int { return ((slot+1)*shardCount - 1) / Count })
}

// Assign returns the map in which child has received ranges in a split. It returns m itself if m
// reflects that already. Slots that later splits have taken from child stay with their owners.
func (m *Map) Assign(child int, ranges Ranges) *Map {
	isNew := func(slots Range) bool { return int(slices.Min(m.owners[slots.First:slots.Last+1])) < child }
	if !slices.ContainsFunc(ranges, isNew) {
		return m
	}
	return NewMap(m.ShardCount(), func(slot int) int {
		if ranges.Contains(slot) {
			return max(child, m.GetOwner(slot))
		}
		return m.GetOwner(slot)
	})
}

// Merge returns the map with the splits of both m and other, either of which may be nil. It returns m itself if other adds none.
func (m *Map) Merge(other *Map) *Map {
	if m == nil {
		return other
	}
	if other == nil || other == m || other.owners == m.owners {
		return m
	}
	if merged := NewMap(0, func(slot int) int { return max(m.GetOwner(slot), other.GetOwner(slot)) }); merged.owners != m.owners {
		return merged
	}
	return m
}

// GetOwner returns the shard that owns slot.
func (m *Map) GetOwner(slot int) int { return int(m.owners[slot]) }

// GetKeyOwner returns the shard that owns the slot of key.
func (m *Map) GetKeyOwner(key string) int { return m.GetOwner(Compute([]byte(key))) }

// ListRanges returns the slots of shard, which may be any index. The result must not be changed.
func (m *Map) ListRanges(shard int) Ranges {
	if shard < 0 || shard >= len(m.ranges) {
		return nil
	}
	return m.ranges[shard]
}

// ShardCount returns the highest index of a shard, plus one. A lower index has no slots if its split is unfinished or was canceled.
func (m *Map) ShardCount() int { return len(m.ranges) }

// ListShards returns the shards that own slots, in order.
func (m *Map) ListShards() (shards []int) {
	for shard, ranges := range m.ranges {
		if len(ranges) > 0 {
			shards = append(shards, shard)
		}
	}
	return shards
}

// MarshalJSON returns the Ranges of each shard.
func (m *Map) MarshalJSON() ([]byte, error) { return json.Marshal(m.ranges) }

// UnmarshalJSON refuses a map in which a slot has no owner, or several.
func (m *Map) UnmarshalJSON(encoded []byte) error {
	var rangesByShard []Ranges
	if err := json.Unmarshal(encoded, &rangesByShard); err != nil {
		return err
	}
	if len(rangesByShard) > Count {
		return fmt.Errorf("shard_count=%d exceeds slot_count=%d", len(rangesByShard), Count)
	}
	ownersPlusOne := make([]int, Count)
	for shard, ranges := range rangesByShard {
		for _, slots := range ranges {
			for slot := slots.First; slot <= slots.Last; slot++ {
				if ownersPlusOne[slot] != 0 {
					return fmt.Errorf("slot=%d has the owners %d and %d", slot, ownersPlusOne[slot]-1, shard)
				}
				ownersPlusOne[slot] = shard + 1
			}
		}
	}
	if slot := slices.Index(ownersPlusOne, 0); slot >= 0 {
		return fmt.Errorf("slot=%d has no owner", slot)
	}
	*m = *NewMap(0, func(slot int) int { return ownersPlusOne[slot] - 1 })
	return nil
}
