package controller

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
)

func (c *controller) handleLoad(request *http.Request) (load adminapi.Load, err error) {
	shardID, err := parseInteger(request, "shard")
	if err != nil {
		return load, err
	}
	limit, err := parseInteger(request, "limit")
	if err != nil {
		return load, err
	} else if limit == nil {
		limit = new(adminapi.DefaultLoadLimit)
	}
	duration, err := nodeapi.ParseLoadDuration(request)
	if err != nil {
		return load, err
	}
	stored, err := c.fleet.readAll(request.Context())
	if err != nil {
		return load, err
	}
	if shardID != nil {
		if stored = selectShards(stored, *shardID); len(stored) == 0 {
			return load, jsonhttp.Errorf(http.StatusNotFound, "the cluster has no shard=%d", *shardID)
		}
	}
	load.Shards = c.measureLoad(request.Context(), stored, duration)
	for index := range load.Shards {
		report := &load.Shards[index].Report
		report.Slots, report.Tags = report.Slots[:min(len(report.Slots), *limit)], report.Tags[:min(len(report.Tags), *limit)]
		if !getIdentity(request).Operator {
			report.Tags = report.Tags[:0]
		}
	}
	return load, nil
}

// measureLoad returns the reports of the primaries of shards, in order, for the same period.
func (c *controller) measureLoad(ctx context.Context, shards fleet, duration time.Duration) []adminapi.ShardLoad {
	ctx, cancel := context.WithTimeout(ctx, duration+pollTimeout)
	defer cancel()
	loads := make([]adminapi.ShardLoad, len(shards))
	var requests sync.WaitGroup
	for index, id := range slices.Sorted(maps.Keys(shards)) {
		load := &loads[index]
		primary, hasPrimary := shards[id].Layout.Nodes[shards[id].Record.Primary]
		if load.Shard = id; !hasPrimary {
			load.Error = errNotWritable.Error()
			continue
		}
		requests.Go(func() {
			var err error
			if load.Report, err = c.nodes.MeasureLoad(ctx, primary.AdminAddress, duration); err != nil {
				load.Error = "primary=" + primary.ID + ": " + jsonhttp.DescribeFailure(err)
			}
		})
	}
	requests.Wait()
	return loads
}
