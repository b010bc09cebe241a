package client

import (
	"context"
	"fmt"
	"net"
)

// DialPrimary opens a connection of the caller's own to the primary of a shard,
// with TLS if configured but without authentication. The channel is closed once
// a newer primary is known. Close on the Client closes the connection too.
func (c *Client) DialPrimary(ctx context.Context, shardIndex int) (socket net.Conn, replaced <-chan struct{}, err error) {
	shard := c.shards[shardIndex]
	if err := shard.waitForMembers(ctx); err != nil {
		return nil, nil, err
	}
	route := shard.route.Load()
	if route.primary == nil {
		return nil, nil, fmt.Errorf("dial shard=%d: %w", shardIndex, errNoPrimary)
	}
	dedicated := connection{address: route.primary.address, lifetime: c.lifetime}
	if socket, err = dedicated.dial(&c.options); err != nil {
		shard.requestRefresh()
	}
	return socket, route.replaced, err
}
