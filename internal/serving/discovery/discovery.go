// Package discovery keeps a node's routes to the other shards current, also without the store.
//
// Voters elect a primary by themselves and tell the store afterwards, if they
// can. A node cannot know whether the store's routes are stale, so whenever it
// gives them to a client it also has them verified with a voter of each shard.
package discovery

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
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
	// OnChange, unless nil, is called after each change of Load. It must not block or call a method other than Load.
	OnChange func(*topology.Routes)
	requests wakeup.Signal
	merged   atomic.Pointer[topology.Routes]

	mutex  sync.Mutex
	stored *topology.Routes
	shards map[int]*remoteShard
	// splits holds the ranges of the forks in the node's own log, by child.
	splits map[int]hashslot.Ranges
	// forwardedAnswers has the answers that each of the node's sources has received.
	forwardedAnswers []map[int]nodeapi.Route
	// changed is closed when the node itself has read the store or received an answer.
	changed chan struct{}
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
	return &Table{clusterID: clusterID, ownShard: ownShard, query: query, requests: wakeup.New(), shards: map[int]*remoteShard{}, splits: map[int]hashslot.Ranges{}, changed: make(chan struct{})}
}

// Load returns the newest routes known, or nil before the first Swap.
func (t *Table) Load() *topology.Routes { return t.merged.Load() }

// Swap records the store's routes.
func (t *Table) Swap(stored *topology.Routes) { t.swapWithAnswers(stored, nil) }

func (t *Table) swapWithAnswers(stored *topology.Routes, forwardedAnswers []map[int]nodeapi.Route) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.stored, t.forwardedAnswers = stored, forwardedAnswers
	t.mergeLocked()
}

// listAnswers returns those to the node's own queries, by shard.
func (t *Table) listAnswers() map[int]nodeapi.Route {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	answers := map[int]nodeapi.Route{}
	for index, remote := range t.shards {
		if remote.route.IsCurrent {
			answers[index] = remote.route
		}
	}
	return answers
}

func (t *Table) watchChanges() <-chan struct{} {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.changed
}

func (t *Table) notifyWatchers() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.notifyWatchersLocked()
}

func (t *Table) notifyWatchersLocked() {
	close(t.changed)
	t.changed = make(chan struct{})
}

// ObserveForks takes the forks that the node's own log has committed. Load reflects them on return.
func (t *Table) ObserveForks(forks []split.Fork) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	knownCount := len(t.splits)
	for _, fork := range forks {
		t.splits[fork.Child] = fork.Slots
	}
	if len(t.splits) > knownCount {
		t.mergeLocked()
	}
}

// ListSplits returns the slots that each child of ObserveForks has received.
func (t *Table) ListSplits() map[int]hashslot.Ranges {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return maps.Clone(t.splits)
}

func (t *Table) mergeLocked() {
	if t.stored == nil {
		return
	}
	merged := t.stored.Clone()
	if previous := t.Load(); previous != nil && previous.Slots.InitialShardCount == merged.Slots.InitialShardCount {
		merged.Slots = previous.Slots
		merged.MergeSlots(t.stored.Slots)
	}
	for child, ranges := range t.splits {
		merged.MergeSlots(merged.Slots.Assign(child, ranges))
	}
	for index := range merged.Shards {
		if remote := t.shards[index]; remote != nil {
			applyAnswer(merged, remote.route)
		}
	}
	for _, answers := range t.forwardedAnswers {
		for index, answer := range answers {
			if index < len(merged.Shards) {
				applyAnswer(merged, answer)
			}
		}
	}
	// Until a child publishes its primary, a voter holds its clients' requests or redirects them.
	for index := merged.Slots.InitialShardCount; index < len(merged.Shards); index++ {
		if route := &merged.Shards[index]; route.Primary == "" && len(merged.Slots.ListRanges(index)) > 0 {
			if route.Source != nil && route.Source.FirstPrimary != "" {
				route.Primary = route.Source.FirstPrimary
			} else if voters := route.ListVoters(); len(voters) > 0 {
				route.Primary = voters[0].ID
			}
		}
	}
	if t.merged.Store(merged); t.OnChange != nil {
		t.OnChange(merged)
	}
}

// applyAnswer lets a shard name its primary, and give its own slots to a child that the store has announced.
func applyAnswer(routes *topology.Routes, answer nodeapi.Route) {
	if route := &routes.Shards[answer.Shard]; answer.Epoch > route.Epoch {
		route.SetPrimary(answer.Epoch, answer.Primary)
	}
	for child, ranges := range answer.Splits {
		if child <= answer.Shard || child >= len(routes.Shards) || routes.Shards[child].Source == nil || routes.Shards[child].Source.Shard != answer.Shard || ranges.Validate() != nil {
			continue
		}
		if assigned := routes.Slots.Assign(child, ranges); assigned != routes.Slots && len(ranges.Subtract(routes.Slots.ListRanges(answer.Shard))) == 0 {
			routes.Slots = assigned
		}
	}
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
	return t.stored != nil && failedCount < len(t.Load().Slots.ListShards())-1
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
			if len(routes.Slots.ListRanges(index)) == 0 {
				continue
			}
			if remote := t.getShard(index); index != t.ownShard && remote.isQuerying.CompareAndSwap(false, true) {
				queries.Go(func() { t.verifyShard(ctx, index, remote, routes.Shards[index].ListVoters()) })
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

func (t *Table) verifyShard(ctx context.Context, index int, remote *remoteShard, voters []topology.NodeSpec) {
	defer remote.isQuerying.Store(false)
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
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
	if remote.hasFailed = err != nil; err == nil && !reflect.DeepEqual(route, remote.route) {
		remote.route = route
		t.mergeLocked()
		t.notifyWatchersLocked()
	}
}
