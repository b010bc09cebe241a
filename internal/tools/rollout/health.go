package rollout

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/model/shard"
)

const probeTimeout = 5 * time.Second

var errDrained = errors.New("undrain or remove it first")

// observation describes a cluster whose controllers are ready and whose shards are healthy.
type observation struct {
	nodes  []adminapi.NodeStatus
	starts map[string]processStart
}

// processStart tells two runs of a process apart. The first release reports no
// start times, and nothing at all for a controller.
type processStart struct {
	pid  int
	time time.Time
}

func (s processStart) isSameRun(other processStart) bool {
	if !s.time.IsZero() && !other.time.IsZero() {
		return s.time.Equal(other.time)
	}
	return s.pid != 0 && s.pid == other.pid
}

// observeCluster returns the reason why the cluster cannot spare a process, if there is one.
func (r Rollout) observeCluster(ctx context.Context) (observation, error) {
	current := observation{starts: map[string]processStart{}}
	for _, controller := range r.Controllers {
		probeContext, cancel := context.WithTimeout(ctx, probeTimeout)
		status := adminapi.ProbeController(probeContext, r.HTTPClient, controller.ID, controller.URL+"/readyz")
		if cancel(); status.Error != "" {
			return current, fmt.Errorf("controller=%s is not ready: %s", controller.ID, status.Error)
		}
		current.starts[controller.ID] = processStart{time: status.StartedAt}
	}
	status, err := r.Admin.GetStatus(ctx)
	for _, shardStatus := range status.Shards {
		for _, node := range shardStatus.Nodes {
			current.nodes, current.starts[node.ID] = append(current.nodes, node), processStart{node.PID, node.StartedAt}
		}
		// A drain may itself cause a warning. checkProcesses judges such a shard.
		isDrained := slices.ContainsFunc(shardStatus.Nodes, func(node adminapi.NodeStatus) bool { return node.Drained })
		if !shardStatus.HasConverged() && (!isDrained || !shardStatus.Writable) {
			return current, fmt.Errorf("shard=%d is not healthy: %s", shardStatus.ID, strings.Join(shardStatus.Warnings, "; "))
		}
	}
	return current, err
}

// checkProcesses expects the processes of restarted to be new since before and
// to have caught up, and no other node to be drained.
func (o observation) checkProcesses(restarted Step, before observation) error {
	for _, node := range o.nodes {
		switch isRestarted := slices.Contains(restarted.IDs, node.ID); {
		case isRestarted && node.State != shard.StateStreaming:
			return fmt.Errorf("node=%s has state=%s and detail=%q", node.ID, node.State, node.Detail)
		case !isRestarted && node.Drained:
			return fmt.Errorf("node=%s is drained: %w", node.ID, errDrained)
		}
	}
	for _, id := range restarted.IDs {
		if o.starts[id].isSameRun(before.starts[id]) {
			return fmt.Errorf("the command succeeded, but %s=%s has not restarted", restarted.Kind, id)
		}
	}
	return nil
}
