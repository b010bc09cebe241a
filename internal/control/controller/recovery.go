package controller

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"sync"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
)

// adoptTimeout allows for a node to sync its log and its state.
const adoptTimeout = 10 * time.Second

func (c *controller) planRecovery(ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
	isForced := request.Kind == adminapi.KindForceFailover
	switch {
	case !isForced && !planner.NeedsRecovery(shard):
		step.State = adminapi.StateSucceeded
		return nil
	case isForced && shard.IsWritable():
		return fmt.Errorf("primary=%s is working; use `cascade switchover`", shard.Record.Primary)
	case isForced && !request.AcceptDataLoss && !request.DryRun:
		return fmt.Errorf("acknowledged writes may be lost, which --dry-run previews: %w", planner.ErrConsentRequired)
	}
	_, err := c.buildRecovery(ctx, request, step, shard)
	return err
}

// buildRecovery plans a recovery and describes it in step.
func (c *controller) buildRecovery(ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) (planner.RecoveryPlan, error) {
	// Watermarks only sharpen the report, so a failed read is no reason to stop.
	watermarks, _ := c.store.ReadWatermarks(ctx, shard.ID)
	plan, err := planner.PlanRecovery(request, shard, watermarks)
	if err == nil {
		step.Recovery, step.Changes, step.Successor = &plan.Report, planner.DescribeRecovery(shard, plan), request.To
	}
	return plan, err
}

// recoverShard fences every reachable node, and then writes a record whose
// epoch is above all their promises (S3). An ordinary failover does the rest.
func (t *task) recoverShard(ctx context.Context, shard planner.Shard) (string, error) {
	storeID, err := t.allocateStoreID(ctx)
	if err != nil {
		return describeError(err), nil
	}
	if shard.Record.StoreID == storeID {
		return t.awaitFailover(ctx, shard), nil
	}
	// Fencing stops a working primary, so check first that the recovery can succeed.
	if _, err := t.buildRecovery(ctx, t.request, &t.step, shard); err != nil {
		return "", err
	}
	plan, err := t.buildRecovery(ctx, t.request, &t.step, t.fenceNodes(ctx, shard, storeID))
	if err != nil {
		return "", fmt.Errorf("the other nodes are fenced, and stay so until a recovery succeeds: %w", err)
	}
	t.publish()
	plan.Record.StoreID = storeID
	return cmp.Or(describeError(t.store.ReplaceShard(ctx, shard.ID, plan.Record, plan.Layout)), "the nodes are fenced"), nil
}

// awaitFailover returns what keeps a recovered shard from having a working primary.
func (t *task) awaitFailover(ctx context.Context, shard planner.Shard) string {
	if record, isChanged := planner.RebindSource(shard, t.step.Recovery.History); isChanged {
		if _, err := t.store.SwapShard(ctx, shard.ID, record); err != nil {
			return describeError(err)
		}
	}
	return shard.DescribeOutage()
}

// fenceNodes returns shard with only the nodes that adopted storeID as
// reachable, each with the log that it had afterwards.
func (t *task) fenceNodes(ctx context.Context, shard planner.Shard, storeID string) planner.Shard {
	fenced := maps.Clone(shard.Health)
	var mutex sync.Mutex
	var group sync.WaitGroup
	for id, health := range shard.Health {
		if !health.Reachable {
			continue
		}
		group.Go(func() {
			status, err := t.adoptStore(ctx, shard.Layout.Nodes[id], storeID)
			if health.Reachable = err == nil; health.Reachable {
				// Adoption restarts the replica, which forgets how current it was.
				status.CurrentAt, status.Commit = health.Status.CurrentAt, max(status.Commit, health.Status.Commit)
				health.Status = status
			}
			mutex.Lock()
			defer mutex.Unlock()
			fenced[id] = health
		})
	}
	group.Wait()
	shard.Health = fenced
	return shard
}

func (c *controller) adoptStore(ctx context.Context, node metadata.NodeSpec, storeID string) (nodeapi.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, adoptTimeout)
	defer cancel()
	status, err := c.nodes.AdoptStore(ctx, node.AdminAddress, storeID)
	if err == nil {
		err = checkIdentity(node, status)
	}
	if err != nil {
		return status, fmt.Errorf("fence node=%s: %w", node.ID, err)
	}
	return status, nil
}
