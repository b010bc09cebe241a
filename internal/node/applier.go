package node

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/frame"
)

const (
	maxApplySize = 1 << 20
	// applyInterval spaces the applies that the executor does not request, since each wakes a thread.
	applyInterval = 8 * time.Millisecond
)

// applier is the state of runApplier that others read.
type applier struct {
	// appliedAt is when the last frame was applied, in nanoseconds since the
	// node's start, and frameTime when it was built, in Unix nanoseconds.
	appliedAt, frameTime atomic.Int64
	// finishedSequence is the last applied sequence whose checksum, if any, has been started.
	finishedSequence atomic.Uint64
	checksums        checksumJobs
}

// runApplier moves committed frames, and only those, from the log to storage (C4).
func (r *ReplicaRuntime) runApplier(ctx context.Context) error {
	// A set, not a sequence: a discard (F6) gives the last sequences to new frames.
	replayed := r.log.History()
	r.applier.finishedSequence.Store(uint64(r.engine.AppliedSequence()))
	cursor, err := r.log.NewCursor(r.engine.AppliedSequence())
	if err != nil {
		return fmt.Errorf("read the log for storage: %w", err)
	}
	defer cursor.Close()
	var yielder wakeup.Yielder
	for ctx.Err() == nil {
		frames, err := cursor.Next(r.getCommit(), maxApplySize)
		if err != nil {
			return fmt.Errorf("read the log for storage: %w", err)
		}
		if len(frames) == 0 {
			r.waitForFramesToApply(ctx)
			yielder.Restart()
		}
		yielder.YieldIfDue()
		for len(frames) > 0 {
			// A checksum frame ends its batch, so that the state is captured right after it.
			index := slices.IndexFunc(frames, func(f frame.Frame) bool {
				return f.Kind() == frame.KindChecksum && !replayed.Contains(f.Position().GTID)
			})
			count := len(frames)
			if index >= 0 {
				count = index + 1
			}
			if err := r.apply(frames[:count], index >= 0); err != nil {
				return err
			}
			frames = frames[count:]
		}
	}
	return nil
}

func (r *ReplicaRuntime) waitForFramesToApply(ctx context.Context) {
	select {
	case <-time.After(applyInterval):
	case <-r.executor.ApplyRequested():
	}
	select {
	case <-r.committed:
	case <-ctx.Done():
	}
}

func (r *ReplicaRuntime) apply(frames []frame.Frame, needsChecksum bool) error {
	last := frames[len(frames)-1]
	// The status shows each frame of the batch as soon as it is applied.
	r.applier.frameTime.Store(frames[0].Time().UnixNano())
	if err := r.engine.Apply(frames); err != nil {
		return fmt.Errorf("apply frames up to gtid=%s: %w", last.Position().GTID, err)
	}
	r.executor.ObserveApplied()
	now := time.Now()
	for _, f := range frames {
		r.host.metrics.applyDelay.Observe(now.Sub(f.Time()).Seconds())
	}
	r.applier.appliedAt.Store(int64(now.Sub(r.host.startedAt)))
	r.applier.frameTime.Store(last.Time().UnixNano())
	defer r.applier.finishedSequence.Store(uint64(last.Position().Sequence))
	if needsChecksum {
		return r.startChecksum(last.Position().GTID)
	}
	return nil
}
