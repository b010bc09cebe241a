package controller

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/nodeapi"
	"example.com/cascade/internal/planner"
	"example.com/cascade/internal/protocol"
	"example.com/cascade/internal/topology"
)

const (
	// pollTimeout allows for a TLS handshake over a long, lossy link.
	pollTimeout = 2 * time.Second
	// A caller stops waiting for a poll sooner, so that silent nodes cannot keep
	// a status from taking under a second. The poll goes on for the next caller.
	reachableWait   = 700 * time.Millisecond
	unreachableWait = 50 * time.Millisecond
)

// observer polls nodes and remembers their health. It is safe for concurrent use.
type observer struct {
	client        *nodeapi.Client
	minAckSetSize int

	mutex sync.Mutex
	nodes map[nodeKey]*observedNode
}

// nodeKey makes a node that is added again at another address a new one.
type nodeKey struct{ id, address string }

type observedNode struct {
	health planner.Health
	trend  planner.Trend
	// polledAt is when the last poll ended.
	polledAt time.Time
	// pollDone is nil unless a poll is in flight, which callers await until waitDeadline.
	pollDone     chan struct{}
	waitDeadline time.Time
	// events holds the node's events that takeEvents has not returned.
	events        []protocol.Event
	lastEventTime time.Time
}

func newObserver(client *nodeapi.Client, minAckSetSize int) *observer {
	return &observer{client: client, minAckSetSize: minAckSetSize, nodes: make(map[nodeKey]*observedNode)}
}

// observe returns shards, sorted by ID, with the health of their nodes. It polls,
// all at once, the nodes that were last polled more than maxAge ago.
func (o *observer) observe(ctx context.Context, shards fleet, maxAge time.Duration) []planner.Shard {
	type poll struct {
		done     chan struct{}
		deadline time.Time
	}
	var polls []poll
	o.mutex.Lock()
	for _, shard := range shards {
		for _, spec := range shard.Layout.Nodes {
			if node := o.getNode(spec); time.Since(node.polledAt) >= maxAge {
				o.startPoll(spec, node)
				polls = append(polls, poll{node.pollDone, node.waitDeadline})
			}
		}
	}
	o.mutex.Unlock()
	for _, poll := range polls {
		select {
		case <-poll.done:
		case <-time.After(time.Until(poll.deadline)):
		case <-ctx.Done():
		}
	}

	o.mutex.Lock()
	defer o.mutex.Unlock()
	observed := make([]planner.Shard, 0, len(shards))
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		observed = append(observed, o.assess(id, shards[id]))
	}
	return observed
}

func (o *observer) getNode(spec topology.NodeSpec) *observedNode {
	key := nodeKey{spec.ID, spec.AdminAddress}
	if o.nodes[key] == nil {
		o.nodes[key] = &observedNode{}
	}
	return o.nodes[key]
}

// startPoll starts a poll of node unless one is in flight. The caller holds the mutex.
func (o *observer) startPoll(spec topology.NodeSpec, node *observedNode) {
	if node.pollDone != nil {
		return
	}
	wait := unreachableWait
	if node.polledAt.IsZero() {
		wait = pollTimeout
	} else if node.health.Reachable {
		wait = reachableWait
	}
	node.pollDone, node.waitDeadline = make(chan struct{}), time.Now().Add(wait)
	go func(eventsAfter time.Time) {
		ctx, cancel := context.WithTimeout(context.Background(), pollTimeout)
		defer cancel()
		status, err := o.client.PollStatus(ctx, spec.AdminAddress, eventsAfter)
		if err == nil {
			err = checkIdentity(spec, status)
		}
		o.mutex.Lock()
		defer o.mutex.Unlock()
		node.finishPoll(status, err)
	}(node.lastEventTime)
}

func checkIdentity(spec topology.NodeSpec, status nodeapi.NodeStatus) error {
	if status.ID != spec.ID || status.Shard != spec.Shard {
		return fmt.Errorf("address=%s is served by node=%q of shard=%d", spec.AdminAddress, status.ID, status.Shard)
	}
	return nil
}

func (n *observedNode) finishPoll(status nodeapi.NodeStatus, err error) {
	close(n.pollDone)
	n.pollDone, n.polledAt = nil, time.Now()
	if err != nil {
		n.health.Reachable, n.health.Error = false, err.Error()
		return
	}
	if len(status.Events) > 0 {
		n.lastEventTime = status.Events[len(status.Events)-1].Time
		n.events = append(n.events, slices.DeleteFunc(status.Events, func(event protocol.Event) bool { return !isAudited(event) })...)
		n.events = n.events[max(0, len(n.events)-nodeapi.MaxEventCount):]
	}
	status.Events = nil
	n.health = planner.Health{Reachable: true, Status: status}
}

// assess builds the planner's view of one shard. The caller holds the mutex.
func (o *observer) assess(id int, stored topology.Shard) planner.Shard {
	now := time.Now()
	shard := planner.Shard{ID: id, Shard: stored, MinAckSetSize: o.minAckSetSize, Health: make(map[string]planner.Health)}
	for _, spec := range stored.Layout.Nodes {
		node := o.getNode(spec)
		health := node.health
		if health.Reachable && node.pollDone != nil && now.After(node.waitDeadline) {
			health.Reachable, health.Error = false, fmt.Sprintf("no answer within timeout=%v", reachableWait)
		}
		shard.Health[spec.ID] = health
	}
	for _, spec := range stored.Layout.Nodes {
		node, health := o.getNode(spec), shard.Health[spec.ID]
		health.Condition, node.trend = planner.Assess(shard, spec.ID, node.trend, now)
		shard.Health[spec.ID] = health
	}
	return shard
}

// takeEvents returns the events of spec's node that no earlier call returned.
func (o *observer) takeEvents(spec topology.NodeSpec) []protocol.Event {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	node := o.getNode(spec)
	events := node.events
	node.events = nil
	return events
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
}
