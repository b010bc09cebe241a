package simulator

import (
	"time"

	"example.com/cascade/internal/model/gtid"
)

// cachedRoutes is a node's copy of the store's routes. It outlasts the node's processes, as its cache file does.
type cachedRoutes struct {
	// epochs holds the published epochs by shard.
	epochs    map[int]gtid.Epoch
	refreshAt time.Duration
}

// getRoutes returns routes that lag by a time that differs between nodes, and without limit while the store is unreachable.
func (s *server) getRoutes() *cachedRoutes {
	c := s.clusterShard.cluster
	routes := c.routes[s.node]
	if routes == nil {
		routes = &cachedRoutes{epochs: map[int]gtid.Epoch{}}
		c.routes[s.node] = routes
	} else if s.now < routes.refreshAt || !s.network.isConnected(s.index, s.network.getStoreIndex()) {
		return routes
	}
	lags := [...]time.Duration{2 * time.Second, time.Millisecond, 300 * time.Millisecond}
	routes.refreshAt = s.now + lags[(s.index+s.clusterShard.shardIndex)%len(lags)]
	for _, other := range c.shards {
		routes.epochs[other.clusterShard.shardIndex] = other.store.record.PrimaryEpoch
	}
	return routes
}

func (s *server) getPublishedEpoch(shardIndex int) gtid.Epoch {
	return s.getRoutes().epochs[shardIndex]
}
