package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
)

// maxRunningOperationCount bounds the operations of all operators together.
const maxRunningOperationCount = 64

// submit plans request and, unless it is a dry run, stores it for the leader to
// run. A refusal is stored too, so that every controller that gets the same
// request ID gives the same answer, and the audit log shows the attempt.
func (c *controller) submit(ctx context.Context, request adminapi.Request, actor string) (adminapi.Operation, error) {
	if err := request.Validate(); err != nil {
		return adminapi.Operation{}, jsonhttp.Errorf(http.StatusBadRequest, "invalid request: %v", err)
	}
	operation := adminapi.Operation{Request: request, Actor: actor, Summary: request.String(), StartedAt: time.Now(), State: adminapi.StatePlanned}
	c.discoverSpareMembers(ctx, request)
	var err error
	for {
		var stored fleet
		if stored, err = c.fleet.readEvery(ctx); err != nil {
			return operation, err
		}
		children := filterShards(stored, false)
		if !isRecovery(request) { // The store may be an old copy, in which a shard has yet to get its slots.
			stored = filterShards(stored, true)
		}
		var shards []planner.Shard
		shards, err = c.observeRequestedShards(ctx, request, stored)
		if err == nil && isRecovery(request) && request.Shard != nil {
			shards = c.addPartners(ctx, request, stored, shards)
		}
		if err = cmp.Or(planner.CheckSplitConflict(request, shards, children), err); err == nil {
			operation.Steps, err = c.planSteps(ctx, request, shards, stored)
		}
		if standbyErr := c.checkStillInCharge(request, shards); err != nil && standbyErr != nil {
			return operation, standbyErr
		}
		isTransient := err != nil && slices.ContainsFunc(shards, planner.Shard.IsInTransition)
		if !isTransient || time.Since(operation.StartedAt) > planner.RefusalTimeout || !wakeup.Sleep(ctx, maxHealthAge) {
			break
		}
	}
	switch {
	case ctx.Err() != nil: // Nodes only seemed unreachable.
		return operation, ctx.Err()
	case err != nil:
		operation.State, operation.Result = adminapi.StateRefused, err.Error()
	case request.ExpectedPlan != "" && request.ExpectedPlan != hashPlan(operation.Steps):
		operation.State, operation.Result = adminapi.StateRefused, "the cluster has changed since the preview, and the request would now make other changes"
	case request.DryRun:
		operation.Plan = hashPlan(operation.Steps)
	default:
		operation.State = adminapi.StateRunning
	}

	if !request.DryRun {
		var isWritten bool
		if operation, isWritten, err = c.operations.write(ctx, operation); err != nil {
			return operation, err
		}
		if isWritten {
			c.recordOperation(operation)
		}
	}
	switch {
	case operation.Summary != request.String():
		return operation, jsonhttp.Errorf(http.StatusConflict, "operation id=%s already exists with another request: %s", request.ID, operation.Summary)
	case operation.State == adminapi.StateRefused:
		return operation, jsonhttp.Errorf(http.StatusConflict, "%s: refused: %s", operation.Summary, operation.Result)
	}
	return operation, nil
}

func hashPlan(steps []adminapi.Step) string {
	hash := xxh3.New()
	for _, step := range steps {
		fmt.Fprintf(hash, "%d %q\n", step.Shard, step.Changes)
	}
	return fmt.Sprintf("%016x", hash.Sum64())
}

// observeRequestedShards returns the shards that request concerns, with the health of their nodes.
func (c *controller) observeRequestedShards(ctx context.Context, request adminapi.Request, stored fleet) ([]planner.Shard, error) {
	ids, err := planner.SelectShards(request, stored)
	if err != nil {
		return nil, err
	}
	return c.observeForRequest(ctx, request, stored, ids), nil
}

func (c *controller) observeForRequest(ctx context.Context, request adminapi.Request, stored fleet, ids []int) []planner.Shard {
	if getProcedure(request).pollsUnreachable {
		c.observer.pollUnreachable(ctx, selectShards(stored, ids...))
	}
	shards := c.observer.observeEach(ctx, selectShards(stored, ids...), limitHealthAge(request, phasePlanning, stored))
	if isRecovery(request) {
		shards = c.observeConfiguredNodes(ctx, phasePlanning, shards...)
	}
	return shards
}

