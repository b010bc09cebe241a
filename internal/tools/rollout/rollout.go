// Package rollout restarts a cluster's processes a few at a time, through the
// admin API and a command of the operator's. It stops at the first failed step.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
)

const (
	pollInterval = 100 * time.Millisecond
	// planTimeout outlasts a passing warning, and yet refuses an unhealthy cluster promptly.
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
}

// GetName returns what selects the step in Rollout.From.
func (s Step) GetName() string {
	if s.Kind == KindController {
		return s.IDs[0]
	}
	return s.Host
}

func (s Step) String() string {
	return fmt.Sprintf("%s %s on %s", s.Kind, strings.Join(s.IDs, " "), s.Host)
}

// Controller locates one controller.
type Controller struct{ ID, Host, URL string }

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

// Plan returns the steps, once the cluster is healthy and can spare each host.
func (r Rollout) Plan(ctx context.Context) ([]Step, error) {
	r.Timeout = min(r.Timeout, planTimeout)
	current, err := r.waitUntilHealthy(ctx, Step{}, observation{})
	if err != nil {
		return nil, fmt.Errorf("nothing was restarted, because the cluster is not healthy: %w", err)
	}
	steps := slices.DeleteFunc(r.listSteps(current.nodes), func(step Step) bool { return r.Only != "" && step.Kind != r.Only })
	first := slices.IndexFunc(steps, func(step Step) bool { return r.From == "" || step.GetName() == r.From })
	if first < 0 {
		return nil, fmt.Errorf("no step has the controller or host name=%q", r.From)
	}
	for _, step := range steps[first:] {
		if step.Kind == KindNode {
			if _, err := r.Admin.Submit(ctx, adminapi.Request{Kind: adminapi.KindDrain, Target: step.Host, DryRun: true}); err != nil {
				return nil, fmt.Errorf("nothing was restarted: %w", err)
			}
		}
	}
	return steps[first:], nil
}

func (r Rollout) listSteps(nodes []adminapi.NodeStatus) (steps []Step) {
	for _, controller := range r.Controllers {
		steps = append(steps, Step{KindController, controller.Host, []string{controller.ID}})
	}
	slices.SortStableFunc(nodes, func(a, b adminapi.NodeStatus) int { return strings.Compare(a.Host, b.Host) })
	for index, node := range nodes {
		if index == 0 || node.Host != nodes[index-1].Host {
			steps = append(steps, Step{Kind: KindNode, Host: node.Host})
		}
		last := &steps[len(steps)-1]
		last.IDs = append(last.IDs, node.ID)
	}
	return steps
}

// Run executes steps in order, and starts none after a failed one.
func (r Rollout) Run(ctx context.Context, steps []Step) error {
	for index, step := range steps {
		remedy := fmt.Sprintf("continue with --from %s", step.GetName())
		if step.Kind == KindNode {
			remedy = fmt.Sprintf("run `cascade undrain %s`, and %s", step.Host, remedy)
		}
		for _, phase := range r.listPhases(step) {
			r.Report(fmt.Sprintf("[%d/%d] %s: %s", index+1, len(steps), step.GetName(), phase.name))
			if err := phase.run(ctx); err != nil {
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

func (r Rollout) listPhases(step Step) []phase {
	var before observation
	check := phase{"check the cluster's health", func(ctx context.Context) (err error) {
		before, err = r.waitUntilHealthy(ctx, Step{}, observation{})
		return err
	}}
	restart := phase{"run the command", func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, r.Timeout)
		defer cancel()
		return errors.Join(r.Restart(ctx, step), ctx.Err())
	}}
	wait := phase{"wait for the restarted processes", func(ctx context.Context) error {
		_, err := r.waitUntilHealthy(ctx, step, before)
		return err
	}}
	if step.Kind == KindController {
		return []phase{check, restart, wait}
	}
	return []phase{check, r.buildOperation(adminapi.KindDrain, step.Host), restart, wait, r.buildOperation(adminapi.KindUndrain, step.Host)}
}

func (r Rollout) buildOperation(kind adminapi.Kind, host string) phase {
	return phase{string(kind), func(ctx context.Context) error {
		_, err := r.Admin.Execute(ctx, adminapi.Request{Kind: kind, Target: host, Reason: "rolling restart", TimeoutMs: r.Timeout.Milliseconds()}, nil)
		return err
	}}
}

// waitUntilHealthy also waits until the processes of restarted differ from those in before.
func (r Rollout) waitUntilHealthy(ctx context.Context, restarted Step, before observation) (observation, error) {
	for deadline := time.Now().Add(r.Timeout); ; {
		startedAt := time.Now()
		current, err := r.observeCluster(ctx)
		if err == nil {
			err = current.checkProcesses(restarted, before)
		}
		if err == nil || errors.Is(err, errDrained) {
			return current, err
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
