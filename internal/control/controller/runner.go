package controller

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
)

const (
	// maxConcurrentSteps limits the shards that one operation changes at a time. A step that waits for a copy does not count.
	maxConcurrentSteps = 8
	// progressInterval limits how often an operation's progress is stored.
	progressInterval = 250 * time.Millisecond
)

// runOperations runs every unfinished operation, those of an earlier leader
// included, until ctx ends.
func (c *controller) runOperations(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	cancels := make(map[string]context.CancelFunc)
	for {
		running, changed := c.operations.listRunning()
		for id, cancel := range cancels {
			if !slices.ContainsFunc(running, func(operation adminapi.Operation) bool { return operation.Request.ID == id }) {
				cancel()
				delete(cancels, id)
			}
		}
		for _, operation := range running {
			if id := operation.Request.ID; cancels[id] == nil {
				operationContext, cancel := context.WithCancel(ctx)
				cancels[id] = cancel
				group.Go(func() { c.runOperation(operationContext, id) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
	}
}

// execution is an operation that this controller is running.
type execution struct {
	*controller
	request   adminapi.Request
	startedAt time.Time
	sequence  int64

	// stepSlots is held by each step that counts towards maxConcurrentSteps.
	stepSlots *semaphore.Weighted

	fenced fencedShards

	mutex sync.Mutex
	steps []adminapi.Step
	// isChanged is true if steps may differ from the stored ones.
	isChanged bool
}

// runOperation runs the unfinished steps of operation id and stores the result.
// If ctx ends first it leaves the operation to the next leader.
func (c *controller) runOperation(ctx context.Context, id string) {
	// The index may be behind the store, and hold an operation that has finished.
	operation, err := c.operations.read(ctx, id)
	for err != nil && wakeup.Sleep(ctx, progressInterval) {
		operation, err = c.operations.read(ctx, id)
	}
	if operation.State != adminapi.StateRunning {
		return
	}
	e := &execution{controller: c, request: operation.Request, startedAt: operation.StartedAt, sequence: operation.Sequence, steps: operation.Steps}
	c.discoverSpareMembers(ctx, operation.Request)
	stepsDone := make(chan struct{})
	go func() {
		defer close(stepsDone)
		e.runSteps(ctx)
	}()
	for isRunning := true; isRunning; {
		select {
		case <-stepsDone:
			isRunning = false
		case <-time.After(progressInterval):
			e.saveProgress(ctx)
		}
	}
	var failure error
	if planner.GetOperation(e.request).PreparesShutdown {
		failure = e.confirmShutdown(ctx)
	}
	if ctx.Err() == nil {
		c.invalidateStoreCopies(ctx, e.steps)
	}
	for ctx.Err() == nil {
		// The final write must not be cut short by the cancellation that it causes.
		operation, err = c.operations.update(context.WithoutCancel(ctx), id, func(operation *adminapi.Operation) { e.finish(operation, failure) })
		if err == nil {
			c.recordOperation(operation)
			return
		}
		wakeup.Sleep(ctx, progressInterval)
	}
}

func (e *execution) runSteps(ctx context.Context) {
	stepContext, cancel := context.WithDeadline(ctx, e.startedAt.Add(e.request.GetTimeout()))
	defer cancel()
	var group errgroup.Group
	if e.stepSlots = semaphore.NewWeighted(maxConcurrentSteps); planner.GetOperation(e.request).StartsAllSteps {
		e.stepSlots = semaphore.NewWeighted(int64(len(e.steps)))
	}
	for index, step := range slices.Clone(e.steps) {
		if step.State == adminapi.StateSucceeded || step.State == adminapi.StateFailed {
			continue
		}
		task := &task{execution: e, index: index, step: step}
		task.acquireSlot(stepContext)
		group.Go(func() error {
			defer task.releaseSlot()
			err := stepContext.Err()
			if err == nil {
				task.step.State = adminapi.StateRunning
				task.publish()
				err = task.run(stepContext)
			}
			switch {
			case ctx.Err() != nil:
				return nil
			case err == nil:
				task.step.State, task.step.Detail = adminapi.StateSucceeded, ""
			case stepContext.Err() != nil:
				task.step.State = adminapi.StateFailed
				task.step.Detail = strings.TrimSuffix(fmt.Sprintf("timeout=%v expired: %s", e.request.GetTimeout(), task.step.Detail), ": ")
			default:
				task.step.State, task.step.Detail = adminapi.StateFailed, err.Error()
			}
			task.publish()
			return nil
		})
	}
	_ = group.Wait() // Each step holds its own error, and the others go on.
}

// saveProgress stores the steps if they changed. Progress only informs, and
// saves a later leader from repeating steps, so a failure is left to the next call.
func (e *execution) saveProgress(ctx context.Context) {
	e.mutex.Lock()
	steps, isChanged := slices.Clone(e.steps), e.isChanged
	e.isChanged = false
	e.mutex.Unlock()
	if !isChanged {
		return
	}
	if _, err := e.operations.update(ctx, e.request.ID, func(operation *adminapi.Operation) { operation.Steps = steps }); err != nil {
		e.mutex.Lock()
		e.isChanged = true
		e.mutex.Unlock()
	}
}

// finish sets operation's outcome from the finished steps and from failure, which concerns no shard.
func (e *execution) finish(operation *adminapi.Operation, failure error) {
	var failures []error
	var changed []adminapi.Step
	for _, step := range e.steps {
		if step.State == adminapi.StateFailed {
			failures = append(failures, fmt.Errorf("shard=%d: %s", step.Shard, step.Detail))
		}
		if len(step.Changes) > 0 {
			changed = append(changed, step)
		}
	}
	operation.Steps, operation.State = e.steps, adminapi.StateSucceeded
	switch describeResult := getProcedure(e.request).describeResult; {
	case len(failures) > 0:
		operation.State, operation.Result = adminapi.StateFailed, planner.JoinErrors(failures).Error()
	case failure != nil:
		operation.State, operation.Result = adminapi.StateFailed, failure.Error()
	case planner.GetOperation(e.request).PreparesShutdown:
		operation.Result = e.describeDrained(e.request.Target, e.steps)
	case describeResult != nil:
		operation.Result = describeResult(e.steps)
	case len(changed) == 0:
		operation.Result = "nothing to change"
	case len(changed) == 1:
		operation.Result = strings.Join(changed[0].Changes, "; ")
	default:
		operation.Result = fmt.Sprintf("changed %d shards", len(changed))
	}
}
