package nodeapi

import (
	"context"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/shardclock"
)

// ClockPath serves a shardclock.Reading to the members of the node's shard.
const ClockPath = "/v1/clock"

// ReadClock returns the clocks of the node at address.
func (c *Client) ReadClock(ctx context.Context, address string) (shardclock.Reading, error) {
	return jsonhttp.Call[shardclock.Reading](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+ClockPath, nil)
}
