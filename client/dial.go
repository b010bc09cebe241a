package client

import (
	"context"
	"fmt"
	"net"
)

// Route says which nodes serve a shard's writes, for a caller that has connections of its own.
type Route struct {
	// Primary is the address of the newest known primary.
	Primary string
	// Voters holds the addresses of the nodes that can become the primary. It must not be changed.
	Voters []string
	// Replaced is closed once a later election is known.
	Replaced <-chan struct{}
}

// GetRoute returns the route of a shard. It waits only on the shard's first use.
func (c *Client) GetRoute(ctx context.Context, shardIndex int) (Route, error) {
	shard := c.shards[shardIndex]
	if err := shard.waitForMembers(ctx); err != nil {
		return Route{}, err
	}
	route := shard.route.Load()
	if route.primary == nil {
		return Route{}, fmt.Errorf("route shard=%d: %w", shardIndex, errNoPrimary)
	}
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	return Route{Primary: route.primary.address, Voters: shard.voters, Replaced: route.replaced}, nil
}

// RefreshRoute makes the client list a shard's members again soon. Call it while its primary fails.
func (c *Client) RefreshRoute(shardIndex int) { c.shards[shardIndex].requestRefresh() }

// DialNode opens a connection of the caller's own, with TLS if configured but
// without authentication. Close on the Client closes the connection too.
func (c *Client) DialNode(address string) (net.Conn, error) {
	dedicated := connection{address: address, lifetime: c.lifetime}
	return dedicated.dial(&c.options)
}

// DialPrimary is DialNode for the primary of a shard. It also returns Route.Replaced.
func (c *Client) DialPrimary(ctx context.Context, shardIndex int) (socket net.Conn, replaced <-chan struct{}, err error) {
	route, err := c.GetRoute(ctx, shardIndex)
	if err != nil {
		return nil, nil, err
	}
	if socket, err = c.DialNode(route.Primary); err != nil {
		c.RefreshRoute(shardIndex)
	}
	return socket, route.Replaced, err
}
