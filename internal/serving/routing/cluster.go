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
)

// Cluster follows the primaries and members of all shards. It is safe for concurrent use.
type Cluster struct {
	dialer *Dialer
	// identity serves only for discovery.
	identity      Identity
	seedAddresses []string
	ctx           context.Context
	cancel        context.CancelFunc
	// discoveries is indexed by shard. Each starts on first use.
	discoveries []func() *discovery
	// authenticatingNode is the hedge.Policy.Preferred of Authenticate.
	authenticatingNode atomic.Int32
}

// Connect learns the shard count from one of addresses, which are those of any nodes.
func Connect(ctx context.Context, dialer *Dialer, addresses []string, identity Identity) (*Cluster, error) {
	c := &Cluster{dialer: dialer, identity: identity, seedAddresses: addresses}
	first, err := c.describeShard(ctx, 0, addresses)
	if err != nil {
		return nil, fmt.Errorf("connect: %w", err)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	for index := range first.shardCount {
		shard := NewShard(dialer, index, first.shardCount)
		c.discoveries = append(c.discoveries, sync.OnceValue(func() *discovery { return startDiscovery(c, shard) }))
	}
	return c, nil
}

// Close stops discovery and closes its connections.
func (c *Cluster) Close() { c.cancel() }

// ShardCount returns the number of shards.
func (c *Cluster) ShardCount() int { return len(c.discoveries) }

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
	addresses := c.discoveries[0]().listKnownAddresses()
	policy := hedge.Policy{
		TargetCount: len(addresses), MaxAttempts: len(addresses), Preferred: &c.authenticatingNode, Delay: hedgeDelay,
		IsFinal: func(err error) bool { return errors.As(err, new(*RejectionError)) },
	}
	_, err := hedge.Do(ctx, policy, func(ctx context.Context, index int) (any, error) {
		return c.dialer.connect(ctx, addresses[index], identity)
	})
	return err
}
