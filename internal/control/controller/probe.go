package controller

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/control/planner"
)

// probeTimeout exceeds the time for which a node polls the other members.
const probeTimeout = 8 * time.Second

// probeHiddenPrimaries refuses if a reachable node of shards can reach a member that is current with an
// unreachable primary. Unlike planner.Shard.CheckNoHiddenPrimary, it does not depend on that node's stream.
func (c *controller) probeHiddenPrimaries(ctx context.Context, shards ...planner.Shard) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for _, shard := range shards {
		request := shard.BuildProbeRequest()
		for _, id := range request.ReachableIDs {
			group.Go(func() error {
				// An error is no evidence: the node has stopped, or is of a release without probes.
				if result, _ := c.nodes.ProbePrimary(ctx, shard.Layout.Nodes[id].AdminAddress, request); result.Witness != "" {
					return fmt.Errorf("primary=%s is working, since node=%s reaches node=%s, which has its latest commits; restore the controllers' link to it, or stop it first",
						result.Primary, id, result.Witness)
				}
				return nil
			})
		}
	}
	return group.Wait()
}
