package hashslot

// Range holds the slots from First to Last, both included.
type Range struct{ First, Last int }

// Map says which shard owns each slot. It never changes.
type Map struct {
	owners [Count]uint16
	// ranges is indexed by shard.
	ranges [][]Range
}

// NewMap returns the map of shardCount shards in which getOwner gives each slot's shard.
func NewMap(shardCount int, getOwner func(slot int) int) *Map {
	m := &Map{ranges: make([][]Range, shardCount)}
	for slot := range Count {
		owner := getOwner(slot)
		m.owners[slot] = uint16(owner)
		if ranges := m.ranges[owner]; slot > 0 && m.owners[slot-1] == m.owners[slot] {
			ranges[len(ranges)-1].Last = slot
		} else {
			m.ranges[owner] = append(ranges, Range{slot, slot})
		}
	}
	return m
}

// NewEvenMap returns the map of a new cluster, in which each of shardCount shards owns one range, in order.
func NewEvenMap(shardCount int) *Map {
	return NewMap(shardCount, func(slot int) int { return ((slot+1)*shardCount - 1) / Count })
}

// GetOwner returns the shard that owns slot.
func (m *Map) GetOwner(slot int) int { return int(m.owners[slot]) }

// GetKeyOwner returns the shard that owns the slot of key.
func (m *Map) GetKeyOwner(key string) int { return m.GetOwner(Compute([]byte(key))) }

// ListRanges returns the slots of shard in order. The result must not be changed.
func (m *Map) ListRanges(shard int) []Range { return m.ranges[shard] }

// ShardCount returns the number of shards.
func (m *Map) ShardCount() int { return len(m.ranges) }
