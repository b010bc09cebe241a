// Package client is the Go client of Cascade.
//
// Its replies are those of valkey-go, to which it adds three things:
// retries that never apply a write twice, tokens for reading one's own writes
// on a replica, and discovery of a new primary as soon as it is elected,
// even if the old primary never closes its connections.
//
// A Client is safe for concurrent use. Concurrent calls share a few pipelined
// connections per primary.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/routing"
)

// Token identifies a committed transaction. Its text form is
// "shard:epoch:sequence".
type Token = gtid.Token

// ParseToken parses the text form of a Token.
func ParseToken(text string) (Token, error) {
	return gtid.ParseToken(text)
}

// Options configures a Client. Only Addresses is required.
type Options struct {
	// Addresses are the client addresses of some nodes, of any shard and role.
	Addresses []string
	// Username and Password authenticate every connection.
	Username, Password string
	// TLS enables TLS. An empty ServerName defaults to each node's host.
	TLS *tls.Config
	// Region makes replica reads prefer the replicas of that region. The
	// default is the region of the voters.
	Region string
	// Dial replaces the TCP dialer. TLS is layered on the connection it returns.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// ConnectionCount is the number of connections to each primary. A call
	// takes an idle one if there is one, and is pipelined otherwise. The
	// default is 2.
	ConnectionCount int
	// RetryTimeout limits how long one call is retried if its context does not
	// end first. The default, 60 s, is twice the promised failover time.
	RetryTimeout time.Duration
	// ResponseTimeout is how long a node may be silent before its connection
	// is replaced. Failovers do not wait for it. The default is 5 s.
	ResponseTimeout time.Duration
}

// Client sends commands to a Cascade cluster.
type Client struct {
	options  Options
	identity routing.Identity
	lifetime context.Context // Canceled with ErrClosed by Close.
	cancel   context.CancelCauseFunc
	dialer   *routing.Dialer
	cluster  *routing.Cluster
	// calls counts the calls to primaries. closeMutex keeps it from rising once Close waits for it.
	calls      sync.WaitGroup
	closeMutex sync.RWMutex

	// shards maps the index of each shard that has been used to its *shard.
	shards sync.Map
	// transactionThrottle paces the pending transactions, whose replies do not name the shard that they wait for.
	transactionThrottle retryThrottle

	mutex              sync.Mutex
	replicaConnections map[string]*connection // By address.
}

// Connect learns the cluster's slots from one of options.Addresses.
// Connections to a shard are opened when it is first used.
func Connect(ctx context.Context, options Options) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, errors.New("connect: Options.Addresses is empty")
	}
	if options.ConnectionCount < 0 {
		return nil, fmt.Errorf("connect: Options.ConnectionCount=%d is negative", options.ConnectionCount)
	}
	options.ConnectionCount = cmp.Or(options.ConnectionCount, 2)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, time.Minute)
	options.ResponseTimeout = cmp.Or(options.ResponseTimeout, routing.DefaultResponseTimeout)
	c := &Client{
		options:  options,
		identity: routing.Identity{User: options.Username, Password: options.Password, Version: resp.Version3},
		dialer:   &routing.Dialer{Dial: options.Dial, TLS: options.TLS, ResponseTimeout: options.ResponseTimeout},

		replicaConnections: map[string]*connection{},
	}
	c.cluster = routing.NewCluster(c.dialer, options.Addresses, c.identity)
	c.cluster.OnSplit = c.prepareSplit
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	if err := c.cluster.Connect(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// Close fails the calls in progress and closes all connections. It returns once none of
// their writes can execute any more, so that none follows a write that is sent afterwards.
func (c *Client) Close() {
	c.closeMutex.Lock()
	c.cancel(ErrClosed)
	c.closeMutex.Unlock()
	c.cluster.Close()
	c.calls.Wait()
}

// tryBeginCall adds to calls, unless the client is closed.
func (c *Client) tryBeginCall() bool {
	c.closeMutex.RLock()
	defer c.closeMutex.RUnlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.calls.Add(1)
	return true
}

// ShardCount returns the number of shards in the cluster, which rises with each split. It includes the
// indexes that an unfinished or canceled split has skipped, and ListShards does not.
func (c *Client) ShardCount() int { return c.cluster.ShardCount() }

// ListShards returns the indexes of the shards that own slots, in order.
func (c *Client) ListShards() []int { return c.cluster.GetSlots().ListShards() }

// ShardIndex returns the shard that owns key at present. Until the first split,
// shard i of N owns the slots in [i*16384/N, (i+1)*16384/N).
func (c *Client) ShardIndex(key string) int {
	return c.cluster.GetSlots().GetKeyOwner(key)
}
