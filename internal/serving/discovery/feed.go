package discovery

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/topology"
)

// If every node watched the store for every shard, and verified that with every shard, both costs would grow with
// shards times nodes. So a node follows two sources, the first and the last voter of its shard, and only those do
// that work. A node without a source does it itself (journal/route-distribution.md).

const (
	sourceCount = 2
	// A source sends a batch at least once in heartbeatInterval, and is replaced after silenceTimeout.
	heartbeatInterval = 2 * time.Second
	silenceTimeout    = 2 * heartbeatInterval
	// After a batch, a source collects changes for batchIntervalPerShard times the shard count, up to maxBatchInterval.
	batchIntervalPerShard = 4 * time.Millisecond
	maxBatchInterval      = 250 * time.Millisecond
	// resubscribeDelay keeps the handshakes away from the election that follows the loss of a voter. After silenceTimeout that election is over.
	resubscribeDelay = time.Second
	// returnInterval is how often a node asks whether its preferred source is back.
	returnInterval = 10 * time.Second
)

var errUnsuitableSource = errors.New("the source follows another store, or has lost it")

// Peers reaches the shard's voters at their admin addresses. *nodeapi.Client implements it.
type Peers interface {
	FollowRoutes(ctx context.Context, address string, request nodeapi.RouteSubscription, onBatch func(nodeapi.RouteBatch) error) error
	QueryRouteSource(ctx context.Context, address string, request nodeapi.RouteSourceQuery) (nodeapi.RouteSource, error)
}

// FeedOptions configures a Feed.
type FeedOptions struct {
	NodeID string
	Table  *Table
	Peers  Peers
	// WatchStore is metadata.Store.WatchRoutes.
	WatchStore func(ctx context.Context, lastKnown *topology.Routes, onChange func(*topology.Routes))
	// DescribeStore returns the node's own relation to the store.
	DescribeStore func() nodeapi.RouteSource
	// HasLostShard reports whether the node must find out by itself which shards it reaches.
	HasLostShard func() bool
	// OnRoutes takes each new state of the store's routes, after Table has. It must not block.
	OnRoutes func(*topology.Routes)
}

// Feed keeps a Table current, and serves the nodes that have chosen this one as a source. It is safe for concurrent use.
type Feed struct {
	FeedOptions
	// demandChanged makes controlWatch decide again.
	demandChanged, verificationRequests wakeup.Signal

	mutex sync.Mutex
	// watched is nil unless the node watches the store, and has read it.
	watched *topology.Routes
	sources [sourceCount]source
	// subscriberCount includes this node, if it is its own source.
	subscriberCount int
	stored          *topology.Routes
}

type source struct {
	address string
	// latest is nil unless the source is connected.
	latest *snapshot
}

// NewFeed returns a Feed that starts with the routes of the last run, which may be nil.
func NewFeed(options FeedOptions, lastKnown *topology.Routes) *Feed {
	f := &Feed{FeedOptions: options, demandChanged: wakeup.New(), verificationRequests: wakeup.New(), stored: lastKnown}
	if lastKnown != nil {
		f.Table.Swap(lastKnown)
	}
	return f
}

// Run returns once ctx has ended.
func (f *Feed) Run(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for index := range sourceCount {
		tasks.Go(func() { f.followSources(ctx, index) })
	}
	tasks.Go(func() { f.forwardVerifications(ctx) })
	f.controlWatch(ctx)
}

// update calls change under the mutex, and gives the Table the newest routes.
func (f *Feed) update(change func()) {
	defer f.demandChanged.Notify()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	change()
	var newest *snapshot
	var answers []map[int]nodeapi.Route
	if f.watched != nil {
		newest = &snapshot{RouteSource: f.DescribeStore(), routes: f.watched}
	}
	for _, source := range f.sources {
		if source.latest == nil {
			continue
		}
		if answers = append(answers, source.latest.answers); newest == nil || source.latest.isNewerThan(newest) {
			newest = source.latest
		}
	}
	if newest != nil {
		if f.Table.swapWithAnswers(newest.routes, answers); newest.routes != f.stored {
			f.stored = newest.routes
			f.OnRoutes(f.stored)
		}
	}
}

