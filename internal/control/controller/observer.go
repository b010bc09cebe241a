package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	pollTimeout = 4 * time.Second
	// A caller gives up on a node sooner, once it has heard from no node for
	// silenceTimeout. Silent nodes then cannot hold a status up for a second, and
	// a controller that is itself slow does not mark the nodes as failed.
	silenceTimeout = 600 * time.Millisecond
	// A node's first poll includes a TLS handshake, perhaps over a long, lossy link.
	firstSilenceTimeout = 2 * time.Second
	// unreachableWait is all that a node gets which did not answer last time.
	// Its poll goes on, for the next caller.
	unreachableWait = 50 * time.Millisecond
	// currentAtJitter bounds the change of an unchanged CurrentAt, which a node converts from two readings of its clock.
	currentAtJitter = time.Second
)

// observer polls nodes and remembers their health. It is safe for concurrent use.
type observer struct {
	client        *nodeapi.Client
	clusterID     string
	minAckSetSize int
	// hasStandbyStores and unreachableSpares are those of planner.Shard.
	hasStandbyStores bool

	mutex             sync.Mutex
	unreachableSpares []topology.NodeSpec
	nodes             map[nodeKey]*observedNode
	// nodeIDs maps each admin address to the node that was last polled there.
	nodeIDs map[string]string
}

// nodeKey makes a node that is added again at another address a new one.
type nodeKey struct{ id, address string }

type observedNode struct {
	health planner.Health
	trend  planner.Trend
	// polledAt is when the last poll ended.
	polledAt time.Time
	// advancedCurrentAt is the status's CurrentAt at health.AdvancedAt.
	advancedCurrentAt time.Time
	// poll is nil unless one is in flight.
	poll *poll
	// events holds the node's events that takeEvents has not returned.
	events        []shard.Event
	lastEventTime time.Time
}

// poll is one request for a node's status, which concurrent callers share.
type poll struct {
	node      *observedNode
	startedAt time.Time
	// endedAt is zero until done is closed.
	endedAt time.Time
	done    chan struct{}
}

func newObserver(client *nodeapi.Client, clusterID string, minAckSetSize int) *observer {
	return &observer{client: client, clusterID: clusterID, minAckSetSize: minAckSetSize, nodes: make(map[nodeKey]*observedNode), nodeIDs: make(map[string]string)}
}

// observe returns shards, sorted by ID, with the health of their nodes. It polls,
// all at once, the nodes that were last polled more than maxAge ago.
func (o *observer) observe(ctx context.Context, shards fleet, maxAge time.Duration) []planner.Shard {
	return o.observeEach(ctx, shards, func(topology.NodeSpec) time.Duration { return maxAge })
}

// recall is observe without any poll.
func (o *observer) recall(shards fleet) []planner.Shard {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	observed := make([]planner.Shard, 0, len(shards))
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		observed = append(observed, o.assess(id, shards[id]))
	}
	return observed
}

// observeEach is observe with a maxAge for each node.
func (o *observer) observeEach(ctx context.Context, shards fleet, getMaxAge func(topology.NodeSpec) time.Duration) []planner.Shard {
	var polls []*poll
	o.mutex.Lock()
	for _, shard := range shards {
		for _, spec := range shard.Layout.Nodes {
			if node := o.getNode(spec); time.Since(node.polledAt) >= getMaxAge(spec) {
				polls = append(polls, o.startPoll(spec, node))
			}
		}
	}
	o.mutex.Unlock()
	o.waitForPolls(ctx, polls)
	return o.recall(shards)
}

// pollUnreachable polls the nodes of shards that did not answer last time, and gives them as long as a first poll.
func (o *observer) pollUnreachable(ctx context.Context, shards fleet) {
	ctx, cancel := context.WithTimeout(ctx, firstSilenceTimeout)
	defer cancel()
	var polls []*poll
	o.mutex.Lock()
	for _, shard := range shards {
		for _, spec := range shard.Layout.Nodes {
			if node := o.getNode(spec); !node.health.Reachable {
				polls = append(polls, o.startPoll(spec, node))
			}
		}
	}
	o.mutex.Unlock()
	for _, p := range polls {
		select {
		case <-p.done:
		case <-ctx.Done():
		}
	}
}

func (o *observer) waitForPolls(ctx context.Context, polls []*poll) {
	var answeredAt time.Time
	for len(polls) > 0 && ctx.Err() == nil {
		o.mutex.Lock()
		for _, p := range polls {
			if p.endedAt.After(answeredAt) {
				answeredAt = p.endedAt
			}
		}
		polls = slices.DeleteFunc(polls, func(p *poll) bool { return p.isSettled(answeredAt) })
		o.mutex.Unlock()
		// Checking at intervals, and not after each answer, keeps a fleet-wide poll linear.
		timeout, cancel := context.WithTimeout(ctx, unreachableWait)
		for _, p := range polls {
			select {
			case <-p.done:
			case <-timeout.Done():
			}
		}
		cancel()
	}
}

