package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/gtid"
)

var (
	errPrimaryWorks = errors.New("the primary is working")
	// errSecondHistory is the operator's own refusal: nothing orders two recoveries of one generation.
	errSecondHistory = errors.New("the store and the survivors have missed a recovery")
)

// confirmAllRegions returns request with the confirmation that every unreachable node is stopped. It is false for each that runs.
func (s *simulation) confirmAllRegions(request adminapi.Request) adminapi.Request {
	for _, n := range s.nodes {
		if !slices.Contains(request.ConfirmStopped, n.region) {
			request.ConfirmStopped = append(request.ConfirmStopped, n.region)
		}
	}
	return request
}

// submitRecovery is startRecovery by an operator who confirms without checking.
func (c *controller) submitRecovery(request adminapi.Request) {
	c.startRecovery(c.confirmAllRegions(request))
}

// submitLastRecovery is submitRecovery once every node runs. No later history can then appear, so the operator consents to its loss, as the runbook says.
func (c *controller) submitLastRecovery(request adminapi.Request) {
	if c.startRecovery(c.confirmAllRegions(request)) {
		request.AllowUnshared = true
		c.submitRecovery(request)
	}
}

// startRecovery starts `cascade force-failover` or `cascade recover-store`, unless the planner refuses it. mayDiverge is true for planner.ErrMayDiverge.
func (c *controller) startRecovery(request adminapi.Request) (mayDiverge bool) {
	if c.lacksSlots(request) {
		return false
	}
	members, err := c.listGroup(request)
	var plans []planner.RecoveryPlan
	for index := 0; index < len(members) && err == nil; index++ {
		var plan planner.RecoveryPlan
		plan, err = members[index].planRecovery(members[index].request, members[index].observeShard(), "")
		plans = append(plans, plan)
	}
	if err == nil {
		err = c.checkAbandonedHistories(members, plans)
	}
	if c.tracef("operator", "%v: error=%v", request, err); err != nil || request.Kind == adminapi.KindRecoverStore && !planner.NeedsRecovery(c.observeShard()) {
		return errors.Is(err, planner.ErrMayDiverge)
	}
	for index, m := range members {
		m.recoveryCount++
		m.request.ID = fmt.Sprintf("recovery-%03d", m.recoveryCount)
		m.operation = m.startOperation(m.request, adminapi.Step{Recovery: &plans[index].Report, Forks: m.listKnownForks()})
		m.operation.storeID, m.operation.group = m.allocateStoreID(m.request), members
	}
	for _, m := range members {
		m.recoverShard(m.operation)
	}
	return false
}

// checkAbandonedHistories returns the refusal, if any, of the plans of members because of the cluster's other shards.
func (c *controller) checkAbandonedHistories(members []*groupMember, plans []planner.RecoveryPlan) error {
	if c.clusterShard == nil || !slices.ContainsFunc(plans, func(plan planner.RecoveryPlan) bool { return plan.Report.LostEpoch != 0 }) {
		return nil
	}
	cluster, sources := c.clusterShard.cluster, planner.RecoverySources{}
	for index, m := range members {
		sources[m.clusterShard.shardIndex] = plans[index].Report.Source
	}
	var views []planner.Shard
	for _, s := range cluster.shards {
		if s.controller != nil { // Only a controller recovers a shard.
			views = append(views, s.observeOwnShard())
		}
	}
	view := planner.NewForkView(views, cluster.slots.InitialShardCount).ImposeLostSplits()
	for index, m := range members {
		if _, err := view.CheckAbandonedHistory(m.clusterShard.shardIndex, plans[index].Report, sources, m.request); err != nil {
			cluster.statistics["refused_abandoned_history"]++
			return err
		}
	}
	return nil
}

// planRecovery plans from the reports of nodes that may not be fenced yet. storeID is empty in a preview.
func (c *controller) planRecovery(request adminapi.Request, view planner.Shard, storeID string) (planner.RecoveryPlan, error) {
	primary, isElected := view.FindElectedPrimary()
	if isElected && request.Kind == adminapi.KindRecoverStore {
		plan, err := planner.PlanRebuild(view, primary)
		if view.IsChangingAckSet(primary) {
			err = errors.New("the ack set is changing")
		} else if err == nil && plan.Record.Epoch.Generation() < c.generation {
			err = errSecondHistory
		}
		return plan, err
	}
	plan, err := planner.PlanRecovery(request, view.RestoreFenceEvidence(storeID), c.store.marks.Marks)
	if isElected {
		err = errPrimaryWorks
	}
	return plan, cmp.Or(view.CheckNoHiddenPrimary(), err, c.checkGeneration(request, plan))
}

func (c *controller) checkGeneration(request adminapi.Request, plan planner.RecoveryPlan) error {
	if request.AcceptDataLoss && plan.Record.Epoch.Generation() <= c.generation {
		return errSecondHistory
	}
	return nil
}

func (c *controller) recoverShard(o *operation) {
	var polled planner.Shard
	c.repeatAttempt(o, func(view planner.Shard) (bool, error) {
		if polled = view; strings.HasPrefix(view.Record.StoreID, o.storeID) {
			return true, nil
		}
		if o.step.Recovery != nil {
			view.AcceptedRecovery = *o.step.Recovery
		}
		plan, err := c.planRecovery(o.request, view, o.storeID)
		if err == nil && plan.IsRebuild {
			plan.Record.StoreID = view.NumberRebuild(o.storeID, startTime.Add(c.now))
			c.storeRebuild(o, plan)
		}
		if err != nil || plan.IsRebuild {
			return false, err
		}
		if o.hasShortfall = planner.DescribeShortfall(*o.step.Recovery, plan.Report) != ""; o.hasShortfall {
			return false, nil
		}
		o.step.Recovery = &plan.Report
		return true, nil
	}, func() {
		if strings.HasPrefix(polled.Record.StoreID, o.storeID) {
			c.awaitPrimary(o)
		} else {
			c.fenceSurvivors(o, polled.RestoreFenceEvidence(o.storeID))
		}
	})
}

