package adminapi

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"example.com/cascade/internal/model/slotload"
)

// LoadPath serves a Load. Its optional parameters are shard, duration_ms and limit.
const LoadPath = "/v1/load"

// DefaultLoadLimit is the default number of slots and of hash tags for each shard.
const DefaultLoadLimit = 10

// Load describes the requests that the primaries have received during one measurement.
type Load struct {
	Shards []ShardLoad `json:"shards"`
}

// ShardLoad has only the busiest of the report's slots and tags. Tags are an application's data, so a viewer gets none.
type ShardLoad struct {
	Shard int `json:"shard"`
	slotload.Report
	// Error says why the primary gave no report.
	Error string `json:"error,omitempty"`
}

// MeasureLoad measures shard, or all if it is nil, for duration. It returns up to limit slots and tags of each.
func (c *Client) MeasureLoad(ctx context.Context, shard *int, duration time.Duration, limit int) (Load, error) {
	path := fmt.Sprintf("%s?duration_ms=%d&limit=%d", LoadPath, duration.Milliseconds(), limit)
	if shard != nil {
		path += fmt.Sprintf("&shard=%d", *shard)
	}
	return call[Load](ctx, c, http.MethodGet, path, nil)
}
