package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/metadata"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/topology"
)

const (
	// forkTimeout bounds a call that commits one frame. Its repetition gets the same result.
	forkTimeout = 3 * time.Second
	// copyHealthAge limits the polls of a child's nodes, which may copy for hours.
	copyHealthAge = 200 * time.Millisecond
)

// formatSplitID is the same for every leader that runs the operation, and differs for an operation that reuses its ID.
func formatSplitID(startedAt time.Time, source int) string {
	return formatStoreNonce(startedAt) + "-" + strconv.Itoa(source)
}

// splitShard starts the step's split unless an earlier leader has, and takes it to its end.
func (t *task) splitShard(ctx context.Context) error {
	if err := t.repeat(ctx, t.startSplit); err != nil {
		return err
	}
	t.phase = phaseCopying
	return t.repeat(ctx, func(ctx context.Context, _ planner.Shard) (string, error) {
		state, pending, err := t.advanceSplit(ctx, t.step.Split.Child)
		switch {
		case err != nil:
			return planner.DescribeRetry(err), nil
		case state == nil || state.ID != formatSplitID(t.startedAt, t.step.Shard) && state.Fork == nil:
			return "", fmt.Errorf("%w: the store has lost the split", planner.ErrSuperseded)
		case state.IsCanceled():
			return "", fmt.Errorf("%w: %s", planner.ErrSplitCanceled, state.CancelReason)
		case state.Fork != nil && t.step.Split.Fork != state.Fork.Last:
			t.step.Split = new(*t.step.Split) // Another goroutine stores the published one.
			t.step.Split.Fork = state.Fork.Last
			t.publish()
		}
		if state.Phase == topology.SplitDone { // watchSplits detaches the child, if that must wait.
			return "", nil
		}
		return pending, nil
	})
}

// advanceSplit takes the steps that the split of childID can take now. It returns its state, and what it then waits for.
func (c *controller) advanceSplit(ctx context.Context, childID int) (state *topology.SplitState, pending string, err error) {
	for {
		view, operation, err := c.observeSplit(ctx, childID)
		if state = view.Child.Layout.Split; err != nil {
			return state, "", err
		}
		c.announceStore(ctx, view.Child)
		action := view.Advance()
		if action.IsFork || action.IsAbort {
			result, err := c.callSource(ctx, view, action)
			if err != nil {
				return state, action.Pending + ": " + planner.DescribeRetry(err), nil
			}
			action = view.ApplyResult(result)
		}
		if action.Layout == nil {
			return state, action.Pending, nil
		}
		if err := c.storeSplit(ctx, view.Child, action, operation); err != nil && !errors.Is(err, metadata.ErrConflict) {
			return state, "", err
		}
	}
}

// announceStore tells the empty nodes of a child without slots, which the monitor omits, where a standby group's store is.
func (c *controller) announceStore(ctx context.Context, child planner.Shard) {
	for id, node := range child.Layout.Nodes {
		if child.Layout.Split.AwaitsFork() && child.NeedsStoreAddress(id) {
			if err := c.fenceReturningNode(ctx, child, node); err != nil {
				c.Logger.Warn("a node of a new shard did not adopt the store; the next round retries", "node", id, "error", err)
			}
		}
	}
}

// observeSplit also returns the document of the split's operation, if that was needed.
func (c *controller) observeSplit(ctx context.Context, childID int) (view planner.SplitView, operation metadata.Document, err error) {
	child, err := c.store.ReadShard(ctx, childID)
	state := child.Layout.Split
	if view.Child.Shard = child; err != nil || !child.Layout.HasSplitSteps() {
		return view, operation, err
	}
	source, err := c.fleet.readOne(ctx, state.Source)
	if err == nil && state.AwaitsFork() {
		operation, view.EndReason, err = c.readSplitOperation(ctx, *state)
	}
	if err != nil {
		return view, operation, err
	}
	view.Source = c.observer.recall(fleet{state.Source: source})[0]
	observed := c.observer.observeEach(ctx, fleet{state.Source: source, childID: child}, func(node topology.NodeSpec) time.Duration {
		switch {
		case node.Shard == childID && state.Phase == topology.SplitForked:
			return 0
		case node.Shard == childID || node.ID == source.Record.Primary || state.AwaitsFork() && !view.HasReportedSplit(node.ID):
			return copyHealthAge
		}
		return monitoredHealthAge
	})
	view.Source, view.Child, view.Now = observed[0], observed[1], time.Now()
	return view, operation, nil
}

// readSplitOperation returns the operation of state, and the reason why that no longer asks for the split, if any.
func (c *controller) readSplitOperation(ctx context.Context, state topology.SplitState) (document metadata.Document, endReason string, err error) {
	if document, err = c.store.ReadDocument(ctx, operationsPrefix+state.OperationID); err != nil || document.Revision == 0 {
		return document, "its operation has ended", err
	}
	operation, err := decodeOperation(document)
	if !isRunningSplit(operation, state) {
		endReason = cmp.Or(operation.Result, "its operation has ended")
	}
	return document, endReason, err
}

