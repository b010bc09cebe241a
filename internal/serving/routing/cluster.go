// Package routing sends requests to the primaries of a cluster, and hides changes of primary and splits.
// The Go client, the gateway and a forwarding node all use it.
//
// A Shard holds the address of a primary. A Cluster discovers it; a node publishes its own
// knowledge. A Stream is a queue of requests, of any number of callers, that take effect on
// one shard, or on the children that it is split into, once each and in order.
package routing

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valkey-io/valkey-go"
	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/model/hashslot"
)

// Failing requests cause one query in each refreshInterval, whatever the number of shards, after refreshBurst at once.
const (
	refreshInterval = 2 * time.Second
	refreshBurst    = 8
)

// Cluster follows the slots, primaries and members of all shards. It is safe for concurrent use.
type Cluster struct {
	// OnSplit, unless nil, is called when a shard in use begins a split, so that the caller
	// can open its streams to child before the cutover. Set it before Connect.
	OnSplit func(source, child int)

	dialer *Dialer
	// identity serves only for discovery.
	identity      Identity
	seedAddresses []string
	ctx           context.Context
	cancel        context.CancelFunc
	// slots is nil until Connect has succeeded.
	slots atomic.Pointer[hashslot.Map]
	// authenticatingNode is the hedge.Policy.Preferred of Authenticate.
	authenticatingNode atomic.Int32
	refreshLimiter     *rate.Limiter

	mutex sync.Mutex
	// discoveries holds the shards that are in use, and descriptions what is known about the others.
	discoveries  map[int]*discovery
	descriptions map[int]shardDescription
	// slotsText is the last map that a node has sent.
	slotsText         string
	subscribedRegions map[string]bool
}

// NewCluster returns a Cluster without shards. addresses are those of any nodes.
func NewCluster(dialer *Dialer, addresses []string, identity Identity) *Cluster {
	c := &Cluster{
		dialer: dialer, identity: identity, seedAddresses: addresses, refreshLimiter: rate.NewLimiter(rate.Every(refreshInterval), refreshBurst),
		discoveries: map[int]*discovery{}, descriptions: map[int]shardDescription{}, subscribedRegions: map[string]bool{},
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Connect learns the slots from a node. Call it again only after it has failed.
func (c *Cluster) Connect(ctx context.Context) error {
	first, err := c.describeShard(ctx, 0, c.seedAddresses)
	if err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	slots, err := first.parseSlots()
	if err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	c.slots.Store(slots)
	c.applyDescription(0, first)
	go c.subscribe(c.listSeedsAndMembers)
	go c.checkWatches()
	return nil
}

// Close stops discovery and closes its connections.
func (c *Cluster) Close() { c.cancel() }

// ShardCount returns hashslot.Map.ShardCount, or 0 until Connect has succeeded.
func (c *Cluster) ShardCount() int {
	if slots := c.GetSlots(); slots != nil {
		return slots.ShardCount()
	}
	return 0
}

// GetSlots returns the owners of the slots, or nil until Connect has succeeded. Each split replaces the result.
func (c *Cluster) GetSlots() *hashslot.Map { return c.slots.Load() }

// GetID returns the cluster_id of the nodes. Call it once Connect has succeeded.
func (c *Cluster) GetID() string { return *c.dialer.clusterID.Load() }

// GetShard returns a shard, whose primary the Cluster follows from now on.
func (c *Cluster) GetShard(shardIndex int) *Shard { return c.getDiscovery(shardIndex).shard }

func (c *Cluster) getDiscovery(shardIndex int) *discovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.getDiscoveryLocked(shardIndex)
}

func (c *Cluster) getDiscoveryLocked(shardIndex int) *discovery {
	d := c.discoveries[shardIndex]
	if d != nil {
		return d
	}
	shard := NewShard(c.dialer, shardIndex, c.GetSlots)
	shard.getChild = c.GetShard
	d = &discovery{cluster: c, shard: shard, described: make(chan struct{}), watchers: map[string]context.CancelFunc{}}
	c.discoveries[shardIndex] = d
	if description, isKnown := c.descriptions[shardIndex]; isKnown {
		d.applyDescription(description)
	}
	go d.refreshMembers(c.ctx)
	c.prepareSplitsLocked()
	return d
}

func (c *Cluster) listDiscoveries() []*discovery {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Values(c.discoveries))
}

