// Package rollout restarts a cluster's processes a few at a time, through the
// admin API and a command of the operator's. It stops at the first failed step.
package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/topology"
)

const (
	pollInterval = 100 * time.Millisecond
	// planTimeout outlasts a failover, and yet refuses an unsafe step promptly.
	planTimeout = 15 * time.Second
)

// Kind is the subcommand that a step's processes run.
type Kind string

// The kinds, in the order of their steps.
const (
	KindController Kind = "controller"
	KindNode       Kind = "node"
)

// Step restarts one controller, or all nodes of one host.
type Step struct {
	Kind Kind     `json:"kind"`
	Host string   `json:"host"`
	IDs  []string `json:"ids"`
	// SkippedIDs did not answer when the step was planned. The step does not wait for them.
	SkippedIDs []string `json:"skipped_ids,omitempty"`
	// isStoreExposed is true if a controller is down, so that the store may not spare all of Host.
	isStoreExposed bool
}

// GetName returns what selects the step in Rollout.From.
func (s Step) GetName() string {
	if s.Kind == KindController {
		return slices.Concat(s.IDs, s.SkippedIDs)[0]
	}
	return s.Host
}

// listDrainTargets leaves out the spare nodes, and the skipped nodes, for which an undrain would wait.
func (s Step) listDrainTargets(current observation) []string {
	if members := current.selectMembers(s.IDs); len(members) == 0 || len(current.selectMembers(s.SkippedIDs)) > 0 || s.isStoreExposed {
		return members
	}
	return []string{s.Host}
}

func (s Step) String() string {
	return fmt.Sprintf("%s %s on %s", s.Kind, strings.Join(s.IDs, " "), s.Host)
}

// Controller locates one controller. Those of one Group share a store.
type Controller struct{ ID, Group, Host, URL string }

// Rollout describes a rolling restart.
type Rollout struct {
	Admin       *adminapi.Client
	HTTPClient  *http.Client
	Controllers []Controller
	// Only, unless empty, selects the steps of one kind.
	Only Kind
	// From, unless empty, is the name of the first step.
	From string
	// Timeout bounds each phase of a step.
	Timeout time.Duration
	// Restart runs the operator's command.
	Restart func(context.Context, Step) error
	// Report receives a line as each phase starts.
	Report func(line string)
}

// Plan returns the steps, if the cluster can spare the processes of each.
func (r Rollout) Plan(ctx context.Context) (steps []Step, err error) {
	r.Timeout = min(r.Timeout, planTimeout)
	current, err := r.waitUntil(ctx, func(current observation) (err error) {
		steps = r.listSteps(current)
		for _, step := range steps {
			err = cmp.Or(err, current.checkSafety(step))
		}
		return err
	})
	if err == nil {
		err = r.checkPlan(ctx, current, steps)
	}
	if err != nil {
		return nil, fmt.Errorf("nothing was restarted: %w", err)
	}
	return steps, nil
}

func (r Rollout) checkPlan(ctx context.Context, current observation, steps []Step) error {
	if len(steps) == 0 {
		return fmt.Errorf("no step has the controller or host name=%q", r.From)
	}
	for _, status := range current.shards {
		if status.FormatVersion != 0 && status.FormatVersion < shard.MinFormatVersion {
			return fmt.Errorf("shard=%d has format_version=%d, and this build runs only at format_version=%d or later; upgrade to 0.4.0 first, or stop the whole cluster for the upgrade",
				status.ID, status.FormatVersion, shard.MinFormatVersion)
		}
	}
	for _, split := range current.splits {
		if split.Phase != topology.SplitCanceled && split.Phase != topology.SplitDone && r.Only != KindController {
			return fmt.Errorf("the split of shard=%d is %s, and its new nodes cannot be drained; wait for operation=%s, or cancel it", split.Source, split.Phase, split.Operation)
		}
	}
	if skippedIDs := current.selectMembers(steps[0].SkippedIDs); r.From != "" && len(skippedIDs) > 0 {
		// Whatever stopped it in the last run could stop the next process too.
		return fmt.Errorf("%w; start it, or continue from the next step", current.processes[skippedIDs[0]].failure)
	}
	for _, step := range steps {
		if step.Kind != KindNode {
			continue
		}
		if err := current.checkUndrained(step); err != nil {
			return err
		}
		for _, target := range step.listDrainTargets(current) {
			if _, err := r.Admin.Submit(ctx, adminapi.Request{Kind: adminapi.KindDrain, Target: target, DryRun: true}); err != nil {
				return err
			}
		}
	}
	return nil
}

