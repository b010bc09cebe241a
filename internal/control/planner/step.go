package planner

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

// RefusalTimeout is how long a request or a running step may stay unsafe before it fails.
// It outlasts a failover or a poll that timed out.
const RefusalTimeout = 3 * time.Second

// IsFinalRefusal reports whether refusal ends a step whose attempts have all been refused for duration.
func IsFinalRefusal(refusal error, duration time.Duration) bool {
	return errors.Is(refusal, ErrSuperseded) || errors.Is(refusal, ErrSplitCanceled) || refusal != nil && duration > RefusalTimeout
}

// Action is what a StageRunner needs next. It is zero once the present phase is complete.
type Action struct {
	// Layout, unless nil, must be stored by compare-and-swap. The phase is complete if that succeeds.
	Layout *topology.Layout
	// Switchover, unless nil, must be sent to the shard's primary, and its outcome passed to HandleSwitchover.
	Switchover *nodeapi.SwitchoverRequest
	// Pending says what the step waits for.
	Pending string
}

// SwitchoverOutcome is the primary's answer to Action.Switchover.
type SwitchoverOutcome struct {
	Result nodeapi.SwitchoverResult
	Err    error
	// Status is that of the same node after nodeapi.IsSwitchoverUnstarted(Err), or nil if it does not answer.
	Status *shard.Status
}

// StageRunner decides how one step passes through its stages, without I/O. Each stage has two phases: the first
// stores its layout, and the second waits for its effect. The controller and the simulator call Advance with the
// shard's present state, and carry out the Action. An error is a refusal, which IsFinalRefusal judges.
type StageRunner struct {
	request adminapi.Request
	step    *adminapi.Step
	// stages starts with the present one.
	stages     []Stage
	isChecking bool
	// switched is the result of the stage's last switchover. The record learns of it later.
	switched nodeapi.SwitchoverResult
	// hasFailedSwitchover is true once a switchover has started and failed. Each one holds requests, so the step repeats it only for RefusalTimeout.
	hasFailedSwitchover bool
}

// NewStageRunner returns a runner of stages, which are those of step. It corrects step if another voter than the planned one takes over.
func NewStageRunner(request adminapi.Request, step *adminapi.Step, stages []Stage) *StageRunner {
	return &StageRunner{request: request, step: step, stages: stages}
}

// IsDone reports whether every stage is complete.
func (r *StageRunner) IsDone() bool { return len(r.stages) == 0 }

// IsChecking reports whether the present stage's layout is stored.
func (r *StageRunner) IsChecking() bool { return r.isChecking }

// IsWaitingForCopy reports whether the present phase only waits for new nodes, which may take hours.
func (r *StageRunner) IsWaitingForCopy() bool { return r.isChecking && r.stages[0].waitsForCopy }

// CompletePhase starts the next phase.
func (r *StageRunner) CompletePhase() {
	if r.isChecking {
		r.stages, r.switched = r.stages[1:], nodeapi.SwitchoverResult{}
	}
	r.isChecking = !r.isChecking
}

// Advance returns what the present phase needs on shard.
func (r *StageRunner) Advance(shard Shard) (Action, error) {
	if r.isChecking {
		return r.checkStage(shard)
	}
	if err := shard.CheckRecord(); err != nil {
		return Action{}, err
	}
	if shard.IsLayoutOutdated() {
		return Action{Pending: "the nodes follow a later layout than the store's; if this lasts, run `cascade recover-store`"}, nil
	}
	layout, err := r.stages[0].Apply(shard)
	if err != nil || layout.Equal(shard.Layout) {
		return Action{}, err
	}
	if r.step.StoreID != "" && r.step.StoreID != shard.Record.StoreID {
		return Action{}, fmt.Errorf("%w: a recovery; repeat the command if it is still needed", ErrSuperseded)
	}
	// Another operation may have changed the voters since the request was checked.
	if err := checkRegionRule(shard, r.predictLayout(shard)); err != nil {
		return Action{}, err
	}
	return Action{Layout: &layout}, nil
}

