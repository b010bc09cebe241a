package simulator

import (
	"errors"
	"slices"
	"time"

	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
)

const (
	switchoverPollInterval = 2 * time.Millisecond
	switchoverTimeout      = 15 * time.Second
)

var errNoAnswer = errors.New("the node does not answer")

// stageExecution carries out the actions of the product's planner.StageRunner, with delays.
type stageExecution struct {
	*controller
	operation *operation
	runner    *planner.StageRunner
	// acceptedAt is when the runner last refused nothing.
	acceptedAt time.Duration
}

func (c *controller) runStages(o *operation, stages []planner.Stage) {
	(&stageExecution{c, o, planner.NewStageRunner(o.request, &o.step, stages), c.now}).advance()
}

func (e *stageExecution) isRunning() bool { return slices.Contains(e.operations, e.operation) }

func (e *stageExecution) advance() {
	switch {
	case !e.isRunning():
	case e.runner.IsDone():
		e.endOperation(e.operation, nil)
	default:
		view := e.observeShard()
		action, refusal := e.runner.Advance(view)
		e.executeAction(view, action, refusal)
	}
}

func (e *stageExecution) executeAction(view planner.Shard, action planner.Action, refusal error) {
	switch {
	case !e.isRunning():
	case planner.IsFinalRefusal(refusal, e.now-e.acceptedAt):
		e.endOperation(e.operation, refusal)
	case action.Switchover != nil:
		e.sendSwitchover(e.findNode(view.Record.Primary), *action.Switchover, func(outcome planner.SwitchoverOutcome) {
			next, refusal := e.runner.HandleSwitchover(view, action, outcome)
			e.executeAction(view, next, refusal)
		})
	case action.Layout != nil:
		index := e.network.getStoreIndex()
		e.schedule(e.network.drawLatency(index, index), func() {
			if e.store.record.StoreID == view.Record.StoreID && e.layout.Revision == action.Layout.Revision && e.isRunning() {
				e.writeLayout(*action.Layout)
				e.runner.CompletePhase()
			}
			e.acceptedAt = e.now
			e.advance()
		})
	case action.Pending == "" && refusal == nil:
		e.acceptedAt = e.now
		e.runner.CompletePhase()
		e.advance()
	default:
		if refusal == nil {
			e.acceptedAt = e.now
		}
		e.schedule(e.drawDuration(monitorInterval/50, monitorInterval), e.advance)
	}
}

// sendSwitchover does what a node's admin API does with request, and calls handle once.
func (c *controller) sendSwitchover(primary *node, request nodeapi.SwitchoverRequest, handle func(planner.SwitchoverOutcome)) {
	if primary == nil || primary.getRunningProcess() == nil || !c.canReach(primary) {
		handle(planner.SwitchoverOutcome{Err: errNoAnswer})
		return
	}
	p, deadline := primary.process, c.now+switchoverTimeout
	var started nodeapi.Switchover
	var outcome planner.SwitchoverOutcome
	p.step(func() { started, outcome.Err = nodeapi.StartSwitchover(p.replica, p.progress, request) })
	c.tracef("operator", "switchover from primary=%s with request=%+v: error=%v", p.id, request, outcome.Err)
	var poll func()
	poll = func() {
		switch {
		case !p.isAlive() || p.replica == nil || c.now >= deadline:
			handle(planner.SwitchoverOutcome{Err: errNoAnswer})
		case outcome.Err != nil:
			outcome.Status = new(p.replica.GetStatus())
			_, outcome.Err = nodeapi.EncodeSwitchoverResult(outcome.Result, outcome.Err)
			handle(outcome)
		case c.canReach(primary) && started.IsDone(p.replica, p.progress):
			outcome.Result, outcome.Err = nodeapi.EncodeSwitchoverResult(started.GetResult(p.progress, nil))
			handle(outcome)
		default:
			c.schedule(switchoverPollInterval, poll)
		}
	}
	c.schedule(switchoverPollInterval, poll)
}
