package nodeapi

import (
	"context"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/replication/lineage"
)

// RoutePath serves a Route to any process of the cluster.
const RoutePath = "/v1/route"

// Route is a node's knowledge of where its shard's clients should go.
type Route struct {
	ClusterID string     `json:"cluster_id"`
	Shard     int        `json:"shard"`
	Epoch     gtid.Epoch `json:"epoch"`
	Primary   string     `json:"primary"`
	// IsCurrent is true if the node is a working primary or hears from one.
	IsCurrent bool `json:"is_current"`
	// Splits holds the slots that each child has received in a split of this shard, or in the one that created it.
	Splits map[int]hashslot.Ranges `json:"splits,omitempty"`
}

// HistoryReport is the whole reply at RoutePath. It tells the members of a shard, and removed ones, of forced failovers.
type HistoryReport struct {
	Route
	lineage.Claims
	// SignedRecovery is a controller's statement of the latest recovery that the node knows, if any.
	SignedRecovery []byte `json:"signed_recovery,omitempty"`
}

// GetRoute returns the Route of the node at address.
func (c *Client) GetRoute(ctx context.Context, address string) (Route, error) {
	return jsonhttp.Call[Route](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+RoutePath, nil)
}

// GetHistoryReport returns the HistoryReport of the node at address.
func (c *Client) GetHistoryReport(ctx context.Context, address string) (HistoryReport, error) {
	return jsonhttp.Call[HistoryReport](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+RoutePath, nil)
}
