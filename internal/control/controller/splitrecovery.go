package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
)

// planRecoveries fills in the steps of a recovery, after the splits of the whole fleet have shown which shards have slots.
func (c *controller) planRecoveries(ctx context.Context, request adminapi.Request, steps []adminapi.Step, shards []planner.Shard) error {
	every := slices.DeleteFunc(c.observer.observe(ctx, c.fleet.getEvery(), monitorInterval), func(other planner.Shard) bool {
		return slices.ContainsFunc(shards, func(shard planner.Shard) bool { return shard.ID == other.ID })
	})
	view := planner.NewForkView(append(every, shards...), c.Cluster.ShardCount)
	return c.planEachStep(ctx, request, steps, shards, func(_ *controller, ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
		if view.LacksSlots(shard.ID, request) {
			return planWithdrawal(request, step, shard)
		}
		step.Forks = view.ListForksOf(shard.ID)
		if err := c.planRecovery(ctx, request, step, shard); err != nil || step.Recovery == nil {
			return err
		}
		lines, err := view.DescribeSplitsOf(shard, request)
		step.SharedFrames = view.PlanSharedFrames(shard.ID, step.Recovery.History)
		warnings, sharedErr := view.CheckSharedFrames(shard.ID, gtid.Max(step.Recovery.History.Last(), step.SharedFrames.End), request)
		step.Changes = slices.Concat(step.Changes, lines, planner.DescribeSharedFrames(step.SharedFrames), warnings)
		return cmp.Or(err, sharedErr)
	})
}

// planWithdrawal plans the recovery of a child without slots. Only a request for all shards has seen every log that could show a fork.
func planWithdrawal(request adminapi.Request, step *adminapi.Step, child planner.Shard) error {
	switch {
	case request.Shard != nil:
		return errors.New("the shard has no slots, since no log shows that its split has forked; recover its source, or all shards")
	case child.IsStoreCurrent() && (!child.Layout.HasSlots() || child.Layout.Split.IsCanceled()):
		step.State = adminapi.StateSucceeded // Its split goes on, or ends with its source's recovery.
	default:
		step.WithdrawsChild, step.Changes = true, []string{"cancel the unfinished split that was creating this shard, and free its spare nodes"}
	}
	return nil
}

// withdrawChild is an attempt to store the result of planWithdrawal.
func (t *task) withdrawChild(ctx context.Context, child planner.Shard, storeID string) (string, error) {
	if hasRecordOf(child, storeID) {
		return "", nil
	}
	if planner.FindFork(planner.ListForks([]planner.Shard{child}), child.ID) != nil {
		return "", fmt.Errorf("%w: the shard's nodes now show a fork; repeat the command", planner.ErrSuperseded)
	}
	return t.storePlan(ctx, planner.PlanWithdrawal(child), storeID), nil
}

// settleSplits ends the changes to the splits of source, and completes the step's forks. It must precede the record of a forced failover.
func (t *task) settleSplits(ctx context.Context, source planner.Shard) error {
	every, err := t.fleet.readEvery(ctx)
	if err != nil {
		return err
	}
	related := []planner.Shard{source}
	for id, stored := range every {
		if state := stored.Layout.Split; state != nil && state.Source == source.ID && !state.IsCanceled() {
			related = append(related, t.observer.observe(ctx, fleet{id: stored}, maxHealthAge)[0])
		}
	}
	forks := planner.MergeForks(planner.NewForkView(related, t.Cluster.ShardCount).ListForksOf(source.ID), t.step.Forks)
	for _, child := range related[1:] {
		action := planner.SettleSplit(source, child, planner.FindFork(forks, child.ID))
		if action.Layout == nil {
			action = planner.ReopenSplit(source, child, t.step.SharedFrames)
		}
		if action.Layout == nil || !child.IsStoreCurrent() {
			continue
		}
		if err := t.storeSplit(ctx, child, action, metadata.Document{}); err != nil {
			return err
		}
		if fork := action.Layout.Split.Fork; fork != nil && planner.FindFork(forks, child.ID) == nil {
			forks = append(forks, *fork)
		}
	}
	t.step.Forks = forks
	return nil
}

// checkNotChild refuses to bootstrap a shard that only a split may create.
func (c *controller) checkNotChild(request adminapi.Request, shard planner.Shard) error {
	if request.Kind == adminapi.KindBootstrap && !shard.Exists() && shard.ID >= c.Cluster.ShardCount {
		return fmt.Errorf("only a split creates a shard from shard_count=%d on; if the store was lost, run `cascade recover-store`", c.Cluster.ShardCount)
	}
	return nil
}