// predictLayout returns shard after the edits of the remaining stages. A stage whose edit fails reports that when it runs.
func (r *StageRunner) predictLayout(shard Shard) Shard {
	for _, stage := range r.stages {
		if edited, err := stage.editCopy(shard); err == nil {
			shard = edited
		}
	}
	return shard
}

func (r *StageRunner) checkStage(shard Shard) (Action, error) {
	progress, err := r.stages[0].Check(shard)
	if err == nil && progress == (Progress{}) && GetOperation(r.request).reportsSuccessor && r.step.Successor != "" {
		r.adoptSuccessor(shard.Record.Primary) // A failover may have preceded the switchover.
	}
	if err != nil || progress.Successor == "" || shard.Record.PrimaryEpoch < r.switched.Epoch {
		return Action{Pending: progress.Pending}, err
	}
	if r.switched.Primary == progress.Successor && r.isSuccessorFixed() {
		return Action{}, fmt.Errorf("%s was the primary, and %s has replaced it: %w", progress.Successor, shard.Record.Primary, ErrSuperseded)
	}
	return Action{Switchover: &nodeapi.SwitchoverRequest{Target: progress.Successor, Epoch: shard.Record.PrimaryEpoch}, Pending: progress.Pending}, nil
}

// HandleSwitchover returns what follows sent, an Action with a Switchover for stored. If the primary refuses
// the planned successor and any voter will do, that is a switchover to the one that the primary finds best.
func (r *StageRunner) HandleSwitchover(stored Shard, sent Action, outcome SwitchoverOutcome) (Action, error) {
	primary, err := stored.Record.Primary, outcome.Err
	isRefused, isUnstarted := jsonhttp.IsRefusal(err), nodeapi.IsSwitchoverUnstarted(err)
	epoch := sent.Switchover.Epoch
	if isRefused && !isUnstarted {
		r.hasFailedSwitchover, epoch = true, 0 // The primary has canceled it by starting a new epoch.
	}
	switch status := outcome.Status; {
	case isRefused && sent.Switchover.Target != "" && !r.isSuccessorFixed():
		return Action{Switchover: &nodeapi.SwitchoverRequest{Epoch: epoch}, Pending: sent.Pending}, nil
	case isUnstarted && status != nil && (status.Role != shard.RolePrimary || status.PrimaryEpoch != stored.Record.PrimaryEpoch):
		// The refusal says nothing of the present primary, which a slow store may name only after RefusalTimeout.
		return Action{Pending: primary + " is no longer the primary; waiting for the store to name its successor"}, nil
	case isUnstarted && !r.isSuccessorFixed() && !r.hasFailedSwitchover:
		// The primary has held no request, and accepts once a voter has caught up.
		return Action{Pending: fmt.Sprintf("waiting for primary=%s: %v", primary, err)}, nil
	case isRefused:
		return Action{}, fmt.Errorf("primary=%s refused the switchover: %w", primary, err)
	case err != nil:
		return Action{Pending: DescribeRetry(err)}, nil
	}
	r.switched = outcome.Result
	r.adoptSuccessor(outcome.Result.Primary)
	return Action{Pending: sent.Pending}, nil
}

// DescribeRetry returns what a step waits for after a request has failed with err, or "" if err is nil.
func DescribeRetry(err error) string {
	if err == nil {
		return ""
	}
	return "retrying: " + err.Error()
}

// isSuccessorFixed reports whether only the planned successor serves the request's purpose.
func (r *StageRunner) isSuccessorFixed() bool {
	return r.request.To != "" || GetOperation(r.request).balancesPrimaries
}

func (r *StageRunner) adoptSuccessor(primary string) {
	if r.step.Successor != primary {
		r.step.Successor = primary
		r.step.Changes = append(slices.Clip(r.step.Changes), primary+" became the primary instead")
	}
}
