package node

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
)

const (
	// servingCheckInterval is how soon a new primary starts to expire payments.
	servingCheckInterval = 200 * time.Millisecond
	retentionInterval    = 5 * time.Second
	// The time horizon advances in steps of this share of the retention, and of maxTimeHorizonStep at most.
	timeHorizonStepDivisor = 16
	maxTimeHorizonStep     = 30 * time.Second
)

// runRetention expires, while the node is the primary, the payments that are both
// older than payment_retention and archived. Replicas follow the log, not a clock.
func (r *ReplicaRuntime) runRetention(ctx context.Context) error {
	retention := time.Duration(r.host.Cluster.Settings.PaymentRetention)
	for retention > 0 && wakeup.Sleep(ctx, servingCheckInterval) {
		if now := r.getRetentionTime(); !now.IsZero() {
			horizons := writeset.Horizons{Sequence: r.findSequenceHorizon(now.Add(-retention)), Time: r.findTimeHorizon(now, retention)}
			if horizons != (writeset.Horizons{}) && r.host.confirmBackupProgress(ctx) {
				r.executor.AdvanceHorizons(horizons, r.getArchivedSequence())
			}
			wakeup.Sleep(ctx, min(retentionInterval, retention))
		}
	}
	return nil
}

// getRetentionTime returns the time from which ages count, or zero if nothing may expire. It stands still while
// the ends of a channel are not known to agree, so that the journal outlasts any outage that precedes a repair.
func (r *ReplicaRuntime) getRetentionTime() time.Time {
	now := r.host.shardClock.Now().Earliest
	if !r.executor.IsServing() || now.IsZero() {
		return time.Time{}
	}
	state, err := r.readChannelState()
	if age, isKnown := r.channels.MeasureDisagreement(state); err == nil && isKnown {
		return now.Add(-age)
	}
	return time.Time{}
}

// findSequenceHorizon returns 0 if no further record has expired.
func (r *ReplicaRuntime) findSequenceHorizon(cutoff time.Time) gtid.Sequence {
	horizon, err := r.engine.FindHorizon(cutoff, r.host.shardClock.Now().Latest)
	if err != nil {
		r.host.Logger.Warn("expire payments", "error", err)
	}
	return horizon
}

// findTimeHorizon returns 0 if the time horizon should stay.
func (r *ReplicaRuntime) findTimeHorizon(now time.Time, retention time.Duration) writeset.KeyTime {
	horizon, current := writeset.KeyTime(now.Add(-retention).UnixMilli()), r.engine.TimeHorizon()
	newest, step := r.engine.NewestKeyTime(), min(retention/timeHorizonStepDivisor, maxTimeHorizonStep)
	// After a return to other ids, the horizon only has to pass the remaining timed records.
	isNeeded := r.host.Cluster.Settings.PaymentIDs == config.PaymentIDsUUIDv7 || newest > 0 && newest >= current
	if !isNeeded || int64(horizon-current) < step.Milliseconds() {
		return 0
	}
	return horizon
}
