package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/durability"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func (c *controller) planBootstrap(step *adminapi.Step, shard planner.Shard) error {
	if shard.Exists() {
		step.State = adminapi.StateSucceeded
		return nil
	}
	layout, err := planner.PlanBootstrap(shard, c.fleet.getConfigured())
	step.Changes = []string{fmt.Sprintf("create with %d nodes and rule %s", len(layout.Nodes), layout.Rule)}
	return err
}

// createShard writes the shard's first record, with nothing to revoke (S4).
func (t *task) createShard(ctx context.Context, shardView planner.Shard) (string, error) {
	if shardView.Exists() {
		return "", nil
	}
	layout, err := planner.PlanBootstrap(shardView, t.fleet.getConfigured())
	if err != nil {
		return "", err
	}
	if pending := planner.DescribePendingBootstrap(shardView); pending != "" {
		return pending, nil
	}
	storeID, err := t.allocateStoreID(ctx)
	if err == nil {
		record := shard.Record{StoreID: storeID, Epoch: gtid.DrawOriginOffset(), Configuration: durability.Configuration{Rule: layout.Rule}}
		err = t.store.ReplaceShard(ctx, shardView.ID, record, layout)
	}
	return planner.DescribeRetry(err), nil
}

// allocateStoreID returns a store identity that is new, and the same for every
// leader that runs this operation.
func (t *task) allocateStoreID(ctx context.Context) (string, error) {
	return t.store.InitializeCluster(ctx, t.Cluster.ShardCount, shard.AddControllerGroup(formatStoreNonce(t.startedAt), t.group))
}

func formatStoreNonce(startedAt time.Time) string { return fmt.Sprintf("%x", startedAt.UnixNano()) }

// isBeingRecovered reports whether a running recovery has allocated storeID.
func (c *controller) isBeingRecovered(storeID string) bool {
	running, _ := c.operations.listRunning()
	return slices.ContainsFunc(running, func(operation adminapi.Operation) bool {
		return isRecovery(operation.Request) && strings.HasSuffix(storeID, formatStoreNonce(operation.StartedAt))
	})
}
