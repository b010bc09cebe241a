package controller

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/topology"
)

const (
	// The leader polls the fleet at every monitorInterval, or as often as
	// maxPollRate nodes a second allows. It shares its CPU with an etcd member.
	monitorInterval = time.Second
	maxPollRate     = 600
	// The others poll followerSlowdown times less often. That keeps their
	// connections open and their metrics current.
	followerSlowdown = 5
	pruneInterval    = 5 * time.Minute
)

// shardMemory is what a leader remembers of a shard from one round to the next.
type shardMemory struct {
	// isReportedDown holds the nodes that the audit log last called unreachable.
	isReportedDown map[string]bool
	// unavailable is the last round's result of planner.ListUnavailable.
	unavailable []string
	// published is the stored ShardRoute.Unavailable, if isPublished.
	published   []string
	isPublished bool
	events      *eventLimiter
	promotions  *promotionTracker
}

// leaderMemory lasts for one term of a leader.
type leaderMemory struct {
	shards map[int]*shardMemory
	// auditedEpochs is the value of auditedEpochsKey, or nil until that has been read.
	auditedEpochs map[int]gtid.Epoch
	placement     *placementMemory
}

// monitor polls the fleet until ctx ends, and maintains it while this controller leads.
func (c *controller) monitor(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { c.watchUnfenced(ctx) })
	group.Go(func() { c.watchSplits(ctx) })
	var memory leaderMemory
	var polledAt, prunedAt time.Time
	for wakeup.Sleep(ctx, monitorInterval) {
		interval := time.Duration(c.observer.countNodes()) * time.Second / maxPollRate
		if !c.election.isLeader() || c.checkInCharge() != nil {
			memory = leaderMemory{}
			interval = followerSlowdown * max(interval, monitorInterval)
		}
		if time.Since(polledAt) < interval {
			continue
		}
		polledAt = time.Now()
		stored, err := c.fleet.readAll(ctx)
		if err != nil {
			stored = c.fleet.getLatest()
		}
		c.observer.forgetRemoved(c.fleet.getEvery())
		shards := c.observer.observe(ctx, stored, monitorInterval/2)
		if err != nil {
			inferShards(shards)
		}
		if c.recordGroupInCharge(shards); c.checkInCharge() != nil {
			continue
		}
		c.metrics.recordPoll(c.buildStatus(shards, err == nil), time.Since(polledAt))
		if err != nil || !c.election.isLeader() {
			continue
		}
		err = c.runLeaderRound(ctx, shards, &memory)
		if time.Since(prunedAt) > pruneInterval {
			prunedAt = time.Now()
			err = errors.Join(err, c.audit.prune(ctx), c.operations.prune(ctx))
		}
		if err != nil && ctx.Err() == nil {
			c.Logger.Warn("monitoring round failed; the next one retries", "error", err)
		}
	}
}

func (c *controller) runLeaderRound(ctx context.Context, shards []planner.Shard, memory *leaderMemory) error {
	if memory.auditedEpochs == nil {
		epochs, err := c.audit.readAuditedEpochs(ctx)
		if err != nil {
			return err
		}
		*memory = leaderMemory{make(map[int]*shardMemory), epochs, newPlacementMemory(c.Cluster.Settings)}
	}
	return errors.Join(c.maintainShards(ctx, shards, memory.shards, memory.auditedEpochs), c.placePrimaries(ctx, shards, memory.placement), c.saveAudit(ctx, memory))
}

// saveAudit stores the queued events, and only then the epochs that they cover.
func (c *controller) saveAudit(ctx context.Context, memory *leaderMemory) error {
	epochs := maps.Clone(memory.auditedEpochs)
	for id, shard := range memory.shards {
		epochs[id] = shard.promotions.auditedEpoch
	}
	if err := c.audit.flush(ctx); err != nil || maps.Equal(epochs, memory.auditedEpochs) {
		return err
	}
	err := c.audit.writeAuditedEpochs(ctx, epochs)
	if err == nil {
		memory.auditedEpochs = epochs
	}
	return err
}

