package node

import (
	"context"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/serving/cleanup"
	"example.com/cascade/internal/serving/command"
)

const (
	// cleanupStepInterval follows each step, so a cleanup deletes at most 50,000 keys and reads 200 MiB in a second, and less on a slow shard.
	cleanupStepInterval = 5 * time.Millisecond
	cleanupRetryDelay   = time.Second
)

// runCleanup deletes, while the node is the primary, the keys that splits have given to other shards.
func (r *ReplicaRuntime) runCleanup(ctx context.Context) error {
	var job *cleanup.Job
	var forkCount int
	var generation uint64
	for delay := cleanupRetryDelay; wakeup.Sleep(ctx, delay); {
		progress := r.getProgress()
		ownership, epoch := progress.CommittedOwnership, progress.LeaderEpoch
		if delay = cleanupRetryDelay; epoch == 0 || !r.executor.IsServing() || !r.areForksComplete(ownership) || !r.hasForeignKeys() {
			continue
		}
		var err error
		if job == nil || forkCount != len(ownership.Forks) || generation != epoch.Generation() {
			forkCount, generation = len(ownership.Forks), epoch.Generation()
			job, err = cleanup.NewJob(r.engine, ownership, r.readChannelState)
		}
		if err == nil && !job.IsDone() {
			delay, err = r.advanceCleanup(ctx, job, epoch)
		}
		if err != nil && ctx.Err() == nil {
			r.host.Logger.Warn("deleting the keys of other shards failed; retrying", "error", err)
		}
	}
	return nil
}

// areForksComplete reports whether ownership has forks, storage has applied them, and no child of this shard needs its copy (H9).
func (r *ReplicaRuntime) areForksComplete(ownership *split.Ownership) bool {
	routes := r.host.routes.Load()
	for _, fork := range ownership.ListForks() {
		if fork.Last.Sequence > r.engine.AppliedSequence() || fork.Source == r.host.spec.Shard && !routes.IsDetachedChild(fork.Child) {
			return false
		}
	}
	return len(ownership.ListForks()) > 0
}

// advanceCleanup takes one step, and returns the delay before the next.
func (r *ReplicaRuntime) advanceCleanup(ctx context.Context, job *cleanup.Job, epoch gtid.Epoch) (time.Duration, error) {
	step, err := job.PlanStep(epoch)
	if err == nil && step.Call != nil {
		if err = r.executor.ExecuteCall(ctx, step.Call); err == nil {
			job.CompleteStep(step)
			r.host.metrics.cleanedKeys.Add(float64(step.DeletionCount))
		}
	}
	if job.IsDone() {
		r.host.Logger.Info("the keys of other shards are deleted")
	}
	if err != nil || step.BlockingChannel != nil {
		return cleanupRetryDelay, err
	}
	return cleanupStepInterval, nil
}

func (r *ReplicaRuntime) readChannelState() (state channel.State, err error) {
	err = r.engine.View(func(reader storage.Reader) (err error) {
		state, err = command.ReadChannels(reader, r.host.spec.Shard)
		return err
	})
	return state, err
}

// hasForeignKeys reports whether storage may still hold keys that splits have given to other shards.
func (r *ReplicaRuntime) hasForeignKeys() bool {
	progress, err := command.ReadCleanupProgress(r.engine, r.getProgress().CommittedOwnership)
	return err == nil && progress.Phase != command.CleanupDone
}
