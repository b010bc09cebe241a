package server

import (
	"context"
	"slices"
	"sync"

	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// VoterWatch reports changes of a shard's voters, so that clients connect to a new one before it can become the primary,
// and of its slots, so that they learn of a split when the voters do.
// The zero value is ready, and it is safe for concurrent use.
type VoterWatch struct {
	mutex     sync.Mutex
	addresses []string
	ranges    hashslot.Ranges
	// unchanged is nil until it is requested. The next change cancels it.
	unchanged context.Context
	cancel    context.CancelFunc
	// routesReplaced is nil until it is requested. Each Observe closes it.
	routesReplaced chan struct{}
}

// Observe takes the routes of a node in ownShard, after Options.Routes has begun to return them.
func (w *VoterWatch) Observe(routes *topology.Routes, ownShard int) {
	if ownShard >= len(routes.Shards) {
		return
	}
	var addresses []string
	ranges := routes.Slots.ListRanges(ownShard)
	for _, node := range routes.Shards[ownShard].Nodes {
		if node.Role == shard.RoleVoter && !node.Drained {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unchanged != nil && (!slices.Equal(addresses, w.addresses) || !slices.Equal(ranges, w.ranges)) {
		w.cancel()
		w.unchanged = nil
	}
	if w.addresses, w.ranges = addresses, ranges; w.routesReplaced != nil {
		close(w.routesReplaced)
		w.routesReplaced = nil
	}
}

// watchRoutes returns a channel that the next Observe closes. Call it before Options.Routes.
func (w *VoterWatch) watchRoutes() <-chan struct{} {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.routesReplaced == nil {
		w.routesReplaced = make(chan struct{})
	}
	return w.routesReplaced
}

// getContext returns a context that the next change cancels. Call it before Options.Routes, or a change may be missed.
func (w *VoterWatch) getContext() context.Context {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unchanged == nil {
		w.unchanged, w.cancel = context.WithCancel(context.Background())
	}
	return w.unchanged
}
