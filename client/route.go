package client

import (
	"context"
	"fmt"
	"net"

	"example.com/cascade/internal/serving/routing"
)

// Route says which nodes serve a shard's writes, for a caller that has connections of its own.
type Route = routing.Route

// GetRoute returns the route of a shard. It waits only on the shard's first use.
func (c *Client) GetRoute(ctx context.Context, shardIndex int) (Route, error) {
	if _, err := c.getShard(shardIndex).listMembers(ctx); err != nil {
		return Route{}, err
	}
	route := c.cluster.GetShard(shardIndex).GetRoute()
	if route.Primary == "" {
		return Route{}, fmt.Errorf("route shard=%d: %w", shardIndex, errNoPrimary)
	}
	return route, nil
}

// RefreshRoute makes the client list a shard's members again soon. Call it while its primary fails.
func (c *Client) RefreshRoute(shardIndex int) { c.cluster.GetShard(shardIndex).RequestRefresh() }

// DialNode opens a connection of the caller's own, with TLS if configured but
// without authentication. Close on the Client closes the connection too.
func (c *Client) DialNode(address string) (net.Conn, error) {
	return c.dialer.OpenSocket(c.lifetime, address)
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
