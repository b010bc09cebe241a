package rebuild

import (
	"context"
	"errors"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/storage"
)

const (
	minRepairDelay = time.Second
	maxRepairDelay = time.Minute
	// repairTimeout is how long a checksum waits for the repair of damage that it has found.
	repairTimeout = 20 * time.Second
)

// RunRepairs removes damage from the storage. Meanwhile the node keeps its log,
// its vote and its service, so damage on every replica at once stops nothing.
func (r *Replica) RunRepairs(ctx context.Context) error {
	for {
		r.options.ReportDamage(nil)
		select {
		case <-ctx.Done():
			return nil
		case <-r.options.Engine.DamageFound():
			r.repairStorage(ctx)
		}
	}
}

// repairStorage overwrites only the damaged bytes. If that fails, it
// starts to copy a whole snapshot too, and the first to succeed ends the other.
func (r *Replica) repairStorage(ctx context.Context) {
	var replacement sync.WaitGroup
	defer replacement.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	logger := r.rebuilder.options.Logger
	startReplacement := sync.OnceFunc(func() { replacement.Go(func() { r.replaceStorage(ctx) }) })
	for delays := wakeup.NewBackoff(minRepairDelay, maxRepairDelay); ; {
		r.options.ReportDamage(r.options.Engine.Damage())
		err := r.options.Engine.Repair(ctx, r.options.FetchRecord)
		if err == nil {
			logger.Info("repaired the storage in place")
			return
		}
		logger.Error("the storage could not be repaired in place, and needs a snapshot", "error", err)
		if startReplacement(); !wakeup.Sleep(ctx, delays.NextBackOff()) {
			return
		}
	}
}

// ComputeChecksum returns the checksum of state. It starts again after each repair of damage that it has found.
func (r *Replica) ComputeChecksum(ctx context.Context, state *storage.Snapshot) (storage.Checksum, error) {
	for previous := ""; ; {
		checksum, err := state.Checksum(ctx)
		if !errors.Is(err, storage.ErrCorrupt) || err.Error() == previous || !r.waitForRepair(ctx) {
			return checksum, err
		}
		previous = err.Error()
	}
}

func (r *Replica) waitForRepair(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	return wakeup.PollUntil(ctx, func() bool { return r.options.Engine.Damage() == nil })
}