// listSteps returns the steps that Only and From select.
func (r Rollout) listSteps(current observation) (steps []Step) {
	addToLastStep := func(id string) {
		if last := &steps[len(steps)-1]; current.processes[id].failure == nil {
			last.IDs = append(last.IDs, id)
		} else {
			last.SkippedIDs = append(last.SkippedIDs, id)
		}
	}
	for _, controller := range r.Controllers {
		steps = append(steps, Step{Kind: KindController, Host: controller.Host, IDs: []string{}})
		addToLastStep(controller.ID)
	}
	isControllerDown := slices.ContainsFunc(steps, func(step Step) bool { return len(step.SkippedIDs) > 0 })
	nodes := current.listNodes()
	slices.SortStableFunc(nodes, func(a, b adminapi.NodeProcess) int { return strings.Compare(a.Host, b.Host) })
	for index, node := range nodes {
		if index == 0 || node.Host != nodes[index-1].Host {
			hasController := slices.ContainsFunc(r.Controllers, func(controller Controller) bool { return controller.Host == node.Host })
			steps = append(steps, Step{Kind: KindNode, Host: node.Host, IDs: []string{}, isStoreExposed: isControllerDown && hasController})
		}
		addToLastStep(node.ID)
	}
	steps = slices.DeleteFunc(steps, func(step Step) bool { return r.Only != "" && step.Kind != r.Only })
	if first := slices.IndexFunc(steps, func(step Step) bool { return r.From == "" || step.GetName() == r.From }); first >= 0 {
		return steps[first:]
	}
	return nil
}

// Run executes steps in order, and starts none after a failed one.
func (r Rollout) Run(ctx context.Context, steps []Step) error {
	for index, step := range steps {
		remedy := fmt.Sprintf("continue with --from %s", step.GetName())
		var before observation
		for _, phase := range r.listPhases(step, steps, &before) {
			r.Report(fmt.Sprintf("[%d/%d] %s: %s", index+1, len(steps), step.GetName(), phase.name))
			if err := phase.run(ctx); err != nil {
				if step.Kind == KindNode && len(step.listDrainTargets(before)) > 0 {
					remedy = fmt.Sprintf("run `cascade undrain %s`, and %s", step.Host, remedy)
				}
				return fmt.Errorf("stopped at %s: %s: %w; correct that, %s", step, phase.name, err, remedy)
			}
		}
	}
	return nil
}

type phase struct {
	name string
	run  func(context.Context) error
}

// listPhases returns phases of which the first sets before. A spare node may have joined a shard since the plan.
func (r Rollout) listPhases(step Step, plan []Step, before *observation) []phase {
	check := phase{"check that the step is safe", func(ctx context.Context) (err error) {
		*before, err = r.waitUntil(ctx, func(current observation) error {
			return cmp.Or(current.checkRunning(plan...), current.checkSafety(step))
		})
		return cmp.Or(err, before.checkUndrained(step))
	}}
	restart := phase{"run the command", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		if err := r.Restart(ctx, step); err != nil {
			return errors.Join(err, ctx.Err())
		}
		return nil
	}}
	wait := phase{"wait for the restarted processes", func(ctx context.Context) error {
		_, err := r.waitUntil(ctx, func(current observation) error { return current.checkRestarted(step, *before) })
		return err
	}}
	switch {
	case len(step.IDs) == 0:
		return nil
	case step.Kind == KindController:
		return []phase{check, restart, wait}
	}
	return []phase{check, r.buildOperation(adminapi.KindDrain, step, before), restart, wait, r.buildOperation(adminapi.KindUndrain, step, before)}
}

func (r Rollout) buildOperation(kind adminapi.Kind, step Step, before *observation) phase {
	return phase{string(kind), func(ctx context.Context) error {
		for _, target := range step.listDrainTargets(*before) {
			request := adminapi.Request{Kind: kind, Target: target, Reason: "rolling restart", TimeoutMs: r.Timeout.Milliseconds()}
			if _, err := r.Admin.Execute(ctx, request, nil); err != nil {
				return err
			}
		}
		return nil
	}}
}

// waitUntil returns the first observation that check accepts.
func (r Rollout) waitUntil(ctx context.Context, check func(observation) error) (observation, error) {
	for deadline := time.Now().Add(r.Timeout); ; {
		startedAt := time.Now()
		current, err := r.observeCluster(ctx)
		if err == nil {
			err = check(current)
		}
		if err == nil {
			return current, nil
		}
		if time.Now().After(deadline) {
			return current, fmt.Errorf("timeout=%v expired: %w", r.Timeout, err)
		}
		// A fleet's status is costly, so a slow one is requested less often.
		if !wakeup.Sleep(ctx, max(pollInterval, time.Since(startedAt))) {
			return current, errors.Join(ctx.Err(), err)
		}
	}
}