func isRunningSplit(operation adminapi.Operation, state topology.SplitState) bool {
	return operation.State == adminapi.StateRunning && formatSplitID(operation.StartedAt, state.Source) == state.ID &&
		slices.ContainsFunc(operation.Steps, func(step adminapi.Step) bool { return step.Shard == state.Source && !isFinished(step) })
}

func (c *controller) callSource(ctx context.Context, view planner.SplitView, action planner.SplitAction) (split.Result, error) {
	if action.IsFork {
		if err := c.requireChildBackup(ctx, view); err != nil {
			return split.Result{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, forkTimeout)
	defer cancel()
	call := c.nodes.Fork
	if action.IsAbort {
		call = c.nodes.AbortSplit
	}
	return call(ctx, view.Source.Layout.Nodes[view.Source.Record.Primary].AdminAddress, view.Child.Layout.Split.Split)
}

// storeSplit stores the layout of action. A cancellation of operation therefore precedes SplitForking, or follows it.
func (c *controller) storeSplit(ctx context.Context, child planner.Shard, action planner.SplitAction, operation metadata.Document) (err error) {
	if action.Layout.Split.Phase == topology.SplitForking && operation.Revision != 0 {
		err = c.store.SwapLayoutIfUnchanged(ctx, child.ID, *action.Layout, operation)
	} else {
		err = c.store.SwapLayout(ctx, child.ID, *action.Layout)
	}
	if err == nil && action.Event != "" {
		c.reportSplit(ctx, action.Layout.Split.Split, action.Event, action.Detail, action.Reason)
	}
	return err
}

func (c *controller) reportSplit(ctx context.Context, request split.Split, kind, detail, reason string) {
	c.Logger.Info(kind, "shard", request.Source, "child", request.Child, "detail", detail, "reason", reason)
	c.metrics.splitEvents.WithLabelValues(kind).Inc()
	c.audit.enqueue(adminapi.Event{Time: time.Now(), Kind: kind, Shards: []int{request.Source, request.Child}, Actor: c.self.ID, Detail: detail, Reason: reason})
	_ = c.audit.flush(ctx)        // The monitor repeats a failed write.
	_, _ = c.fleet.readEvery(ctx) // So does its next read.
	c.spares.changed.Notify()
}

// watchSplits makes the leader end the splits that no operation runs, until ctx ends.
func (c *controller) watchSplits(ctx context.Context) {
	for wakeup.Sleep(ctx, monitorInterval/2) {
		running, _ := c.operations.listRunning()
		var group sync.WaitGroup
		for id, stored := range c.fleet.getEvery() {
			state := stored.Layout.Split
			if !stored.Layout.HasSplitSteps() || !c.election.isLeader() || c.checkInCharge() != nil ||
				slices.ContainsFunc(running, func(operation adminapi.Operation) bool { return isRunningSplit(operation, *state) }) {
				continue
			}
			group.Go(func() {
				if _, _, err := c.advanceSplit(ctx, id); err != nil && ctx.Err() == nil {
					c.Logger.Warn("ending a split failed; the next round retries", "child", id, "error", err)
				}
			})
		}
		group.Wait()
	}
}

// findSplit returns the state of the split of source by the operation that started at startedAt, or nil.
func findSplit(every fleet, startedAt time.Time, source int) *topology.SplitState {
	for _, stored := range every {
		if state := stored.Layout.Split; state != nil && state.ID == formatSplitID(startedAt, source) {
			return state
		}
	}
	return nil
}

// describeCancellation says what the cancellation of operation id does. It refuses that of splits that have all forked.
func (c *controller) describeCancellation(ctx context.Context, id string) (string, error) {
	operation, err := c.operations.read(ctx, id)
	if err != nil || operation.Request.Kind != adminapi.KindSplitShard || operation.State != adminapi.StateRunning {
		return "the changes already made remain", err
	}
	every, err := c.fleet.readEvery(ctx)
	if err != nil {
		return "", err
	}
	if !slices.ContainsFunc(operation.Steps, func(step adminapi.Step) bool {
		state := findSplit(every, operation.StartedAt, step.Shard)
		return state == nil || state.Fork == nil
	}) {
		return "", jsonhttp.Errorf(http.StatusConflict, "%s cannot be canceled: the slots have moved, and it finishes by itself", operation.Summary)
	}
	return "a split is undone unless its log has forked, which `cascade events` shows", nil
}

func describeSplits(steps []adminapi.Step) string {
	if plan := steps[0].Split; len(steps) == 1 {
		return fmt.Sprintf("shard %d has slots %s", plan.Child, plan.Slots)
	}
	return fmt.Sprintf("split %d shards", len(steps))
}
