package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

// This file stores the records of a group of forced failovers in one transaction (H8). Most groups have one shard.

// fencedShard is a shard whose survivors are fenced, with the plan that their logs give, and the forks that were known when it was accepted.
type fencedShard struct {
	planner.Shard
	plan  planner.RecoveryPlan
	forks []split.Fork
}

// fencedShards holds the result of the last attempt of each step of a recovery.
type fencedShards struct {
	mutex  sync.Mutex
	shards map[int]fencedShard
}

// set records fenced for the shard id, or that it is not ready if fenced is nil.
func (f *fencedShards) set(id int, fenced *fencedShard) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.shards == nil {
		f.shards = map[int]fencedShard{}
	}
	if delete(f.shards, id); fenced != nil {
		f.shards[id] = *fenced
	}
}

// list returns the shards of ids, or an error that names one that is not ready.
func (f *fencedShards) list(ids []int) (group []fencedShard, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, id := range ids {
		fenced, isReady := f.shards[id]
		if !isReady {
			return nil, fmt.Errorf("waiting for the survivors of shard=%d to be fenced", id)
		}
		group = append(group, fenced)
	}
	return group, nil
}

// storeGroup is an attempt to store the records of the step's group. Only the step of its first shard does so.
func (t *task) storeGroup(ctx context.Context, storeID string) error {
	ids := t.step.SharedFrames.Group
	if len(ids) == 0 { // An earlier release has planned the step.
		ids = []int{t.step.Shard}
	}
	group, err := t.fenced.list(ids)
	if err != nil || ids[0] != t.step.Shard {
		t.releaseSlot() // The other steps may wait for one.
		return cmp.Or(err, fmt.Errorf("waiting for the record of shard=%d", ids[0]))
	}
	related, err := t.observeRelatives(ctx, group)
	if err != nil {
		return err
	}
	view, sources := planner.NewForkView(related, t.Cluster.ShardCount), planner.RecoverySources{}
	var forks []split.Fork
	for _, member := range group {
		sources[member.ID], forks = member.plan.Report.Source, planner.MergeForks(forks, member.forks)
	}
	view = view.AddForks(forks)
	frames, err := view.PlanSharedFrames(t.request, sources)
	if err != nil {
		return err
	}
	forks = view.ListForks()
	for _, member := range group {
		if forks, err = t.settleSplits(ctx, member.Shard, related, forks, frames[member.ID]); err != nil {
			return err
		}
	}
	records := map[int]topology.Shard{}
	for _, member := range group {
		plan := member.plan
		plan.KeepForks(member.ID, planner.SelectForksOf(forks, member.ID), frames[member.ID])
		plan.Record.Epoch += gtid.DrawOriginOffset()
		plan.Record.PrimaryEpoch, plan.Record.StoreID = plan.Record.Epoch, storeID
		records[member.ID] = topology.Shard{Record: plan.Record, Layout: plan.Layout}
	}
	if err := t.store.ReplaceShards(ctx, records); err != nil {
		return err
	}
	t.groupInCharge.Store(&t.group) // Until the next poll confirms it.
	return nil
}

// observeRelatives returns the shards of group, and the other sides of their splits.
func (t *task) observeRelatives(ctx context.Context, group []fencedShard) (related []planner.Shard, err error) {
	every, err := t.fleet.readEvery(ctx)
	if err != nil {
		return nil, err
	}
	others := fleet{}
	for id, stored := range every {
		if slices.ContainsFunc(group, func(member fencedShard) bool {
			state := stored.Layout.Split
			return state != nil && state.Source == member.ID && !state.IsCanceled() || len(planner.SelectForksOf(member.forks, id)) > 0 ||
				member.Layout.Split != nil && member.Layout.Split.Source == id
		}) {
			others[id] = stored
		}
	}
	for _, member := range group {
		delete(others, member.ID)
		related = append(related, member.Shard)
	}
	return append(related, t.observer.observe(ctx, others, maxHealthAge)...), nil
}

// settleSplits ends the changes to the splits of source, and returns forks with those that it imposes. It must precede the record of a forced failover.
func (t *task) settleSplits(ctx context.Context, source planner.Shard, related []planner.Shard, forks []split.Fork, frames adminapi.SharedFrames) ([]split.Fork, error) {
	for _, child := range related {
		if state := child.Layout.Split; state == nil || state.Source != source.ID || state.IsCanceled() || !child.IsStoreCurrent() {
			continue
		}
		action := planner.SettleSplit(source, child, planner.FindFork(forks, child.ID))
		if action.Layout == nil {
			action = planner.ReopenSplit(source, child, frames)
		}
		if action.Layout == nil {
			continue
		}
		if err := t.storeSplit(ctx, child, action, metadata.Document{}); err != nil {
			return nil, err
		}
		if fork := action.Layout.Split.Fork; fork != nil {
			forks = planner.MergeForks(forks, []split.Fork{*fork})
		}
	}
	return forks, nil
}
