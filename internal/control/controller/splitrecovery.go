package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
)

// observeForks returns the view of the whole fleet, with shards in place of their last polls.
func (c *controller) observeForks(ctx context.Context, stored fleet, shards []planner.Shard) planner.ForkView {
	every := slices.DeleteFunc(c.observer.observe(ctx, stored, monitorInterval), func(other planner.Shard) bool {
		return slices.ContainsFunc(shards, func(shard planner.Shard) bool { return shard.ID == other.ID })
	})
	return planner.NewForkView(append(every, shards...), c.Cluster.ShardCount).ImposeLostSplits()
}

// addPartners returns shards, which has the one that request names, with those that must be recovered together with it.
func (c *controller) addPartners(ctx context.Context, request adminapi.Request, stored fleet, shards []planner.Shard) []planner.Shard {
	ids := listRequestedIDs(request, shards)
	if _, partnerIDs := c.observeForks(ctx, stored, shards).ChooseRecoverySources(request, ids); len(partnerIDs) > 0 {
		return c.observeForRequest(ctx, request, stored, append(ids, partnerIDs...))
	}
	return shards
}

// listRequestedIDs omits the shards that are only there as partners of the one that request names.
func listRequestedIDs(request adminapi.Request, shards []planner.Shard) (ids []int) {
	for _, shard := range shards {
		if request.Shard == nil || *request.Shard == shard.ID {
			ids = append(ids, shard.ID)
		}
	}
	return ids
}

// planRecoveries fills in the steps of a recovery, after the splits of the whole fleet have shown which shards have slots.
func (c *controller) planRecoveries(ctx context.Context, request adminapi.Request, steps []adminapi.Step, shards []planner.Shard) error {
	view, requestedIDs := c.observeForks(ctx, c.fleet.getEvery(), shards), listRequestedIDs(request, shards)
	sources, partnerIDs := view.ChooseRecoverySources(request, requestedIDs)
	maps.DeleteFunc(sources, func(id int, _ string) bool {
		return !slices.ContainsFunc(shards, func(shard planner.Shard) bool { return shard.ID == id })
	})
	frames, sharedErr := view.PlanSharedFrames(request, sources)
	if sharedErr != nil {
		return sharedErr
	}
	return c.planEachStep(ctx, request, steps, shards, func(_ *controller, ctx context.Context, request adminapi.Request, step *adminapi.Step, shard planner.Shard) error {
		switch {
		case slices.Contains(partnerIDs, shard.ID):
			request = planner.GetPartnerRequest(request)
		case !slices.Contains(requestedIDs, shard.ID): // It has ceased to be a partner.
			step.State = adminapi.StateSucceeded
			return nil
		case view.LacksSlots(shard.ID, request):
			return planWithdrawal(request, step, view.HasCurrentSplit(shard.ID))
		}
		step.Forks, step.SharedFrames = view.ListForksOf(shard.ID), frames[shard.ID]
		step.SharedFrames.KeepsSource = step.SharedFrames.KeepsSource || view.IsAttached(shard.ID) // frames lacks a shard whose record is only rebuilt.
		if err := c.planRecovery(ctx, request, step, shard); err != nil || step.Recovery == nil {
			return err
		}
		lines, err := view.DescribeSplitsOf(shard, request)
		warnings, historyErr := view.CheckAbandonedHistory(shard.ID, *step.Recovery, sources, request)
		lines = append(lines, warnings...)
		// Each revision of the plan repeats the warnings.
		step.Changes, step.SharedFrames.Warnings = append(step.Changes, lines...), slices.Concat(step.SharedFrames.Warnings, lines)
		return cmp.Or(err, historyErr)
	})
}

// planWithdrawal plans the recovery of a child without slots. Only a request for all shards has seen every log that could show a fork.
func planWithdrawal(request adminapi.Request, step *adminapi.Step, hasCurrentSplit bool) error {
	switch {
	case request.Shard != nil:
		return errors.New("the shard has no slots, since no log shows that its split has forked; recover its source, or all shards")
	case hasCurrentSplit:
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

// checkNotChild refuses to bootstrap a shard that only a split may create.
func (c *controller) checkNotChild(request adminapi.Request, shard planner.Shard) error {
	if request.Kind == adminapi.KindBootstrap && !shard.Exists() && shard.ID >= c.Cluster.ShardCount {
		return fmt.Errorf("only a split creates a shard from shard_count=%d on; if the store was lost, run `cascade recover-store`", c.Cluster.ShardCount)
	}
	return nil
}
