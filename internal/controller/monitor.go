package controller

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/adminapi"
	"example.com/cascade/internal/planner"
	"example.com/cascade/internal/topology"
	"example.com/cascade/internal/wakeup"
)

const (
	monitorInterval = time.Second
	// followerPollInterval keeps the other controllers' connections open and
	// their metrics current, so that any of them can give a status quickly.
	followerPollInterval = 5 * time.Second
	pruneInterval        = 5 * time.Minute
)

// monitor polls the fleet until ctx ends. While this controller leads, it also
// repairs trees, fences returning nodes and keeps the audit log.
func (c *controller) monitor(ctx context.Context) {
	isReportedDown := make(map[string]bool)
	var polledAt, prunedAt time.Time
	for wakeup.Sleep(ctx, monitorInterval) {
		if !c.election.isLeader() && time.Since(polledAt) < followerPollInterval {
			continue
		}
		polledAt = time.Now()
		stored, err := c.fleet.readAll(ctx)
		c.metrics.recordStoreRead(err)
		if err != nil {
			stored = c.fleet.getLatest()
		}
		c.observer.forgetRemoved(stored)
		shards := c.observer.observe(ctx, stored, monitorInterval/2)
		c.metrics.recordPoll(shards, time.Since(polledAt))
		if err != nil || !c.election.isLeader() {
			continue
		}

		var group errgroup.Group
		group.SetLimit(maxConcurrentSteps)
		for _, shard := range shards {
			c.auditNodes(shard, isReportedDown)
			if shard.CheckRecord() == nil {
				group.Go(func() error { return errors.Join(c.fenceReturningNodes(ctx, shard), c.repairTree(ctx, shard)) })
			}
		}
		err = errors.Join(group.Wait(), c.audit.flush(ctx))
		if time.Since(prunedAt) > pruneInterval {
			prunedAt = time.Now()
			err = errors.Join(err, c.audit.prune(ctx), c.operations.prune(ctx))
		}
		if err != nil && ctx.Err() == nil {
			c.Logger.Warn("monitoring round failed; the next one retries", "error", err)
		}
	}
}

func (c *controller) repairTree(ctx context.Context, shard planner.Shard) error {
	repaired := shard
	if repaired.Layout = planner.Repair(shard); repaired.Layout.Equal(shard.Layout) {
		return nil
	}
	if err := c.store.SwapLayout(ctx, shard.ID, repaired.Layout); errors.Is(err, topology.ErrConflict) {
		return nil // An operation changed the layout.
	} else if err != nil {
		return err
	}
	c.metrics.treeRepairs.Inc()
	c.report(shard, adminapi.EventTreeRepaired, strings.Join(planner.DescribeChanges(shard, repaired), "; "), planner.DescribeCauses(shard, repaired))
	return nil
}

// fenceReturningNodes makes the nodes that a recovery could not reach adopt its
// store identity, which also ends the epoch of an old primary (S3).
func (c *controller) fenceReturningNodes(ctx context.Context, shard planner.Shard) error {
	var errs error
	for _, node := range shard.Layout.ListNodes() {
		if !planner.MissedRecovery(shard, node.ID) {
			continue
		}
		status, err := c.adoptStore(ctx, node, shard.Record.StoreID)
		if errs = errors.Join(errs, err); err == nil {
			c.report(shard, adminapi.EventNodeFenced, fmt.Sprintf("%s was fenced with gtid_set=%s", node.ID, status.History),
				fmt.Sprintf("it missed the recovery at epoch=%d", shard.Layout.RecoveryEpoch))
		}
	}
	return errs
}

// auditNodes records the events that shard's nodes report, and changes in
// whether they answer. isReportedDown holds the nodes last reported unreachable.
func (c *controller) auditNodes(shard planner.Shard, isReportedDown map[string]bool) {
	var lost, returned []string
	for _, node := range shard.Layout.ListNodes() {
		for _, event := range c.observer.takeEvents(node) {
			c.audit.enqueue(convertNodeEvent(node, event))
		}
		switch health := shard.Health[node.ID]; {
		case health.Reachable && isReportedDown[node.ID]:
			delete(isReportedDown, node.ID)
			returned = append(returned, node.ID)
		case !health.Reachable && health.Condition == planner.Down && !isReportedDown[node.ID] && shard.Exists():
			isReportedDown[node.ID] = true
			lost = append(lost, node.ID)
		}
	}
	if len(lost) > 0 {
		c.report(shard, adminapi.EventNodeUnreachable, strings.Join(lost, ", "), "")
	}
	if len(returned) > 0 {
		c.report(shard, adminapi.EventNodeReachable, strings.Join(returned, ", "), "")
	}
}

// report logs and audits something that this controller did or saw.
func (c *controller) report(shard planner.Shard, kind, detail, reason string) {
	c.Logger.Info(kind, "shard", shard.ID, "detail", detail, "reason", reason)
	c.audit.enqueue(adminapi.Event{
		Time: time.Now(), Kind: kind, Shards: []int{shard.ID}, Actor: c.self.ID,
		Detail: detail, Reason: reason, Epoch: shard.Record.PrimaryEpoch,
	})
}
