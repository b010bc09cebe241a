package nodeapi

import (
	"context"
	"net/http"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/model/gtid"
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
	// OriginEpoch and OriginStoreID identify the node's shard.Origin, if it has one.
	OriginEpoch   gtid.Epoch `json:"origin_epoch,omitempty"`
	OriginStoreID string     `json:"origin_store_id,omitempty"`
	// RecoveryEpoch is an epoch of the latest forced failover that the node's disk knows of, even if that has fenced it.
	RecoveryEpoch gtid.Epoch `json:"recovery_epoch,omitempty"`
	// ConflictStoreID is the shard.FormatConflictStoreID with which the node has fenced itself, if it has.
	ConflictStoreID string `json:"conflict_store_id,omitempty"`
}

// GetRoute returns the Route of the node at address.
func (c *Client) GetRoute(ctx context.Context, address string) (Route, error) {
	return jsonhttp.Call[Route](ctx, c.httpClient, http.MethodGet, c.formatURL(address)+RoutePath, nil)
}
