package controller

import (
	"context"
	"fmt"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
)

// checkSharedHistory returns an error if a split has created the step's shard, and its two sides have different transactions
// from before the fork (H8). No channel shows a payment in those. It stores the request's acceptance of that instead, if any.
func (t *task) checkSharedHistory(ctx context.Context, shards fleet) error {
	state := shards[t.step.Shard].Layout.Split
	if state == nil {
		return nil
	}
	for deadline := time.Now().Add(primaryTimeout); ; {
		unshared, err := t.compareForks(ctx, state.Source)
		switch {
		case unshared != nil:
			return unshared
		case err == nil:
			return nil
		case time.Now().After(deadline) || !wakeup.Sleep(ctx, maxCheckInterval):
			return fmt.Errorf("compare the fork with that of shard=%d: %w", state.Source, err)
		}
	}
}

// compareForks is one attempt of checkSharedHistory.
func (t *task) compareForks(ctx context.Context, sourceID int) (*planner.UnsharedHistoryError, error) {
	shards, err := t.fleet.readAll(ctx)
	if err != nil {
		return nil, err
	}
	sides := t.observer.observe(ctx, fleet{sourceID: shards[sourceID], t.step.Shard: shards[t.step.Shard]}, 0)
	view := planner.SplitView{Source: sides[0], Child: sides[len(sides)-1]} // A child has the higher ID.
	unshared, isKnown := view.FindUnsharedHistory()
	switch {
	case !isKnown:
		return nil, fmt.Errorf("shard=%d or shard=%d has no primary that reports it", sourceID, t.step.Shard)
	case unshared != nil && t.request.AcceptUnshared == t.step.Shard:
		return nil, t.storeSplit(ctx, view.Child, view.AcceptUnsharedHistory(unshared), metadata.Document{})
	}
	return unshared, nil
}
