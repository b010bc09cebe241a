package controller

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/health"
	"example.com/cascade/internal/control/planner"
)

const (
	// statusReadTimeout outlasts an etcd election. It also exceeds the delay after
	// which a client asks another controller, which may still reach the store.
	statusReadTimeout = 1500 * time.Millisecond
	// outageReadTimeout replaces it once the store is known to be unreachable. It still exceeds that delay.
	outageReadTimeout = 700 * time.Millisecond
)

// getStatus polls the nodes of one shard, or of all if shardID is nil. It needs no store.
func (c *controller) getStatus(ctx context.Context, shardID *int) (adminapi.Status, error) {
	timeout := statusReadTimeout
	if c.getControlPlane().isStoreUnreachable {
		timeout = outageReadTimeout
	}
	readContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stored, storeErr := c.fleet.readAll(readContext)
	hasReadStore := c.fleet.latest.Load() != nil
	if storeErr != nil {
		stored = c.fleet.getLatest()
	}
	if shardID != nil {
		if stored = selectShards(stored, *shardID); len(stored) == 0 {
			return adminapi.Status{}, jsonhttp.Errorf(http.StatusNotFound, "the cluster has no shard=%d", *shardID)
		}
	}
	var polls sync.WaitGroup
	polls.Go(func() { c.observer.observe(ctx, filterShards(c.fleet.getEvery(), false), copyHealthAge) })
	shards := c.observer.observe(ctx, stored, 0)
	polls.Wait()
	if !hasReadStore && !inferShards(shards) {
		return adminapi.Status{}, fmt.Errorf("the state of the shards is unknown, as controller=%s has heard from neither a primary nor the store; "+
			"start the other controllers, or ask one of them: %w", c.self.ID, storeErr)
	}
	return c.buildStatus(shards, storeErr == nil), ctx.Err()
}

// inferShards completes the shards of the cluster file from their nodes' reports.
// It returns false if no voter reports a primary.
func inferShards(shards []planner.Shard) (isAnyKnown bool) {
	for index, shard := range shards {
		if inferred, found := shard.InferFromReports(); found && !shard.Exists() {
			shards[index], isAnyKnown = inferred, true
		}
	}
	return isAnyKnown
}

func (c *controller) buildStatus(shards []planner.Shard, hasStore bool) adminapi.Status {
	plane := c.getControlPlane()
	return health.Observation{
		Cluster: c.Cluster, ControllerID: c.self.ID, LeaderID: c.election.getLeader(), Controllers: plane.controllers, StandbyControllers: plane.standbyControllers,
		HasStore: hasStore, IsFormatHeld: plane.isFormatHeld(), Shards: shards, Time: time.Now(), Spares: c.buildSpareView(c.completeShards(shards)),
	}.BuildStatus()
}