func (c *controller) maintainShards(ctx context.Context, shards []planner.Shard, memories map[int]*shardMemory, auditedEpochs map[int]gtid.Epoch) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentSteps)
	for _, shard := range shards {
		if shard.CheckRecord() != nil {
			delete(memories, shard.ID)
			continue
		}
		if memories[shard.ID] == nil {
			memories[shard.ID] = &shardMemory{
				isReportedDown: make(map[string]bool), events: newEventLimiter(), promotions: newPromotionTracker(auditedEpochs[shard.ID]),
			}
		}
		memory := memories[shard.ID]
		group.Go(func() error {
			c.auditEvents(shard, memory)
			c.auditReachability(shard, memory.isReportedDown)
			if shard.IsLayoutOutdated() {
				return nil
			}
			if !planner.AdmitCertificates(shard).Equal(shard.Layout) {
				return c.admitCertificates(ctx, shard)
			}
			return errors.Join(c.fenceReturningNodes(ctx, shard), c.repairTree(ctx, shard), c.activateFormat(ctx, shard))
		})
	}
	return errors.Join(group.Wait(), c.publishUnavailable(ctx, shards, memories))
}

// publishUnavailable steers clients away from the replicas that failed in two
// rounds in a row. The delay keeps this fleet-wide change out of the way of the
// failovers that the same fault causes.
func (c *controller) publishUnavailable(ctx context.Context, shards []planner.Shard, memories map[int]*shardMemory) error {
	changes := make(map[int][]string)
	for _, shard := range shards {
		memory := memories[shard.ID]
		if memory == nil {
			continue
		}
		current := planner.ListUnavailable(shard)
		confirmed := slices.DeleteFunc(slices.Clone(current), func(id string) bool { return !slices.Contains(memory.unavailable, id) })
		if memory.unavailable = current; !memory.isPublished || !slices.Equal(confirmed, memory.published) {
			changes[shard.ID] = confirmed
		}
	}
	err := c.store.PutUnavailable(ctx, changes)
	for id, confirmed := range changes {
		memories[id].published, memories[id].isPublished = confirmed, err == nil
	}
	return err
}

func (c *controller) repairTree(ctx context.Context, shard planner.Shard) error {
	repaired := shard
	if repaired.Layout = planner.Repair(shard); repaired.Layout.Equal(shard.Layout) {
		return nil
	}
	if err := c.store.SwapLayout(ctx, shard.ID, repaired.Layout); errors.Is(err, metadata.ErrConflict) {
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
		errs = errors.Join(errs, c.fenceReturningNode(ctx, shard, node))
	}
	return errs
}

func (c *controller) fenceReturningNode(ctx context.Context, shard planner.Shard, node topology.NodeSpec) error {
	if !planner.MissedRecovery(shard, node.ID) && !shard.NeedsStoreAddress(node.ID) || c.isBeingRecovered(shard.Health[node.ID].Status.Durable.StoreID) {
		return nil
	}
	status, err := c.adoptStore(ctx, node, planner.BuildAdoption(shard, node.ID))
	if err == nil {
		c.report(shard, adminapi.EventNodeFenced, fmt.Sprintf("%s adopted the store with gtid_set=%s", node.ID, status.History), "it missed the last recovery")
	}
	return err
}

// auditEvents records the events that shard's nodes report, and marks those that are missing.
func (c *controller) auditEvents(shard planner.Shard, memory *shardMemory) {
	for _, node := range shard.Layout.ListNodes() {
		for _, event := range c.observer.takeEvents(node) {
			if memory.promotions.admitEvent(event) && memory.events.admitEvent(event, time.Now()) {
				c.audit.enqueue(convertNodeEvent(shard, node, event))
			}
		}
	}
	if summary := memory.events.takeSummary(time.Now()); summary != "" {
		c.report(shard, adminapi.EventElectionSummary, summary, "")
	}
	if !shard.IsWritable() {
		return
	}
	if epochs := memory.promotions.takeUnreported(shard.Health[shard.Record.Primary].Status.History); len(epochs) > 0 {
		c.report(shard, adminapi.EventUnrecordedPrimary, fmt.Sprintf("the primary changed at unknown times, at least for epochs=%v", epochs),
			"no controller collected those events from the nodes")
	}
}

// auditReachability records changes in whether shard's nodes answer.
func (c *controller) auditReachability(shard planner.Shard, isReportedDown map[string]bool) {
	var lost, returned []string
	for _, node := range shard.Layout.ListNodes() {
		switch health := shard.Health[node.ID]; {
		case health.Reachable && isReportedDown[node.ID]:
			delete(isReportedDown, node.ID)
			returned = append(returned, node.ID)
		case !health.Reachable && health.Condition == planner.Down && !isReportedDown[node.ID]:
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
