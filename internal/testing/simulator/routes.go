package simulator

import (
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
)

// cachedRoutes is a node's copy of the store's routes. It outlasts the node's processes, as its cache file does.
type cachedRoutes struct {
	// epochs holds the published epochs by shard.
	epochs    map[int]gtid.Epoch
	slots     *hashslot.Map
	refreshAt time.Duration
}

// getRoutes returns routes that lag by a time that differs between nodes, and without limit while the store is unreachable.
func (s *server) getRoutes() *cachedRoutes {
	c := s.clusterShard.cluster
	routes := c.routes[s.node]
	if routes == nil {
		routes = &cachedRoutes{epochs: map[int]gtid.Epoch{}, slots: c.initialSlots}
		c.routes[s.node] = routes
	} else if s.now < routes.refreshAt || !s.network.isConnected(s.index, s.network.getStoreIndex()) {
		return routes
	}
	lags := [...]time.Duration{2 * time.Second, time.Millisecond, 300 * time.Millisecond}
	routes.refreshAt = s.now + lags[(s.index+s.clusterShard.shardIndex)%len(lags)]
	for _, other := range c.shards {
		routes.epochs[other.clusterShard.shardIndex] = other.store.record.PrimaryEpoch
		if sp := other.clusterShard.creation; sp != nil && sp.getState() != nil && sp.getState().Fork != nil {
			routes.slots = routes.slots.Assign(sp.request.Child, sp.request.Slots)
		}
	}
	return routes
}

func (s *server) getPublishedEpoch(shardIndex int) gtid.Epoch {
	return s.getRoutes().epochs[shardIndex]
}

func (s *server) getSlots() *hashslot.Map { return s.getRoutes().slots }
