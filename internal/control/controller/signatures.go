package controller

import (
	"context"

	"example.com/cascade/internal/base/wakeup"
)

// watchSignatures makes the leader sign each shard's recovery and layout again once the authority has changed, until ctx ends.
// No node could otherwise verify the recovery, and nothing else fences a removed old voter (G2).
func (c *controller) watchSignatures(ctx context.Context) {
	for wakeup.Sleep(ctx, monitorInterval) {
		if !c.election.isLeader() {
			continue
		}
		for id, stored := range c.fleet.getEvery() {
			if err := c.store.RenewSignatures(ctx, id, stored, c.Network.RenewSignature); err != nil && ctx.Err() == nil {
				c.Logger.Warn("renewing signatures failed; the next round retries", "error", err)
			}
		}
	}
}
