package controller

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/slotload"
)

// newSplitPlanner returns a planner for the store's present shards, and for spares, which must have been polled before.
func (c *controller) newSplitPlanner(ctx context.Context, spares []planner.Spare) (*planner.SplitPlanner, fleet, error) {
	every, err := c.fleet.readEvery(ctx)
	if err != nil {
		return nil, nil, err
	}
	view := c.buildSpareView(c.observer.recall(every))
	view.Spares = spares
	return planner.NewSplitPlanner(view, c.Cluster.ShardCount), every, nil
}

// pollUnlistedSpares polls the spare nodes, except assigned members of shards. Any other may have been released since its last poll.
func (c *controller) pollUnlistedSpares(ctx context.Context, shards fleet) []planner.Spare {
	isMember := make(map[string]bool)
	for _, shard := range shards {
		for id := range shard.Layout.Nodes {
			isMember[id] = true
		}
	}
	return c.pollSpares(ctx, func(_ int, spare planner.Spare) bool {
		return spare.Status.Assignment == nil || !isMember[spare.Node.ID]
	})
}

// planSplits fills in the step of each of shards, or refuses all.
func (c *controller) planSplits(ctx context.Context, request adminapi.Request, steps []adminapi.Step, shards []planner.Shard) error {
	var spares []planner.Spare
	var polls sync.WaitGroup
	polls.Go(func() { spares = c.pollUnlistedSpares(ctx, c.fleet.getEvery()) })
	sources := make(fleet)
	for _, source := range shards {
		sources[source.ID] = source.Shard
	}
	var requested hashslot.Ranges
	loads := make([]adminapi.ShardLoad, len(shards))
	if request.Slots != "" {
		requested, _ = hashslot.ParseRanges(request.Slots) // The request is valid.
	} else {
		loads = c.measureLoad(ctx, sources, slotload.DefaultDuration)
	}
	polls.Wait()
	splits, _, err := c.newSplitPlanner(ctx, spares)
	if err != nil {
		return err
	}
	var refusals []error
	for index, source := range shards {
		if err := c.planSplit(splits, request, &steps[index], source, requested, loads[index]); err != nil {
			refusals = append(refusals, fmt.Errorf("shard=%d: %w", source.ID, err))
		}
	}
	return planner.JoinErrors(refusals)
}

func (c *controller) planSplit(
	splits *planner.SplitPlanner, request adminapi.Request, step *adminapi.Step, source planner.Shard, requested hashslot.Ranges, load adminapi.ShardLoad,
) error {
	slots, err := splits.ChooseSlots(source.ID, requested, load.Report)
	if err != nil {
		return err
	}
	if err := splits.CheckSource(source); err != nil {
		return err
	}
	if load.Error != "" {
		return fmt.Errorf("cannot measure the load: %s; repeat the command, or pass --slots", load.Error)
	}
	running, _ := c.operations.listRunning()
	for _, other := range running {
		if other.Request.ID != request.ID && planner.ChangesShape(other.Request) && slices.ContainsFunc(other.Steps, func(step adminapi.Step) bool {
			return step.Shard == source.ID && !isFinished(step)
		}) {
			return fmt.Errorf("operation=%s (%s) is changing the shard; wait for it, or cancel it", other.Request.ID, other.Summary)
		}
	}
	child, err := splits.PlanChild(source)
	if err != nil {
		return err
	}
	step.Split = &adminapi.Split{Child: child.ID, Slots: slots, LoadPercent: planner.MeasureLoadPercent(slots, load.Report)}
	step.Changes, step.StoreID = planner.DescribeSplit(*step.Split, child), source.Record.StoreID
	return nil
}

// startSplit is an attempt to create the child of the step. It plans again, since other splits and replacements take spare nodes too.
func (t *task) startSplit(ctx context.Context, source planner.Shard) (string, error) {
	t.spares.claimMutex.Lock()
	defer t.spares.claimMutex.Unlock()
	spares := t.spares.getView().Spares
	claims, err := t.store.ReadDocument(ctx, spareClaimsKey)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	splits, every, err := t.newSplitPlanner(ctx, spares)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	plan := *t.step.Split
	if state := findSplit(every, t.startedAt, source.ID); state != nil {
		plan.Child, t.step.Split = state.Child, &plan
		return "", nil
	}
	if t.step.StoreID != source.Record.StoreID {
		return "", fmt.Errorf("%w: a recovery; repeat the command if it is still needed", planner.ErrSuperseded)
	}
	if !source.IsWritable() {
		return "waiting for a primary: " + source.DescribeOutage(), nil
	}
	if _, err = splits.ChooseSlots(source.ID, plan.Slots, slotload.Report{}); err == nil {
		err = splits.CheckSource(source)
	}
	if err != nil {
		return "", err
	}
	child, err := splits.PlanChild(source)
	if err != nil {
		return "", err
	}
	storeID, err := t.allocateStoreID(ctx)
	if err != nil {
		return planner.DescribeRetry(err), nil
	}
	plan.Child = child.ID
	t.step.Split, t.step.Changes = &plan, planner.DescribeSplit(plan, child)
	t.publish()
	started := planner.StartSplit(source, child, plan.Slots, formatSplitID(t.startedAt, source.ID), t.request.ID, storeID)
	if err := t.store.CreateChild(ctx, child.ID, started, claims); err != nil {
		return planner.DescribeRetry(err), nil
	}
	t.reportSplit(ctx, started.Layout.Split.Split, adminapi.EventSplitStarted, fmt.Sprintf("shard %d is copying shard %d, for slots %s", child.ID, source.ID, plan.Slots), "")
	return "", nil
}
