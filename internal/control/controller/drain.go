package controller

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/adminapi"
	"example.com/cascade/internal/control/health"
	"example.com/cascade/internal/control/planner"
	"example.com/cascade/internal/model/config"
)

// excludeTarget returns the controllers that keep running while target is switched off.
func excludeTarget(controllers []config.Controller, target string) []config.Controller {
	return slices.DeleteFunc(slices.Clone(controllers), func(peer config.Controller) bool {
		return slices.Contains([]string{peer.Host, peer.Zone, peer.Region}, target)
	})
}

// checkStoreQuorum refuses a drain of target if switching it off would cost the store its
// quorum, because other controllers are down or drained. If the store could never spare
// target, the drain is allowed and describeDrained says so.
func (c *controller) checkStoreQuorum(ctx context.Context, target string, shards fleet) error {
	others := excludeTarget(c.Cluster.Controllers, target)
	if len(others) == len(c.Cluster.Controllers) || !health.HasStoreQuorum(c.Cluster, others) {
		return nil
	}
	remaining := slices.DeleteFunc(health.ListReadyControllers(c.Cluster, c.probeControllers(ctx, others)), func(peer config.Controller) bool {
		return isDrained(peer, shards)
	})
	if health.HasStoreQuorum(c.Cluster, remaining) {
		return nil
	}
	var missingIDs []string
	for _, peer := range others {
		if !slices.Contains(remaining, peer) {
			missingIDs = append(missingIDs, peer.ID)
		}
	}
	return fmt.Errorf("the store would lose its quorum without target=%s, because controllers=%v are down or drained", target, missingIDs)
}

// confirmShutdown follows the steps of a drain, during which a controller may have failed, or a finished step been undone.
// Each drain reads the store after its own last write, so of two concurrent ones at least one sees the other.
func (e *execution) confirmShutdown(ctx context.Context) error {
	shards, err := e.fleet.readAll(ctx)
	for err != nil && wakeup.Sleep(ctx, progressInterval) {
		shards, err = e.fleet.readAll(ctx)
	}
	err = cmp.Or(err, e.checkStoreQuorum(ctx, e.request.Target, shards))
	for _, step := range e.steps {
		err = cmp.Or(err, e.checkSuperseded(step.Shard, shards[step.Shard].Layout))
	}
	return err
}

// isDrained reports whether every node of peer's host or of its zone is drained.
func isDrained(peer config.Controller, shards fleet) bool {
	var host, zone struct{ hasDrained, hasServing bool }
	for _, shard := range shards {
		for _, node := range shard.Layout.Nodes {
			if node.Host == peer.Host {
				host.hasDrained, host.hasServing = host.hasDrained || node.Drained, host.hasServing || !node.Drained
			}
			if node.Zone == peer.Zone {
				zone.hasDrained, zone.hasServing = zone.hasDrained || node.Drained, zone.hasServing || !node.Drained
			}
		}
	}
	return host.hasDrained && !host.hasServing || zone.hasDrained && !zone.hasServing
}

// describeDrained returns the result of a drain of target whose steps succeeded.
func (c *controller) describeDrained(target string, steps []adminapi.Step) string {
	others := excludeTarget(c.Cluster.Controllers, target)
	if !health.HasStoreQuorum(c.Cluster, others) {
		return target + " is drained, but the store has no quorum without its controllers, so operations wait while it is off"
	}
	result := target + " is drained and can be switched off"
	if len(c.Cluster.ExternalStore) == 0 && len(others) < len(c.Cluster.Controllers) {
		result += fmt.Sprintf("; the store then has at most %d of its %d members", len(others), len(c.Cluster.Controllers))
	}
	exposed := slices.DeleteFunc(slices.Clone(steps), func(step adminapi.Step) bool {
		return !slices.ContainsFunc(step.Changes, func(change string) bool { return strings.HasPrefix(change, planner.NoToleranceWarning) })
	})
	if len(exposed) > 0 {
		result += fmt.Sprintf("; one more failure can stop writes in %d of its %d shards", len(exposed), len(steps))
	}
	return result
}
