package controller

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
)

// requireChildBackup tells the child's voters if its source is backed up. They would otherwise expire payments that no backup has.
func (c *controller) requireChildBackup(ctx context.Context, view planner.SplitView) error {
	isBackedUp := false
	for _, health := range view.Source.Health {
		isBackedUp = isBackedUp || health.Reachable && health.Status.Backup != nil && !health.Status.Backup.IsZero()
	}
	if !isBackedUp {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	var calls sync.WaitGroup
	results := make(chan error, len(view.Child.Layout.Nodes))
	for _, node := range view.Child.Layout.Nodes {
		if node.Role == shard.RoleVoter {
			calls.Go(func() { results <- c.nodes.RequireBackup(ctx, node.AdminAddress) })
		}
	}
	calls.Wait()
	close(results)
	voterCount, failures := len(results), []error(nil)
	for err := range results {
		if err != nil {
			failures = append(failures, err)
		}
	}
	if 2*len(failures) >= voterCount {
		return fmt.Errorf("no majority of the voters of shard=%d has saved that it needs a backup: %w", view.Child.ID, errors.Join(failures...))
	}
	return nil
}