// isSettled reports whether a caller that last heard from any node at answeredAt
// should stop waiting, and if so marks a silent node. The caller holds the mutex.
func (p *poll) isSettled(answeredAt time.Time) bool {
	silence := min(time.Since(p.startedAt), time.Since(answeredAt))
	switch node := p.node; {
	case !p.endedAt.IsZero():
	case node.polledAt.IsZero():
		return silence >= firstSilenceTimeout
	case !node.health.Reachable:
		return time.Since(p.startedAt) >= unreachableWait
	case silence < silenceTimeout:
		return false
	default:
		node.health.Reachable, node.health.Error = false, fmt.Sprintf("no answer within timeout=%v", silenceTimeout)
	}
	return true
}

func (o *observer) getNode(spec topology.NodeSpec) *observedNode {
	key := nodeKey{spec.ID, spec.AdminAddress}
	if o.nodes[key] == nil {
		o.nodes[key] = &observedNode{health: planner.Health{Error: "no answer yet", HeardAt: time.Now()}}
	}
	return o.nodes[key]
}

// startPoll returns node's poll in flight, or a new one. The caller holds the mutex.
func (o *observer) startPoll(spec topology.NodeSpec, node *observedNode) *poll {
	if node.poll != nil {
		return node.poll
	}
	o.nodeIDs[spec.AdminAddress] = spec.ID
	node.poll = &poll{node: node, startedAt: time.Now(), done: make(chan struct{})}
	go func(eventsAfter time.Time) {
		ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
		defer cancel()
		status, err := o.client.PollStatus(ctx, spec.AdminAddress, eventsAfter)
		if err == nil {
			err = o.checkIdentity(spec, status)
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		node.finishPoll(status, err)
	}(node.lastEventTime)
	return node.poll
}

func (o *observer) checkIdentity(spec topology.NodeSpec, status nodeapi.NodeStatus) error {
	if status.ClusterID != "" && status.ClusterID != o.clusterID {
		return fmt.Errorf("address=%s is served by a node of cluster_id=%q", spec.AdminAddress, status.ClusterID)
	}
	if status.ID != spec.ID || status.Shard != spec.Shard {
		return fmt.Errorf("address=%s is served by node=%q of shard=%d", spec.AdminAddress, status.ID, status.Shard)
	}
	return nil
}

func (n *observedNode) finishPoll(status nodeapi.NodeStatus, err error) {
	n.polledAt = time.Now()
	n.poll.endedAt = n.polledAt
	close(n.poll.done)
	n.poll = nil
	if err != nil {
		n.health.Reachable, n.health.Error, n.health.IsStopped = false, jsonhttp.DescribeFailure(err), errors.Is(err, syscall.ECONNREFUSED)
		return
	}
	if len(status.Events) > 0 {
		n.lastEventTime = status.Events[len(status.Events)-1].Time
		n.events = append(n.events, slices.DeleteFunc(status.Events, func(event shard.Event) bool { return !isAudited(event) })...)
		n.events = n.events[max(0, len(n.events)-nodeapi.MaxEventCount):]
	}
	status.Events = nil
	advancedAt := n.health.AdvancedAt
	if status.Commit > n.health.Status.Commit || status.CurrentAt.Sub(n.advancedCurrentAt) > currentAtJitter {
		advancedAt, n.advancedCurrentAt = n.polledAt, status.CurrentAt
	}
	n.health = planner.Health{Reachable: true, Status: status, HeardAt: n.polledAt, AdvancedAt: advancedAt}
}

// assess builds the planner's view of one shard. The caller holds the mutex.
func (o *observer) assess(id int, stored topology.Shard) planner.Shard {
	now := time.Now()
	shard := planner.Shard{ID: id, Shard: stored, MinAckSetSize: o.minAckSetSize, Health: make(map[string]planner.Health)}
	shard.UnreachableSpares, shard.HasStandbyStores = o.unreachableSpares, o.hasStandbyStores
	for _, spec := range stored.Layout.Nodes {
		shard.Health[spec.ID] = o.getNode(spec).health
	}
	shard.Restored = shard.Restored || shard.IsStoreRefused()
	if reported := shard.ApplyReports(); reported.IsWritable() && reported.Record.PrimaryEpoch > shard.Record.PrimaryEpoch {
		shard = reported // The new primary has not told the store yet.
	}
	for _, spec := range stored.Layout.Nodes {
		node, health := o.getNode(spec), shard.Health[spec.ID]
		health.Condition, node.trend = planner.Assess(shard, spec.ID, node.trend, now)
		shard.Health[spec.ID] = health
	}
	return shard
}

// takeEvents returns the events of spec's node that no earlier call returned.
func (o *observer) takeEvents(spec topology.NodeSpec) []shard.Event {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	node := o.getNode(spec)
	events := node.events
	node.events = nil
	return events
}

func (o *observer) setUnreachableSpares(spares []topology.NodeSpec) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unreachableSpares = spares
}

func (o *observer) findNodeID(adminAddress string) string {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.nodeIDs[adminAddress]
}

func (o *observer) countNodes() int {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return len(o.nodes)
}

// forgetRemoved drops the nodes that are no longer members of shards.
func (o *observer) forgetRemoved(shards fleet) {
	isMember := make(map[nodeKey]bool)
	for _, shard := range shards {
		for _, spec := range shard.Layout.Nodes {
			isMember[nodeKey{spec.ID, spec.AdminAddress}] = true
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	maps.DeleteFunc(o.nodes, func(key nodeKey, _ *observedNode) bool { return !isMember[key] })
	maps.DeleteFunc(o.nodeIDs, func(address, id string) bool { return !isMember[nodeKey{id, address}] })
}
