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

// startRecovery starts `cascade force-failover` or `cascade recover-store`, unless the planner refuses it.
func (c *controller) startRecovery(request adminapi.Request) {
	if c.lacksSlots(request) {
		return
	}
	view := c.observeShard()
	plan, err := c.planRecovery(request, view, "")
	if c.tracef("operator", "%v: error=%v", request, err); err != nil || request.Kind == adminapi.KindRecoverStore && !planner.NeedsRecovery(view) {
		return
	}
	if !plan.IsRebuild {
		c.recordGapWarning(request, plan.Report.History)
	}
	c.recoveryCount++
	request.ID = fmt.Sprintf("recovery-%03d", c.recoveryCount)
	o := c.startOperation(request, adminapi.Step{Recovery: &plan.Report, Forks: c.listKnownForks()})
	o.storeID = request.ID
	c.recoverShard(o)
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
			c.replaceShard(o, plan, func() { c.checker.recordRebuild(plan.Record.Epoch) })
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
	fenced.AcceptedRecovery = *o.step.Recovery
	plan, err := planner.PlanRecovery(o.request, fenced, c.store.marks.Marks)
	if cmp.Or(err, c.checkGeneration(o.request, plan)) != nil || planner.DescribeShortfall(*o.step.Recovery, plan.Report) != "" {
		return
	}
	o.step.Recovery, o.step.Successor = &plan.Report, plan.Target
	plan.Record.StoreID = o.storeID
	plan.Record.Epoch += gtid.Epoch(c.random.Uint32()) // This stands for gtid.DrawOriginOffset, which has no seed.
	plan.Record.PrimaryEpoch = plan.Record.Epoch
	description := planner.DescribeRecovery(fenced, plan)
	survivorEnds = append(survivorEnds, c.listSharedEnds(plan.Report.History.Last())...)
	c.replaceShard(o, plan, func() {
		c.tracef("operator", "%s", strings.Join(description, "; "))
		c.generation = plan.Record.Epoch.Generation()
		c.checker.recordRecovery(plan.Record.Epoch, survivorEnds, plan.Report, description, len(o.request.ConfirmStopped) > 0)
	})
}

// replaceShard stores plan, right after it calls observe, unless the record has changed.
func (c *controller) replaceShard(o *operation, plan planner.RecoveryPlan, observe func()) {
	c.keepForks(&plan, o.step.Forks)
	c.requestStore(func() {
		s := &c.store
		if s.record.Revision != plan.Record.Revision {
			return
		}
		observe()
		s.resetEvidence(plan, plan.Record.StoreID)
		s.signedRecovery, c.checker.highestRecoveryEpoch = mustSign(signer.SignRecovery(0, plan.Record)), max(c.checker.highestRecoveryEpoch, plan.Record.Epoch)
		s.writeRecord(plan.Record)
		c.writeLayout(plan.Layout)
	})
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
