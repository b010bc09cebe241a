package controller

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/internal/base/jsonhttp"
	"example.com/cascade/internal/control/planner"
)

// probeTimeout exceeds the time for which a node polls the other members.
const probeTimeout = 8 * time.Second

// probeHiddenPrimaries refuses if a reachable node of shards can reach a member that is current with an
// unreachable primary. Unlike planner.Shard.CheckNoHiddenPrimary, it does not depend on that node's stream.
// pending names a node that has not answered, and so may know such a primary.
func (c *controller) probeHiddenPrimaries(ctx context.Context, shards ...planner.Shard) (pending string, refusal error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var recordPending sync.Once
	for _, shard := range shards {
		request := shard.BuildProbeRequest()
		for _, id := range request.ReachableIDs {
			group.Go(func() error {
				result, err := c.nodes.ProbePrimary(ctx, shard.Layout.Nodes[id].AdminAddress, request)
				if err != nil && !jsonhttp.IsRefusal(err) { // A release without probes refuses them.
					recordPending.Do(func() {
						pending = fmt.Sprintf("waiting for %s to look for a working primary (%s); to continue without it, stop it", id, jsonhttp.DescribeFailure(err))
					})
				}
				if result.Witness != "" {
					return fmt.Errorf("primary=%s is working, since node=%s reaches node=%s, which has its latest commits; restore the controllers' link to it, or stop it first",
						result.Primary, id, result.Witness)
				}
				return nil
			})
		}
	}
	refusal = group.Wait()
	return pending, refusal
}
