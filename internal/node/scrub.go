package node

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/control/nodeapi"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/disk/wal"
)

const (
	// scrubRate, in bytes per second, covers 2 TB in three days.
	scrubRate      = 8 << 20
	scrubBurstSize = 256 << 10
	// The first pass starts within firstScrubDelay, and each later one scrubPause after the last.
	firstScrubDelay = time.Minute
	scrubPause      = 10 * time.Minute
)

// runScrubs reads the storage and the retained log again and again, so that
// damage is found while other replicas still have good copies. RunRepairs then
// repairs the storage, and runMaintenance purges a damaged part of the log.
func (r *ReplicaRuntime) runScrubs(ctx context.Context) error {
	limiter := rate.NewLimiter(scrubRate, scrubBurstSize)
	for delay := firstScrubDelay - rand.N(firstScrubDelay/2); wakeup.Sleep(ctx, delay); delay = scrubPause {
		storageErr := r.engine.Scrub(ctx, limiter)
		logSize, logErr := r.log.Scrub(ctx, limiter)
		r.host.diskMetrics.scrubbedLogSize.Add(float64(logSize))
		if errors.Is(logErr, wal.ErrCorrupt) {
			r.host.diskMetrics.logDamage.Inc()
		}
		if err := errors.Join(storageErr, logErr); err == nil {
			r.host.diskReport.update(func(status *nodeapi.DiskStatus) { status.ScrubbedAt = time.Now() })
		} else if ctx.Err() == nil || errors.Is(err, storage.ErrCorrupt) { // A repair may have ended the pass.
			r.host.Logger.Error("the scrub has found an error", "error", err)
		}
	}
	return nil
}
