package nodeapi

import (
	"context"
	"encoding/json"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/topology"
)

// A node passes all shards' routes to the members of its shard at these paths. Package discovery describes how.
const (
	RouteFeedPath   = "/v1/routes/feed"
	RouteSourcePath = "/v1/routes/source"
)

// RouteSource says whether a node is fit to pass on the store's routes.
type RouteSource struct {
	// StoreID is that of the store which the node has adopted.
	StoreID     string `json:"store_id"`
	IsStoreLost bool   `json:"is_store_lost,omitempty"`
}

// RouteSourceQuery is the request at RouteSourcePath.
type RouteSourceQuery struct {
	// RequestsVerification makes the node ask every other shard for its primary.
	RequestsVerification bool `json:"requests_verification,omitempty"`
}

// RouteSubscription is the request at RouteFeedPath.
type RouteSubscription struct {
	// NodesHashes has the topology.ShardRoute.NodesHash that the subscriber knows for each shard.
	NodesHashes []uint64 `json:"nodes_hashes"`
}

// RouteBatch is one line of the reply at RouteFeedPath. It has what has changed since the previous one, and the first has everything.
type RouteBatch struct {
	RouteSource
	Revision int64         `json:"revision"`
	Slots    *hashslot.Map `json:"slots,omitempty"`
	// Shards omits the Nodes and Admissions of a NodesHash that the subscriber knows.
	Shards map[int]topology.ShardRoute `json:"shards,omitempty"`
	// Answers holds what the voters of other shards have told the node.
	Answers map[int]Route `json:"answers,omitempty"`
}

// QueryRouteSource describes the node at address.
func (c *Client) QueryRouteSource(ctx context.Context, address string, request RouteSourceQuery) (RouteSource, error) {
	return jsonhttp.Call[RouteSource](ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RouteSourcePath, request)
}

// FollowRoutes passes the batches of the node at address to onBatch, and returns the first error.
func (c *Client) FollowRoutes(ctx context.Context, address string, request RouteSubscription, onBatch func(RouteBatch) error) error {
	body, err := jsonhttp.Open(ctx, c.httpClient, http.MethodPost, c.formatURL(address)+RouteFeedPath, request)
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	for decoder := json.NewDecoder(body); err == nil; {
		var batch RouteBatch
		if err = decoder.Decode(&batch); err == nil {
			err = onBatch(batch)
		}
	}
	return err
}