// applyDescription takes what any node says about a shard.
func (c *Cluster) applyDescription(shardIndex int, description shardDescription) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeSlotsLocked(description.slotsText)
	previous, wasKnown := c.descriptions[shardIndex]
	if wasKnown && description.epoch < previous.epoch && len(c.GetSlots().ListRanges(shardIndex)) > 0 {
		return
	}
	c.descriptions[shardIndex] = description
	if d := c.discoveries[shardIndex]; d != nil {
		d.applyDescription(description)
	}
	if description.hasSource || previous.hasSource {
		c.prepareSplitsLocked()
	}
	for _, member := range description.members {
		if !member.IsVoter() && !c.subscribedRegions[member.Region] {
			c.subscribedRegions[member.Region] = true
			go c.subscribe(func() []string { return c.listReplicas(member.Region) })
		}
	}
}

func (c *Cluster) mergeSlots(slotsText string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.mergeSlotsLocked(slotsText)
}

func (c *Cluster) mergeSlotsLocked(slotsText string) {
	if slotsText == "" || slotsText == c.slotsText {
		return
	}
	c.slotsText = slotsText
	received, _ := shardDescription{slotsText: slotsText}.parseSlots() // An invalid map is nil, and adds nothing.
	if merged := c.GetSlots().Merge(received); c.slots.Swap(merged) != merged {
		for _, d := range c.discoveries {
			d.shard.notifyStreams()
		}
		c.prepareSplitsLocked()
	}
}

// prepareSplitsLocked tells each shard in use of the children that have yet to receive their slots.
func (c *Cluster) prepareSplitsLocked() {
	childrenBySource := map[int][]int{}
	for child, description := range c.descriptions {
		if description.hasSource && description.source < child && len(c.GetSlots().ListRanges(child)) == 0 {
			childrenBySource[description.source] = append(childrenBySource[description.source], child)
		}
	}
	for source, d := range c.discoveries {
		for _, child := range d.shard.setPendingChildren(childrenBySource[source]) {
			if c.OnSplit != nil {
				go c.OnSplit(source, child)
			}
		}
	}
}

// IsPendingChild reports whether the nodes describe shardIndex as the child of a split, which may not have forked yet.
func (c *Cluster) IsPendingChild(shardIndex int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.descriptions[shardIndex].hasSource
}

// listMemberAddresses returns the known members, of all shards, for which isListed is true.
func (c *Cluster) listMemberAddresses(isListed func(Member) bool) (addresses []string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for shardIndex, description := range c.descriptions {
		for _, member := range description.members {
			if isListed(member) && len(c.GetSlots().ListRanges(shardIndex)) > 0 {
				addresses = append(addresses, member.Address)
			}
		}
	}
	return addresses
}

// ListMembers returns the nodes of a shard. It waits, for at most timeout, only until the first list is known.
func (c *Cluster) ListMembers(ctx context.Context, shardIndex int, timeout time.Duration) ([]Member, error) {
	d := c.getDiscovery(shardIndex)
	if d.getMembers() == nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		defer context.AfterFunc(c.ctx, cancel)()
		select {
		case <-d.described:
		case <-ctx.Done():
			return nil, fmt.Errorf("list the members of shard=%d: %w", shardIndex, ctx.Err())
		}
	}
	return slices.Clone(d.getMembers()), nil
}

// MergeSlots learns the splits in a reply to CASCADE.ROUTE that the caller has obtained itself.
func (c *Cluster) MergeSlots(reply valkey.ValkeyResult) {
	description, _ := parseDescription(reply) // An invalid one has no slots.
	c.mergeSlots(description.slotsText)
}

// Authenticate asks any node whether it accepts identity. If not, the error is a *RejectionError.
func (c *Cluster) Authenticate(ctx context.Context, identity Identity) error {
	addresses := c.seedAddresses
	if c.ShardCount() > 0 {
		// Some voters of other shards follow the first two, so that the outage of shard 0 refuses no login.
		const otherCount = 3
		addresses = c.getDiscovery(0).listKnownAddresses()
		others := shuffle(c.listMemberAddresses(func(member Member) bool { return member.IsVoter() && !slices.Contains(addresses, member.Address) }))
		addresses = slices.Insert(addresses, min(len(addresses), 2), others[:min(len(others), otherCount)]...)
	}
	policy := hedge.Policy{
		TargetCount: len(addresses), MaxAttempts: len(addresses), Preferred: &c.authenticatingNode, Delay: hedgeDelay,
		IsFinal: func(err error) bool { return errors.As(err, new(*RejectionError)) },
	}
	_, err := hedge.Do(ctx, policy, func(ctx context.Context, index int) (any, error) {
		return c.dialer.connect(ctx, addresses[index], identity)
	})
	return err
}
