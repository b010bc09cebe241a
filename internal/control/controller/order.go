package controller

import (
	"context"
	"fmt"
	"slices"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/topology"
)

func isRecovery(request adminapi.Request) bool {
	return planner.GetOperation(request).Procedure == planner.ProcedureRecovery
}

// listAcceptedAfter returns the operations, finished or not, that were accepted after the one with sequence.
func (s *operationStore) listAcceptedAfter(sequence int64) (operations []adminapi.Operation) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, operation := range s.index {
		if operation.Sequence > sequence && operation.State != adminapi.StateRefused {
			operations = append(operations, operation)
		}
	}
	return operations
}

// checkSuperseded returns planner.ErrSuperseded if a later operation conflicts with this one on a shard.
func (e *execution) checkSuperseded(shardID int, layout topology.Layout) error {
	changesShard := func(step adminapi.Step) bool { return step.Shard == shardID && len(step.Changes) > 0 }
	for _, later := range e.operations.listAcceptedAfter(e.sequence) {
		if planner.IsConflicting(e.request, later.Request, shardID, layout) && (!isRecovery(later.Request) || slices.ContainsFunc(later.Steps, changesShard)) {
			return fmt.Errorf("%w: %s", planner.ErrSuperseded, later.Summary)
		}
	}
	return nil
}

// runAttempt calls try unless the task is superseded. It registers the attempt before
// that check, so a later operation is either seen by it or waits for it.
func (t *task) runAttempt(ctx context.Context, shard planner.Shard, try attempt) (string, error) {
	done := make(chan struct{})
	t.attempts.Store(t, runningAttempt{t.request, t.sequence, shard.ID, shard.Layout, done})
	defer close(done)
	defer t.attempts.Delete(t)
	if err := t.checkSuperseded(shard.ID, shard.Layout); err != nil {
		return "", err
	}
	return try(ctx, shard)
}

// runningAttempt is a value of controller.attempts.
type runningAttempt struct {
	request  adminapi.Request
	sequence int64
	shardID  int
	layout   topology.Layout
	done     <-chan struct{}
}

// waitForSuperseded returns once no earlier operation that conflicts with the task can change its shard.
func (t *task) waitForSuperseded(ctx context.Context) {
	for _, value := range t.attempts.Range {
		other, _ := value.(runningAttempt)
		if other.sequence < t.sequence && other.shardID == t.step.Shard && planner.IsConflicting(other.request, t.request, other.shardID, other.layout) {
			select {
			case <-other.done:
			case <-ctx.Done():
			}
		}
	}
}
