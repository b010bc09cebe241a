package rollout

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

const probeTimeout = 5 * time.Second

// observation describes the cluster's processes at one time.
type observation struct {
	controllers []adminapi.ControllerStatus
	// groups has the group of each controller.
	groups    map[string]string
	shards    []adminapi.ShardStatus
	spares    []adminapi.SpareStatus
	splits    []adminapi.SplitStatus
	processes map[string]process
}

// process is what a rollout needs to know of a controller or a node.
type process struct {
	// startedAt is zero for a spare node if it or the controller runs a release before 0.6.0.
	startedAt time.Time
	// isSpare is true for a node that serves no slots, and needs no drain.
	isSpare bool
	// failure says why the process does not answer, and delay why it does not serve at full speed.
	failure, delay error
}

func (r Rollout) observeCluster(ctx context.Context) (observation, error) {
	current := observation{groups: map[string]string{}, processes: map[string]process{}}
	for _, controller := range r.Controllers {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		status := adminapi.ProbeController(probeContext, r.HTTPClient, controller.ID, controller.URL+"/readyz")
		cancel()
		observed := process{startedAt: status.StartedAt}
		if status.Error != "" {
			observed.failure = fmt.Errorf("controller=%s is not ready: %s", controller.ID, status.Error)
		}
		current.groups[controller.ID] = controller.Group
		current.controllers, current.processes[controller.ID] = append(current.controllers, status), observed
	}
	status, err := r.Admin.GetStatus(ctx)
	current.shards, current.spares, current.splits = status.Shards, status.Spares, status.Splits
	for _, node := range current.listNodes() {
		if node.Member != nil {
			current.processes[node.ID] = describeNode(*node.Member)
		} else {
			current.processes[node.ID] = describeSpare(*node.Spare)
		}
	}
	return current, err
}

func describeSpare(spare adminapi.SpareStatus) process {
	observed := process{startedAt: spare.StartedAt, isSpare: true}
	if !spare.IsRunning && spare.State != adminapi.SpareFree { // A controller of release 0.5.0 reports only the state.
		observed.failure = fmt.Errorf("spare node=%s has state=%s and detail=%q", spare.ID, spare.State, spare.Detail)
	}
	return observed
}

func describeNode(node adminapi.NodeStatus) process {
	observed := process{startedAt: node.StartedAt}
	switch stateErr := fmt.Errorf("node=%s has state=%s and detail=%q", node.ID, node.State, node.Detail); {
	case node.State == adminapi.StateUnreachable:
		observed.failure = stateErr
	case node.State != shard.StateStreaming && node.State != shard.StateLeading:
		observed.delay = stateErr
	case node.Disk.IsWarming:
		observed.delay = fmt.Errorf("node=%s is still loading its filters and cache", node.ID)
	}
	return observed
}

func (o observation) listNodes() []adminapi.NodeProcess {
	return adminapi.Status{Shards: o.shards, Spares: o.spares}.ListProcesses()
}

// selectMembers returns those of ids that are not spare nodes.
func (o observation) selectMembers(ids []string) []string {
	return slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return o.processes[id].isSpare })
}

// checkRunning expects every process of steps to answer. One that has failed since
// the plan may have done so because of the new build or settings.
func (o observation) checkRunning(steps ...Step) error {
	for _, step := range steps {
		for _, id := range step.IDs {
			if err := o.processes[id].failure; err != nil {
				return err
			}
		}
	}
	return nil
}

// checkSafety says why the cluster cannot spare the processes of step. Whether a
// shard can commit without them is for the drain to decide.
func (o observation) checkSafety(step Step) error {
	if step.Kind == KindController {
		group := slices.DeleteFunc(slices.Clone(o.controllers), func(controller adminapi.ControllerStatus) bool {
			return len(step.IDs) == 0 || o.groups[controller.ID] != o.groups[step.IDs[0]]
		})
		ready := slices.DeleteFunc(slices.Clone(group), func(controller adminapi.ControllerStatus) bool { return controller.Error != "" })
		if len(ready) < len(group) && 2*(len(ready)-1) <= len(group) {
			return fmt.Errorf("only %d of %d controllers are ready, so a majority needs controller=%s; start the others, or pass --only node",
				len(ready), len(group), step.IDs[0])
		}
		return nil
	}
	for _, shardStatus := range o.shards {
		isConcerned := slices.ContainsFunc(shardStatus.Nodes, func(node adminapi.NodeStatus) bool { return slices.Contains(step.IDs, node.ID) })
		if isConcerned && !shardStatus.HasPrimary() {
			return fmt.Errorf("shard=%d has no working primary: %s", shardStatus.ID, strings.Join(shardStatus.Warnings, "; "))
		}
	}
	return nil
}

// checkUndrained refuses a step that would end an operator's drain, or that of a failed step.
func (o observation) checkUndrained(step Step) error {
	for _, node := range o.listNodes() {
		if node.Member != nil && node.Member.Drained && slices.Contains(step.IDs, node.ID) {
			return fmt.Errorf("node=%s is drained: undrain, stop or remove it first", node.ID)
		}
	}
	return nil
}

// checkRestarted expects the processes of step to be new since before, current and warm.
func (o observation) checkRestarted(step Step, before observation) error {
	for _, id := range step.IDs {
		switch observed := o.processes[id]; {
		case observed.failure != nil:
			return observed.failure
		case observed.isSpare && observed.startedAt.IsZero(): // The controllers give no shard to a spare node of an earlier release.
		case observed.startedAt.Equal(before.processes[id].startedAt):
			return fmt.Errorf("the command succeeded, but %s=%s has not restarted", step.Kind, id)
		case observed.delay != nil:
			return observed.delay
		}
	}
	return nil
}
