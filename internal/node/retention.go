package node

import (
	"context"
	"time"
)

const retentionInterval = 5 * time.Second

// runRetention expires, while the node is the primary, the payments that are both
// older than payment_retention and archived. Replicas follow the log, not a clock.
func (i *instance) runRetention(ctx context.Context) error {
	retention := time.Duration(i.Cluster.Settings.PaymentRetention)
	if retention == 0 {
		return nil
	}
	for ticks := time.Tick(min(retentionInterval, retention)); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		now := i.shardClock.Now().Earliest
		if !i.executor.IsServing() || now.IsZero() {
			continue
		}
		horizon, err := i.engine.FindHorizon(now.Add(-retention))
		if err != nil {
			i.Logger.Warn("expire payments", "error", err)
		} else if horizon = min(horizon, i.getArchivedSequence()); horizon > i.engine.Horizon() {
			i.executor.ExpireRecords(horizon)
		}
	}
}
