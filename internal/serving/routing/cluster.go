// Package routing sends requests to the primaries of a cluster, and hides changes of primary.
// The Go client, the gateway and a forwarding node all use it.
//
// A Shard holds the address of a primary. A Cluster discovers it; a node publishes its own
// knowledge. A Stream is a queue of requests, of any number of callers, that take effect on
// one shard once each and in order.
package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/model/hashslot"
)

// Cluster follows the primaries and members of all shards. It is safe for concurrent use.
type Cluster struct {
	dialer *Dialer
	// identity serves only for discovery.
	identity      Identity
	seedAddresses []string
	// firstMembers holds the nodes that Connect learned of, which can describe any shard.
	firstMembers []Member
	ctx          context.Context
	cancel       context.CancelFunc
	// discoveries is indexed by shard. Each starts on first use.
	discoveries []func() *discovery
	// slots is nil until Connect has succeeded.
	slots atomic.Pointer[hashslot.Map]
	// authenticatingNode is the hedge.Policy.Preferred of Authenticate.
	authenticatingNode atomic.Int32
}

// NewCluster returns a Cluster without shards. addresses are those of any nodes.
func NewCluster(dialer *Dialer, addresses []string, identity Identity) *Cluster {
	c := &Cluster{dialer: dialer, identity: identity, seedAddresses: addresses}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Connect learns the shard count from a node. Call it again only after it has failed.
func (c *Cluster) Connect(ctx context.Context) error {
	first, err := c.describeShard(ctx, 0, c.seedAddresses)
	if err != nil {
		return fmt.Errorf("connect: %w", err)
	}
	c.firstMembers = first.members
	slots := hashslot.NewEvenMap(first.shardCount)
	for index := range slots.ShardCount() {
		shard := NewShard(c.dialer, index, slots)
		c.discoveries = append(c.discoveries, sync.OnceValue(func() *discovery { return startDiscovery(c, shard) }))
	}
	c.slots.Store(slots)
	return nil
}

// Close stops discovery and closes its connections.
func (c *Cluster) Close() { c.cancel() }

// ShardCount returns the number of shards, or 0 until Connect has succeeded.
func (c *Cluster) ShardCount() int {
	if slots := c.GetSlots(); slots != nil {
		return slots.ShardCount()
	}
	return 0
}

// GetSlots returns the owners of the slots, or nil until Connect has succeeded.
func (c *Cluster) GetSlots() *hashslot.Map { return c.slots.Load() }

// GetID returns the cluster_id of the nodes. Call it once Connect has succeeded.
func (c *Cluster) GetID() string { return *c.dialer.clusterID.Load() }

// GetShard returns a shard, whose primary the Cluster follows from now on.
func (c *Cluster) GetShard(shardIndex int) *Shard { return c.discoveries[shardIndex]().shard }

// ListMembers returns the nodes of a shard. It waits, for at most timeout, only until the first list is known.
func (c *Cluster) ListMembers(ctx context.Context, shardIndex int, timeout time.Duration) ([]Member, error) {
	d := c.discoveries[shardIndex]()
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

// Authenticate asks any node whether it accepts identity. If not, the error is a *RejectionError.
func (c *Cluster) Authenticate(ctx context.Context, identity Identity) error {
	addresses := c.seedAddresses
	if c.ShardCount() > 0 {
		addresses = c.discoveries[0]().listKnownAddresses()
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
