package controller

import (
	"context"
	"time"

	"example.com/cascade/internal/control/planner"
)

// admitCertificates admits only keys from polls that start after shard's layout was read.
// The observer may still hold a status from before a node's removal, with its revoked key.
func (c *controller) admitCertificates(ctx context.Context, shard planner.Shard) error {
	pollCtx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	polled := shard
	polled.Health = make(map[string]planner.Health)
	for id := range shard.Layout.MinIssueTimes {
		if spec, isMember := shard.Layout.Nodes[id]; isMember && shard.Health[id].Reachable {
			status, err := c.observer.client.PollStatus(pollCtx, spec.AdminAddress, time.Now())
			polled.Health[id] = planner.Health{Reachable: err == nil && c.observer.checkIdentity(spec, status) == nil, Status: status}
		}
	}
	layout := planner.AdmitCertificates(polled)
	if layout.Equal(shard.Layout) {
		return nil
	}
	return c.store.SwapLayout(ctx, shard.ID, layout)
}
