package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
)

// rebalanceTimeout bounds the time for which an automatic switchover holds up the monitor.
const rebalanceTimeout = 3 * time.Second

// placementMemory lasts for one term of a leader.
type placementMemory struct {
	rebalancer *planner.Rebalancer
	// primaries has each shard's primary in the last round.
	primaries map[int]string
}

func newPlacementMemory(settings config.Settings) *placementMemory {
	return &placementMemory{rebalancer: planner.NewRebalancer(settings.GetRebalanceAfter())}
}

// placePrimaries moves at most one primary. It plans successors only once the primaries have stopped changing,
// which keeps its writes to the store out of the way of failovers.
func (c *controller) placePrimaries(ctx context.Context, shards []planner.Shard, memory *placementMemory) error {
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard planner.Shard) bool { return shard.CheckRecord() != nil || shard.IsLayoutOutdated() })
	previous := memory.primaries
	memory.primaries = make(map[int]string, len(shards))
	for _, shard := range shards {
		memory.primaries[shard.ID] = shard.Record.Primary
	}
	now := time.Now()
	if move, found := memory.rebalancer.ChooseMove(shards, c.findReservedShards(now), now); found {
		return c.movePrimary(ctx, move)
	}
	if moves := c.buildSpareView(shards).PlanWithdrawalMoves(); len(moves) > 0 {
		// A primary that refuses must not keep the others waiting.
		return c.movePrimary(ctx, moves[rand.IntN(len(moves))])
	}
	if !maps.Equal(previous, memory.primaries) {
		return nil
	}
	return c.storeSuccessors(ctx, shards)
}

// findReservedShards returns whether operators decide a shard's primary: while an operation runs on it, while a switchover
// that named the primary is retained, and in all shards just after a drain or an undrain, which may be one step of a rolling restart.
func (c *controller) findReservedShards(now time.Time) func(planner.Shard) bool {
	hasOperation, isNamed, isRecent := make(map[int]bool), make(map[string]bool), false
	for _, operation := range c.operations.listAll() {
		switch operation.State {
		case adminapi.StateRunning:
			for _, step := range operation.Steps {
				hasOperation[step.Shard] = true
			}
		case adminapi.StateSucceeded:
			kind := operation.Request.Kind
			isNamed[operation.Request.To] = isNamed[operation.Request.To] || kind == adminapi.KindSwitchover
			isMaintenance := kind == adminapi.KindDrain || kind == adminapi.KindUndrain
			isRecent = isRecent || isMaintenance && now.Sub(operation.FinishedAt) < c.Cluster.Settings.GetRebalanceAfter()
		default:
		}
	}
	return func(shard planner.Shard) bool {
		return isRecent || hasOperation[shard.ID] || isNamed[shard.Record.Primary]
	}
}

func (c *controller) movePrimary(ctx context.Context, move planner.PrimaryMove) error {
	ctx, cancel := context.WithTimeout(ctx, rebalanceTimeout)
	defer cancel()
	primary := move.Shard.Layout.Nodes[move.Shard.Record.Primary]
	request := nodeapi.SwitchoverRequest{Target: move.Successor.ID, Epoch: move.Shard.Record.PrimaryEpoch}
	if _, err := c.nodes.Switchover(ctx, primary.AdminAddress, request); err != nil {
		return fmt.Errorf("move shard=%d from primary=%s to successor=%s: %w", move.Shard.ID, primary.ID, move.Successor.ID, err)
	}
	c.metrics.primaryMoves.Inc()
	c.report(move.Shard, adminapi.EventPrimaryMoved, fmt.Sprintf("switch over from %s to %s", primary.ID, move.Successor.ID), move.Reason)
	return nil
}

func (c *controller) storeSuccessors(ctx context.Context, shards []planner.Shard) error {
	successors := planner.PlanSuccessors(shards)
	var group errgroup.Group
	group.SetLimit(maxConcurrentSteps)
	for _, shard := range shards {
		if successor, isChanged := successors[shard.ID]; isChanged {
			group.Go(func() error {
				shard.Layout.Successor = successor
				if err := c.store.SwapLayout(ctx, shard.ID, shard.Layout); !errors.Is(err, metadata.ErrConflict) {
					return err
				}
				return nil // The next round decides again.
			})
		}
	}
	return group.Wait()
}
