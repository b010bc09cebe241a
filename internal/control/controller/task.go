package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
	"example.com/cascade/internal/replication/protocol"
)

const (
	// firstCheckDelay lets a node act on a change. A poll that arrives with it costs another round trip.
	firstCheckDelay = 15 * time.Millisecond
	// A stage is checked at intervals that grow from the first to the second.
	minCheckInterval = 4 * time.Millisecond
	maxCheckInterval = 250 * time.Millisecond
	// refusalTimeout is how long a request or a running step may stay unsafe before it fails.
	// It outlasts a failover or a poll that timed out.
	refusalTimeout    = 3 * time.Second
	switchoverTimeout = 15 * time.Second
)

// task runs one step of an execution.
type task struct {
	*execution
	index int
	// step is the task's own copy, which publish shares.
	step  adminapi.Step
	phase phase
	// hasFailedSwitchover is true once a switchover has started and failed. Each one holds requests, so the step repeats it only for refusalTimeout.
	hasFailedSwitchover bool
}

func (t *task) run(ctx context.Context) error {
	t.waitForSuperseded(ctx)
	var err error
	switch t.request.Kind {
	case adminapi.KindBootstrap:
		err = t.repeat(ctx, t.createShard)
	case adminapi.KindVerify:
		err = t.verifyShard(ctx)
	case adminapi.KindRecoverStore, adminapi.KindForceFailover:
		err = t.repeat(ctx, t.recoverShard)
	}
	for _, stage := range planner.BuildStages(t.request, t.step) {
		if err == nil {
			err = t.runStage(ctx, stage)
		}
	}
	return err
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
// refused for refusalTimeout, or ctx ends.
func (t *task) repeat(ctx context.Context, try attempt) error {
	acceptedAt := time.Now()
	for interval := minCheckInterval; ; interval = min(interval*5/4, maxCheckInterval) {
		shard, err := t.observeShard(ctx)
		pending := describeError(err)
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
		case errors.Is(refusal, planner.ErrSuperseded) || time.Since(acceptedAt) > refusalTimeout:
			return refusal
		default:
			t.setDetail(refusal.Error())
		}
		if !wakeup.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}

func describeError(err error) string {
	if err == nil {
		return ""
	}
	return "retrying: " + err.Error()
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

func (t *task) runStage(ctx context.Context, stage planner.Stage) error {
	t.phase = phaseApplying
	err := t.repeat(ctx, func(ctx context.Context, shard planner.Shard) (string, error) {
		if err := shard.CheckRecord(); err != nil {
			return "", err
		}
		if shard.IsLayoutOutdated() {
			return "the nodes follow a later layout than the store's; if this lasts, run `cascade recover-store`", nil
		}
		layout, err := stage.Apply(shard)
		if err != nil || layout.Equal(shard.Layout) {
			return "", err
		}
		if t.step.StoreID != "" && t.step.StoreID != shard.Record.StoreID {
			return "", fmt.Errorf("%w: a recovery; repeat the command if it is still needed", planner.ErrSuperseded)
		}
		return describeError(t.store.SwapLayout(ctx, shard.ID, layout)), nil
	})
	if err != nil {
		return err
	}
	t.phase = phaseChecking
	wakeup.Sleep(ctx, firstCheckDelay)
	// switched is the result of the last switchover. The record learns of it later.
	var switched nodeapi.SwitchoverResult
	return t.repeat(ctx, func(ctx context.Context, shard planner.Shard) (string, error) {
		progress, err := stage.Check(shard)
		if err == nil && progress == (planner.Progress{}) && t.request.Kind == adminapi.KindSwitchover && t.step.Successor != "" {
			t.adoptSuccessor(shard.Record.Primary) // A failover may have preceded the switchover.
		}
		if err != nil || progress.Successor == "" {
			return progress.Pending, err
		}
		if shard.Record.PrimaryEpoch < switched.Epoch {
			return progress.Pending, nil
		}
		if switched.Primary == progress.Successor && t.isSuccessorFixed() {
			return "", fmt.Errorf("%s was the primary, and %s has replaced it: %w", progress.Successor, shard.Record.Primary, planner.ErrSuperseded)
		}
		t.setDetail(progress.Pending)
		result, err := t.switchOver(ctx, shard.Shard, progress.Successor)
		switch {
		case t.isRefusalOutdated(ctx, shard.Shard, err):
			return shard.Record.Primary + " is no longer the primary; waiting for the store to name its successor", nil
		case isSwitchoverUnstarted(err) && !t.isSuccessorFixed() && !t.hasFailedSwitchover:
			// The primary has held no request, and accepts once a voter has caught up.
			return fmt.Sprintf("waiting for primary=%s: %v", shard.Record.Primary, err), nil
		case jsonhttp.IsRefusal(err):
			return "", fmt.Errorf("primary=%s refused the switchover: %w", shard.Record.Primary, err)
		case err != nil:
			return describeError(err), nil
		}
		switched = result
		t.adoptSuccessor(result.Primary)
		return progress.Pending, nil
	})
}

func isSwitchoverUnstarted(err error) bool {
	return jsonhttp.IsRefusal(err) && strings.HasPrefix(err.Error(), protocol.ErrSwitchoverRefused.Error())
}

// isRefusalOutdated reports whether the primary of stored has started no switchover, and no longer leads that epoch.
// Its refusal then says nothing of the present primary, which a slow store may name only after refusalTimeout.
func (t *task) isRefusalOutdated(ctx context.Context, stored topology.Shard, refusal error) bool {
	if !isSwitchoverUnstarted(refusal) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	status, err := t.nodes.PollStatus(ctx, stored.Layout.Nodes[stored.Record.Primary].AdminAddress, time.Now())
	return err == nil && (status.Role != shard.RolePrimary || status.PrimaryEpoch != stored.Record.PrimaryEpoch)
}

// isSuccessorFixed reports whether only the planned successor serves the request's purpose.
func (t *task) isSuccessorFixed() bool {
	return t.request.To != "" || t.request.Kind == adminapi.KindRebalance
}

// switchOver hands over to successor or, if the primary refuses it and any
// voter will do, to the one that the primary finds best.
func (t *task) switchOver(ctx context.Context, shard topology.Shard, successor string) (nodeapi.SwitchoverResult, error) {
	ctx, cancel := context.WithTimeout(ctx, switchoverTimeout)
	defer cancel()
	address := shard.Layout.Nodes[shard.Record.Primary].AdminAddress
	epoch := shard.Record.PrimaryEpoch
	requestSwitchover := func(target string) (nodeapi.SwitchoverResult, error) {
		result, err := t.nodes.Switchover(ctx, address, nodeapi.SwitchoverRequest{Target: target, Epoch: epoch})
		if jsonhttp.IsRefusal(err) && !isSwitchoverUnstarted(err) {
			t.hasFailedSwitchover, epoch = true, 0 // The primary has canceled it by starting a new epoch.
		}
		return result, err
	}
	result, err := requestSwitchover(successor)
	if jsonhttp.IsRefusal(err) && !t.isSuccessorFixed() {
		return requestSwitchover("")
	}
	return result, err
}

// adoptSuccessor corrects the step if another voter than the planned one took over.
func (t *task) adoptSuccessor(primary string) {
	if t.step.Successor != primary {
		t.step.Successor = primary
		t.step.Changes = append(slices.Clip(t.step.Changes), primary+" became the primary instead")
	}
}
