package nodeapi

import (
	"context"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/topology"
)

// ViewPath serves a node's view of its shard to the other members.
const ViewPath = "/v1/view"

// GetView returns the view that the node at address follows, which is zero before its first one.
func (c *Client) GetView(ctx context.Context, address string) (topology.ShardView, error) {
	return jsonhttp.Call[topology.ShardView](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+ViewPath, nil)
}
