package server

import (
	"context"
	"slices"
	"sync"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// VoterWatch reports changes of a shard's voters, so that clients connect to a new one before it can become the primary.
// The zero value is ready, and it is safe for concurrent use.
type VoterWatch struct {
	mutex     sync.Mutex
	addresses []string
	// unchanged is nil until it is requested. The next change cancels it.
	unchanged context.Context
	cancel    context.CancelFunc
}

// Observe takes the shard's nodes, after Options.Routes has begun to return them.
func (w *VoterWatch) Observe(nodes []topology.NodeSpec) {
	var addresses []string
	for _, node := range nodes {
		if node.Role == shard.RoleVoter && !node.Drained {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unchanged != nil && !slices.Equal(addresses, w.addresses) {
		w.cancel()
		w.unchanged = nil
	}
	w.addresses = addresses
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
