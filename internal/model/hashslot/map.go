package hashslot

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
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
	definition
}

// definition is the JSON form of a Map.
type definition struct {
	// InitialShardCount is the number of shards before the first split.
	InitialShardCount int `json:"initial_shard_count"`
	// Splits holds the slots that each child has received. It must not be changed.
	Splits map[int]Ranges `json:"splits,omitempty"`
}

func (d definition) buildMap() *Map {
	m := &Map{ranges: make([]Ranges, d.InitialShardCount), definition: d}
	for slot := range Count {
		m.owners[slot] = uint16(d.getInitialOwner(slot))
	}
	for _, child := range slices.Sorted(maps.Keys(d.Splits)) {
		m.ranges = append(m.ranges, make([]Ranges, max(0, child+1-len(m.ranges)))...)
		for _, slots := range d.Splits[child] {
			for slot := slots.First; slot <= slots.Last; slot++ {
				m.owners[slot] = max(m.owners[slot], uint16(child))
			}
		}
	}
	for slot, owner := range m.owners {
		m.ranges[owner] = m.ranges[owner].appendSlot(slot)
	}
	return m
}

func (d definition) getInitialOwner(slot int) int { return ((slot+1)*d.InitialShardCount - 1) / Count }

// NewEvenMap returns the map of a new cluster, in which each of shardCount shards owns one range, in order.
func NewEvenMap(shardCount int) *Map { return definition{InitialShardCount: shardCount}.buildMap() }

// Assign returns the map in which child has received ranges in a split, or m itself if it has that
// split already. Slots that later splits have taken from child stay with their owners.
func (m *Map) Assign(child int, ranges Ranges) *Map {
	return m.AssignAll(map[int]Ranges{child: ranges})
}

// Merge returns the map with the splits of both m and other, either of which may be nil. It returns m itself if other adds none.
func (m *Map) Merge(other *Map) *Map {
	if m == nil || other == nil || other == m {
		return cmp.Or(m, other)
	}
	return m.AssignAll(other.Splits)
}

// AssignAll is Assign for each child of splits.
func (m *Map) AssignAll(splits map[int]Ranges) *Map {
	added := map[int]Ranges{}
	for child, ranges := range splits {
		if len(ranges) > 0 && m.Splits[child] == nil {
			added[child] = ranges
		}
	}
	if len(added) == 0 {
		return m
	}
	maps.Copy(added, m.Splits)
	return definition{m.InitialShardCount, added}.buildMap()
}

// ListOwners returns the shards that have owned slot, from the first to the present one. A map that
// knows a split but not yet the earlier one that created its source omits that source.
func (m *Map) ListOwners(slot int) []int {
	owners := []int{m.getInitialOwner(slot)}
	for child, ranges := range m.Splits {
		if ranges.Contains(slot) {
			owners = append(owners, child)
		}
	}
	slices.Sort(owners)
	return owners
}

// HasSplit reports whether shard, which is one of the initial ones, has given away any slot.
func (m *Map) HasSplit(shard int) bool {
	return m.ListRanges(shard).Count() < (shard+1)*Count/m.InitialShardCount-shard*Count/m.InitialShardCount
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

// MarshalJSON implements json.Marshaler.
func (m *Map) MarshalJSON() ([]byte, error) { return json.Marshal(m.definition) }

// UnmarshalJSON implements json.Unmarshaler.
func (m *Map) UnmarshalJSON(encoded []byte) error {
	var decoded definition
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return err
	}
	if decoded.InitialShardCount < 1 || decoded.InitialShardCount > Count {
		return fmt.Errorf("initial_shard_count=%d: expected 1 to %d", decoded.InitialShardCount, Count)
	}
	for child, ranges := range decoded.Splits {
		if child < decoded.InitialShardCount || child >= Count {
			return fmt.Errorf("child=%d: expected %d to %d", child, decoded.InitialShardCount, Count-1)
		}
		if err := ranges.Validate(); err != nil {
			return err
		}
	}
	*m = *decoded.buildMap()
	return nil
}