// fenceSurvivors makes the reachable nodes of view adopt the store of o, and continues with those that answer.
func (c *controller) fenceSurvivors(o *operation, view planner.Shard) {
	pending := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !view.Health[n.id].Reachable })
	for _, n := range pending {
		c.requestAdoption(n, nodeapi.AdoptStoreRequest{StoreID: o.storeID})
	}
	var survivorEnds []gtid.Position
	deadline := c.now + adoptTimeout
	view.Health = maps.Clone(view.Health)
	collectAnswer := func(n *node) (isDone bool) {
		health, p := view.Health[n.id], n.getRunningProcess()
		if health.Reachable = p != nil && c.canReach(n) && p.replica.GetStatus().Durable.StoreID == o.storeID; health.Reachable {
			status := p.getNodeStatus()
			status.Status = planner.KeepEvidence(status.Status, health.Status.Status)
			health.Status, survivorEnds = status, append(survivorEnds, p.log.Last())
		}
		view.Health[n.id] = health
		return health.Reachable || n.process == nil || c.now >= deadline
	}
	c.repeatAttempt(o, func(planner.Shard) (bool, error) {
		pending = slices.DeleteFunc(pending, collectAnswer)
		return len(pending) == 0, nil
	}, func() {
		c.storeRecovery(o, view, survivorEnds)
		c.schedule(monitorInterval, func() { c.recoverShard(o) })
	})
}

func (c *controller) storeRecovery(o *operation, fenced planner.Shard, survivorEnds []gtid.Position) {
	fenced.AcceptedRecovery, o.fenced = *o.step.Recovery, nil
	plan, err := planner.PlanRecovery(o.request, fenced, c.store.marks.Marks)
	if cmp.Or(err, c.checkGeneration(o.request, plan)) != nil || planner.DescribeShortfall(*o.step.Recovery, plan.Report) != "" {
		return
	}
	o.step.Recovery, o.step.Successor = &plan.Report, plan.Target
	plan.Record.StoreID = o.storeID
	plan.Record.Epoch += gtid.Epoch(c.random.Uint32()) // This stands for gtid.DrawOriginOffset, which has no seed.
	plan.Record.PrimaryEpoch = plan.Record.Epoch
	o.fenced = &fencedShard{fenced, plan, survivorEnds}
	c.storeGroup(o.group)
}

// storeGroup stores the records of members in one transaction, once all are fenced.
func (c *controller) storeGroup(members []*groupMember) {
	var group []fencedShard
	for _, m := range members {
		if m.operation.fenced == nil || !slices.Contains(m.operations, m.operation) {
			return
		}
		group = append(group, *m.operation.fenced)
	}
	if err := c.keepGroupForks(members, group); err != nil {
		c.tracef("operator", "the recovery waits: %v", err)
		return
	}
	survivors := map[*simulation][]*node{}
	for index, m := range members {
		survivors[m.simulation] = slices.DeleteFunc(slices.Clone(m.nodes), func(n *node) bool { return !group[index].Health[n.id].Reachable })
	}
	for index, m := range members {
		group[index].survivorEnds = slices.Concat(group[index].survivorEnds, m.listSharedEnds(group[index].plan.Report.History.Last(), survivors))
	}
	c.requestStore(func() {
		for index, m := range members {
			if m.store.record.Revision != group[index].plan.Record.Revision {
				return
			}
		}
		for index, m := range members {
			plan, description := group[index].plan, planner.DescribeRecovery(group[index].Shard, group[index].plan)
			m.tracef("operator", "%s", strings.Join(description, "; "))
			m.generation = plan.Record.Epoch.Generation()
			m.checker.selectParentBranch(m.controller, plan)
			m.checker.recordRecovery(plan.Record.Epoch, group[index].survivorEnds, plan.Report, description, len(m.request.ConfirmStopped) > 0)
			m.checker.recordDescent(group[index].Shard)
			m.writePlan(plan)
		}
	})
}

// storeRebuild stores plan, unless the record has changed.
func (c *controller) storeRebuild(o *operation, plan planner.RecoveryPlan) {
	if c.hasSplits() {
		plan.KeepForks(c.clusterShard.shardIndex, planner.MergeForks(c.listKnownForks(), o.step.Forks), adminapi.SharedFrames{})
	}
	c.requestStore(func() {
		if c.store.record.Revision == plan.Record.Revision {
			c.checker.recordRebuild(plan.Record.Epoch)
			c.writePlan(plan)
		}
	})
}

func (c *controller) writePlan(plan planner.RecoveryPlan) {
	s := c.store
	s.resetEvidence(plan, plan.Record.StoreID)
	s.signedRecovery, c.checker.highestRecoveryEpoch = mustSign(signer.SignRecovery(0, plan.Record)), max(c.checker.highestRecoveryEpoch, plan.Record.Epoch)
	s.writeRecord(plan.Record)
	c.writeLayout(plan.Layout)
}

func (c *controller) awaitPrimary(o *operation) {
	c.repeatAttempt(o, func(view planner.Shard) (bool, error) {
		if !strings.HasPrefix(view.Record.StoreID, o.storeID) || view.Restored {
			return false, planner.ErrSuperseded
		}
		if record, isChanged := planner.RebindSource(view, o.step.Recovery.History); isChanged {
			c.store.writeRecord(record)
		}
		return view.IsWritable(), nil
	}, func() { c.runStages(o, planner.BuildStages(o.request, o.step)) })
}