func (f *Feed) getStored() *topology.Routes {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.stored
}

// findSource returns the address of a connected source, or "".
func (f *Feed) findSource() string {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, source := range f.sources {
		if source.latest != nil {
			return source.address
		}
	}
	return ""
}

// controlWatch watches the store while the node has subscribers or no source.
func (f *Feed) controlWatch(ctx context.Context) {
	waitForDemand := func(expected bool) bool {
		for ctx.Err() == nil {
			f.mutex.Lock()
			hasSubscribers := f.subscriberCount > 0
			f.mutex.Unlock()
			if (hasSubscribers || f.findSource() == "") == expected {
				return true
			}
			select {
			case <-f.demandChanged:
			case <-ctx.Done():
			}
		}
		return false
	}
	for waitForDemand(true) {
		watching, stop := context.WithCancel(ctx)
		var watch sync.WaitGroup
		watch.Go(func() {
			f.WatchStore(watching, f.getStored(), func(routes *topology.Routes) {
				f.update(func() { f.watched = routes })
				f.Table.notifyWatchers()
			})
		})
		waitForDemand(false)
		stop()
		watch.Wait()
		f.update(func() { f.watched = nil })
	}
}

// listCandidates returns the voters in the order in which the source at index tries them. The only shard of a cluster needs no source.
func (f *Feed) listCandidates(index int) []topology.NodeSpec {
	routes := f.getStored()
	if routes == nil || len(routes.Shards) == 1 || f.Table.ownShard >= len(routes.Shards) {
		return nil
	}
	voters := routes.Shards[f.Table.ownShard].ListVoters()
	if index > 0 {
		slices.Reverse(voters)
	}
	return voters
}

// followSources keeps the source at index connected to the first candidate that works.
func (f *Feed) followSources(ctx context.Context, index int) {
	var delay time.Duration
	for rank := 0; ctx.Err() == nil; wakeup.Sleep(ctx, delay) {
		delay = resubscribeDelay/2 + rand.N(resubscribeDelay)
		candidates := f.listCandidates(index)
		if len(candidates) == 0 {
			continue
		}
		chosen := candidates[rank%len(candidates)]
		following, stop := context.WithCancel(ctx)
		var tasks sync.WaitGroup
		tasks.Go(func() {
			defer stop()
			f.waitForBetterSource(following, index, chosen)
		})
		if chosen.ID == f.NodeID {
			f.update(func() { f.subscriberCount++ })
			<-following.Done()
			f.update(func() { f.subscriberCount-- })
		} else if isSilent := f.followSource(following, index, chosen.AdminAddress); isSilent {
			delay = 0
		}
		if rank++; following.Err() != nil {
			rank = 0
		}
		stop()
		tasks.Wait()
	}
}

// waitForBetterSource returns once chosen is no voter, or the first candidate is another one and works.
func (f *Feed) waitForBetterSource(ctx context.Context, index int, chosen topology.NodeSpec) {
	for wakeup.Sleep(ctx, returnInterval) {
		candidates := f.listCandidates(index)
		if !slices.ContainsFunc(candidates, func(voter topology.NodeSpec) bool { return voter.ID == chosen.ID }) {
			return
		}
		if first := candidates[0]; first.ID != chosen.ID && (first.ID == f.NodeID || f.querySource(ctx, first.AdminAddress, false) == nil) {
			return
		}
	}
}

func (f *Feed) querySource(ctx context.Context, address string, requestsVerification bool) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	description, err := f.Peers.QueryRouteSource(ctx, address, nodeapi.RouteSourceQuery{RequestsVerification: requestsVerification})
	if err != nil {
		return err
	}
	return f.checkSource(description)
}

