package nodeapi

import (
	"context"
	"fmt"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/topology"
)

const (
	// ViewPath serves a node's view of its shard to the other members.
	ViewPath = "/v1/view"
	// AfterRevisionParameter is the layout revision that the caller has.
	AfterRevisionParameter = "after_revision"
)

// GetLaterView returns the view that the node at address follows. That is zero unless its layout's revision exceeds afterRevision.
func (c *Client) GetLaterView(ctx context.Context, address string, afterRevision int64) (topology.ShardView, error) {
	url := fmt.Sprintf("%s%s?%s=%d", c.formatURL(address), ViewPath, AfterRevisionParameter, afterRevision)
	return jsonhttp.Call[topology.ShardView](ctx, c.httpClient, http.MethodGet, url, nil)
}