// planSteps returns the steps of request, or the reason for refusing it. With
// a refusal the steps name only the shards.
func (c *controller) planSteps(ctx context.Context, request adminapi.Request, shards []planner.Shard, stored fleet) ([]adminapi.Step, error) {
	steps := make([]adminapi.Step, len(shards))
	for index, shard := range shards {
		steps[index] = adminapi.Step{Shard: shard.ID, State: adminapi.StatePlanned, Epoch: shard.Record.PrimaryEpoch}
	}
	if running, _ := c.operations.listRunning(); len(running) >= maxRunningOperationCount && !request.DryRun {
		return steps, fmt.Errorf("running_count=%d operations are unfinished; wait, or cancel some", len(running))
	}

	procedure := getProcedure(request)
	if procedure.planSteps != nil {
		return steps, procedure.planSteps(c, ctx, request, steps, shards)
	}
	if procedure.planStep == nil {
		planned, err := planner.PlanSteps(request, shards, stored)
		if err == nil && planner.GetOperation(request).PreparesShutdown {
			err = c.checkStoreQuorum(ctx, request.Target, c.fleet.getLatest())
		}
		if err != nil {
			return steps, err
		}
		return planned, nil
	}
	return steps, c.planEachStep(ctx, request, steps, shards, procedure.planStep)
}

func (c *controller) planEachStep(ctx context.Context, request adminapi.Request, steps []adminapi.Step, shards []planner.Shard, planStep stepPlanner) error {
	var refusals []error
	var shardsToFence []planner.Shard
	for index, shard := range shards {
		if err := cmp.Or(c.checkNotChild(request, shard), planStep(c, ctx, request, &steps[index], shard)); err != nil {
			refusals = append(refusals, fmt.Errorf("shard=%d: %w", shard.ID, err))
		} else if steps[index].Recovery != nil {
			shardsToFence = append(shardsToFence, shard)
		}
	}
	if len(refusals) > 0 {
		return planner.JoinErrors(refusals)
	}
	if err := c.checkTakeover(ctx, request, shards, len(shardsToFence) > 0); err != nil {
		return err
	}
	_, err := c.probeHiddenPrimaries(ctx, shardsToFence...) // The step waits for the nodes that do not answer.
	return err
}

// cancel ends operation id, unless it has finished. The leader stops its steps.
func (c *controller) cancel(ctx context.Context, id, actor string) (adminapi.Operation, error) {
	outcome, err := c.describeCancellation(ctx, id)
	if err != nil {
		return adminapi.Operation{}, err
	}
	operation, err := c.operations.update(ctx, id, func(operation *adminapi.Operation) {
		operation.State, operation.Result = adminapi.StateCanceled, "canceled by "+actor+"; "+outcome
	})
	if err == nil {
		c.invalidateStoreCopies(ctx, operation.Steps)
	}
	return operation, err
}

// invalidateStoreCopies raises the layout revision of each shard in which an operation has ended without
// success. Nodes then refuse a restored copy of the store, in which the operation still runs.
func (c *controller) invalidateStoreCopies(ctx context.Context, steps []adminapi.Step) {
	for _, step := range steps {
		if step.State == adminapi.StateSucceeded || step.StoreID == "" {
			continue
		}
		stored, err := c.fleet.readOne(ctx, step.Shard)
		if err == nil {
			if shard := c.observer.observe(ctx, fleet{step.Shard: stored}, monitoredHealthAge)[0]; shard.CheckRecord() == nil && !shard.IsLayoutOutdated() {
				err = c.store.SwapLayout(ctx, shard.ID, shard.Layout)
			}
		}
		if err != nil && !errors.Is(err, metadata.ErrConflict) {
			c.Logger.Warn("cannot raise the layout revision after an unfinished operation", "shard", step.Shard, "error", err)
			return
		}
	}
}

func (c *controller) recordOperation(operation adminapi.Operation) {
	c.Logger.Info("operation "+string(operation.State), "operation", operation.Request.ID, "actor", operation.Actor,
		"request", operation.Summary, "result", operation.Result)
	if operation.State != adminapi.StateRunning {
		c.metrics.operations.WithLabelValues(string(operation.Request.Kind), string(operation.State)).Inc()
	}
}

// errNotWritable is the refusal of a request that needs a primary.
var errNotWritable = errors.New("the shard has no working primary")
