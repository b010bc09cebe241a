// Package discovery keeps a node's routes to the other shards current without the store.
//
// Voters elect a primary by themselves and tell the store afterwards, if they
// can. A node cannot know whether the store's routes are stale, so whenever it
// gives them to a client it also verifies them with a voter of each shard.
package discovery

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	// queryInterval limits a node to 20 queries a second, whatever the shard count.
	queryInterval = 50 * time.Millisecond
	// hedgeDelay exceeds the round trip from a distant region.
	hedgeDelay   = 200 * time.Millisecond
	queryTimeout = 2 * time.Second
)

// QueryFunc asks the node at an admin address for its route.
type QueryFunc func(ctx context.Context, address string) (nodeapi.Route, error)

// Table holds the routes of all shards. It is safe for concurrent use.
type Table struct {
	clusterID string
	ownShard  int
	query     QueryFunc
	requests  wakeup.Signal
	merged    atomic.Pointer[topology.Routes]

	mutex  sync.Mutex
	stored *topology.Routes
	shards map[int]*remoteShard
}

type remoteShard struct {
	isQuerying     atomic.Bool
	preferredVoter atomic.Int32
	// route is the latest answer, and not the one of the highest epoch, so that
	// a wrong one cannot last. Table.mutex guards it and hasFailed.
	route     nodeapi.Route
	hasFailed bool
}

// NewTable returns the Table of a node in ownShard, which it never queries.
func NewTable(clusterID string, ownShard int, query QueryFunc) *Table {
	return &Table{clusterID: clusterID, ownShard: ownShard, query: query, requests: wakeup.New(), shards: map[int]*remoteShard{}}
}

// Load returns the newest routes known, or nil before the first Swap.
func (t *Table) Load() *topology.Routes { return t.merged.Load() }

// Swap records the store's routes, and returns its previous ones.
func (t *Table) Swap(stored *topology.Routes) (previous *topology.Routes) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	previous, t.stored = t.stored, stored
	t.mergeLocked()
	return previous
}

func (t *Table) mergeLocked() {
	merged := t.stored.Clone()
	for index := range merged.Shards {
		if remote := t.shards[index]; remote != nil && remote.route.Epoch > merged.Shards[index].Epoch {
			merged.Shards[index].SetPrimary(remote.route.Epoch, remote.route.Primary)
		}
	}
	t.merged.Store(merged)
}

// RequestVerification makes Run query every other shard once more. It never blocks.
func (t *Table) RequestVerification() { t.requests.Notify() }

// ReachesOtherShard reports whether some other shard has not failed its latest query.
func (t *Table) ReachesOtherShard() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	failedCount := 0
	for _, remote := range t.shards {
		if remote.hasFailed {
			failedCount++
		}
	}
	return t.stored != nil && failedCount < len(t.stored.Shards)-1
}

// Run serves the requests for verification until ctx ends.
func (t *Table) Run(ctx context.Context) {
	var queries sync.WaitGroup
	defer queries.Wait()
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.requests:
		}
		for index, routes := 0, t.Load(); routes != nil && index < len(routes.Shards); index++ {
			if remote := t.getShard(index); index != t.ownShard && remote.isQuerying.CompareAndSwap(false, true) {
				queries.Go(func() { t.verifyShard(ctx, index, remote, routes.Shards[index].Nodes) })
			}
			wakeup.Sleep(ctx, queryInterval)
		}
	}
}

func (t *Table) getShard(index int) *remoteShard {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shards[index] == nil {
		t.shards[index] = new(remoteShard)
		t.shards[index].preferredVoter.Store(rand.Int32N(1 << 16)) // Spreads the fleet's queries over the voters.
	}
	return t.shards[index]
}

func (t *Table) verifyShard(ctx context.Context, index int, remote *remoteShard, members []topology.NodeSpec) {
	defer remote.isQuerying.Store(false)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	voters := slices.DeleteFunc(slices.Clone(members), func(node topology.NodeSpec) bool { return node.Role != shard.RoleVoter })
	policy := hedge.Policy{TargetCount: len(voters), MaxAttempts: len(voters), Preferred: &remote.preferredVoter, Delay: hedgeDelay}
	route, err := hedge.Do(ctx, policy, func(ctx context.Context, voterIndex int) (nodeapi.Route, error) {
		route, err := t.query(ctx, voters[voterIndex].AdminAddress)
		if err == nil && (route.ClusterID != t.clusterID || route.Shard != index || !route.IsCurrent) {
			err = fmt.Errorf("route=%+v is not a current one of shard=%d", route, index)
		}
		return route, err
	})

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if remote.hasFailed = err != nil; err == nil && route != remote.route {
		remote.route = route
		t.mergeLocked()
	}
}
