package controller

import (
	"context"
	"time"

	"github.com/cenkalti/backoff/v5"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
)

const (
	// firstCheckDelay lets a node act on a change. A poll that arrives with it costs another round trip.
	firstCheckDelay = 15 * time.Millisecond
	// A stage is checked at intervals that grow from the first to the second.
	minCheckInterval  = 4 * time.Millisecond
	maxCheckInterval  = 250 * time.Millisecond
	switchoverTimeout = 15 * time.Second
)

// task runs one step of an execution.
type task struct {
	*execution
	index int
	// step is the task's own copy, which publish shares.
	step    adminapi.Step
	phase   phase
	hasSlot bool
}

// acquireSlot returns without one only if ctx has ended, after which the task changes nothing.
func (t *task) acquireSlot(ctx context.Context) {
	t.hasSlot = t.hasSlot || t.stepSlots.Acquire(ctx, 1) == nil
}

func (t *task) releaseSlot() {
	if t.hasSlot {
		t.stepSlots.Release(1)
	}
	t.hasSlot = false
}

func (t *task) run(ctx context.Context) error {
	t.waitForSuperseded(ctx)
	if run := getProcedure(t.request).run; run != nil {
		if err := run(t, ctx); err != nil {
			return err
		}
	}
	runner := planner.NewStageRunner(t.request, &t.step, planner.BuildStages(t.request, t.step))
	for ; !runner.IsDone(); runner.CompletePhase() {
		if t.phase = phaseApplying; runner.IsChecking() {
			t.phase = phaseChecking
			wakeup.Sleep(ctx, firstCheckDelay)
		}
		if runner.IsWaitingForCopy() {
			t.phase = phaseCopying
			t.releaseSlot()
		} else {
			t.acquireSlot(ctx)
		}
		if err := t.repeat(ctx, func(ctx context.Context, shard planner.Shard) (string, error) {
			return t.advanceStage(ctx, runner, shard)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (t *task) publish() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.steps[t.index], t.isChanged = t.step, true
}

func (t *task) setDetail(detail string) {
	if t.step.Detail != detail {
		t.step.Detail = detail
		t.publish()
	}
}

// attempt is one try at a part of a step. It returns what it still waits for,
// or "" when it is done. An error is a refusal; a failed request is only pending.
type attempt func(ctx context.Context, shard planner.Shard) (pending string, refusal error)

// repeat calls try with the shard's current state until it is done, or has
// refused for planner.RefusalTimeout, or ctx ends.
func (t *task) repeat(ctx context.Context, try attempt) error {
	acceptedAt := time.Now()
	delays := backoff.ExponentialBackOff{InitialInterval: minCheckInterval, MaxInterval: maxCheckInterval, Multiplier: 1.25}
	for {
		shard, err := t.observeShard(ctx)
		pending := planner.DescribeRetry(err)
		var refusal error
		if err == nil {
			pending, refusal = t.runAttempt(ctx, shard, try)
		}
		switch {
		case refusal == nil && pending == "":
			return nil
		case ctx.Err() != nil:
			return ctx.Err()
		case refusal == nil:
			acceptedAt = time.Now()
			t.setDetail(pending)
		case planner.IsFinalRefusal(refusal, time.Since(acceptedAt)):
			return refusal
		default:
			t.setDetail(refusal.Error())
		}
		if !wakeup.Sleep(ctx, delays.NextBackOff()) {
			return ctx.Err()
		}
	}
}

func (t *task) observeShard(ctx context.Context) (planner.Shard, error) {
	// A layout seems outdated if it changed during the poll. It is so only if a second read returns it again.
	for observed := (planner.Shard{}); ; {
		stored, err := t.fleet.readOne(ctx, t.step.Shard)
		if err != nil || observed.Exists() && stored.Layout.Revision == observed.Layout.Revision {
			return observed, err
		}
		shards := fleet{t.step.Shard: stored}
		observed = t.observer.observeEach(ctx, shards, limitHealthAge(t.request, t.phase, shards))[0]
		if !observed.Exists() || !observed.IsLayoutOutdated() && !observed.Restored {
			return observed, ctx.Err()
		}
	}
}

// advanceStage is an attempt that carries out the actions of runner.
func (t *task) advanceStage(ctx context.Context, runner *planner.StageRunner, shard planner.Shard) (string, error) {
	action, err := runner.Advance(shard)
	for action.Switchover != nil {
		t.setDetail(action.Pending)
		action, err = runner.HandleSwitchover(shard, action, t.switchOver(ctx, shard, *action.Switchover))
	}
	if action.Layout != nil {
		return t.storeLayout(ctx, shard, *action.Layout)
	}
	return action.Pending, err
}

func (t *task) switchOver(ctx context.Context, shard planner.Shard, request nodeapi.SwitchoverRequest) (outcome planner.SwitchoverOutcome) {
	ctx, cancel := context.WithTimeout(ctx, switchoverTimeout)
	defer cancel()
	address := shard.Layout.Nodes[shard.Record.Primary].AdminAddress
	if outcome.Result, outcome.Err = t.nodes.Switchover(ctx, address, request); nodeapi.IsSwitchoverUnstarted(outcome.Err) {
		ctx, cancel := context.WithTimeout(ctx, pollTimeout)
		defer cancel()
		if status, err := t.nodes.PollStatus(ctx, address, time.Now()); err == nil {
			outcome.Status = &status.Status
		}
	}
	return outcome
}