// checkSource accepts a source without the store only if this node has none either.
func (f *Feed) checkSource(description nodeapi.RouteSource) error {
	if own := f.DescribeStore(); description.StoreID != own.StoreID || description.IsStoreLost && !own.IsStoreLost {
		return errUnsuitableSource
	}
	return nil
}

// followSource applies the batches of the node at address until that fails. isSilent says that silenceTimeout has ended it.
func (f *Feed) followSource(ctx context.Context, index int, address string) (isSilent bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(silenceTimeout, cancel)
	defer f.update(func() { f.sources[index] = source{} })
	latest := &snapshot{routes: f.getStored()}
	// After an error the caller tries the next voter, and the node watches the store meanwhile.
	_ = f.Peers.FollowRoutes(ctx, address, nodeapi.RouteSubscription{NodesHashes: listNodesHashes(latest.routes)}, func(batch nodeapi.RouteBatch) error {
		silence.Reset(silenceTimeout)
		if err := f.checkSource(batch.RouteSource); err != nil {
			return err
		}
		if next := applyBatch(latest, batch); next != latest {
			latest = next
			f.update(func() { f.sources[index] = source{address, next} })
		}
		return nil
	})
	return !silence.Stop()
}

// RequestVerification makes a source, or else this node, ask every other shard for its primary once more. It never blocks.
func (f *Feed) RequestVerification() { f.verificationRequests.Notify() }

func (f *Feed) forwardVerifications(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-f.verificationRequests:
		case <-ctx.Done():
			return
		}
		f.mutex.Lock()
		isSource := f.subscriberCount > 0
		f.mutex.Unlock()
		if address := f.findSource(); isSource || address == "" || f.HasLostShard() || f.querySource(ctx, address, true) != nil {
			f.Table.RequestVerification()
		} else {
			wakeup.Sleep(ctx, time.Duration(len(f.Table.Load().Shards))*queryInterval) // The source needs that long for all shards.
		}
	}
}

// HandleQuery answers Peers.QueryRouteSource.
func (f *Feed) HandleQuery(query nodeapi.RouteSourceQuery) nodeapi.RouteSource {
	if query.RequestsVerification {
		f.Table.RequestVerification()
	}
	return f.DescribeStore()
}

// Serve is the other end of Peers.FollowRoutes. It returns once ctx has ended or send has failed.
func (f *Feed) Serve(ctx context.Context, request nodeapi.RouteSubscription, send func(nodeapi.RouteBatch) error) error {
	f.update(func() { f.subscriberCount++ })
	defer f.update(func() { f.subscriberCount-- })
	var sent *snapshot
	for nodesHashes, isDue := request.NodesHashes, true; ctx.Err() == nil; {
		changed := f.Table.watchChanges()
		if latest := f.takeSnapshot(); latest != nil {
			batch := buildBatch(sent, latest, nodesHashes)
			if isDue || batch.Slots != nil || len(batch.Shards)+len(batch.Answers) > 0 {
				if err := send(batch); err != nil {
					return err
				}
				sent, nodesHashes = latest, listNodesHashes(latest.routes)
				wakeup.Sleep(ctx, min(time.Duration(len(latest.routes.Shards))*batchIntervalPerShard, maxBatchInterval))
			}
		}
		select {
		case <-changed:
			isDue = sent == nil
		case <-time.After(heartbeatInterval):
			isDue = true
		case <-ctx.Done():
		}
	}
	return ctx.Err()
}

// takeSnapshot returns nil while the node is about to read the store. It has nothing of another source, so that no error circulates.
func (f *Feed) takeSnapshot() *snapshot {
	description := f.DescribeStore()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	routes := f.watched
	if routes == nil && description.IsStoreLost {
		routes = f.stored
	}
	if routes == nil {
		return nil
	}
	return &snapshot{description, routes, f.Table.listAnswers()}
}
