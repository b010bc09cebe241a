package executor

import (
	"context"
	"slices"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// backgroundRequest is the one large request that another goroutine precomputes.
//
// Its keys are locked from the start, so a snapshot of storage that has every
// earlier write is current for them. Its writes bypass the overlay, so the keys
// stay locked until the overlay's floor has passed those writes.
type backgroundRequest struct {
	// precomputation is nil while there is no such request.
	precomputation *command.Precomputation
	// generation changes with precomputation.
	generation uint64

	// group is set until the request has been executed, and lastWrite afterwards.
	group     *Group
	lastWrite gtid.Sequence

	// start is the last sequence before the keys were locked.
	start gtid.Sequence

	// stagedSize bytes of the writes have been proposed, from sequence firstPart on.
	stagedSize int
	firstPart  gtid.Sequence
	nextPartAt time.Time

	cancel context.CancelFunc
	// result receives the error of the precomputation, and err keeps it.
	result chan error
	err    error
}

func (b *backgroundRequest) isActive() bool { return b.precomputation != nil }

func (b *backgroundRequest) isFinished() bool {
	select {
	case b.err = <-b.result:
		b.result = nil
	default:
	}
	return b.result == nil
}

// conflictsWith reports whether group names a locked key.
func (b *backgroundRequest) conflictsWith(group *Group) bool {
	if !b.isActive() {
		return false
	}
	if group.checkedGeneration != b.generation {
		group.checkedGeneration = b.generation
		group.hasConflict = slices.ContainsFunc(group.requests, func(r request) bool { return b.precomputation.ConflictsWith(r.call) })
	}
	return group.hasConflict
}

// limitFloor lowers floor, a bound on the overlay's, so that the request's prefetched values stay valid.
func (b *backgroundRequest) limitFloor(floor gtid.Sequence) gtid.Sequence {
	if b.group != nil && b.group.hasPayment {
		return min(floor, b.start)
	}
	return floor
}

// stop waits for the goroutine to end, and unlocks the keys.
func (b *backgroundRequest) stop() {
	if b.isActive() {
		b.cancel()
	}
	if b.result != nil {
		b.err = <-b.result
	}
	*b = backgroundRequest{generation: b.generation}
}

// needsBackground is the only predicate that sends a group to the background.
func (p *pipeline) needsBackground(group *Group) bool {
	return group.needsPrecomputation || group.precomputation != nil && p.shouldStage(group.argumentSize)
}

// requestBackground makes group the background request, unless there is one: only stop
// releases key locks. The group is large from now on, so isDeferredReady waits for that.
func (p *pipeline) requestBackground(group *Group) {
	if group.needsPrecomputation = true; p.background.isActive() {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	result, last := make(chan error, 1), p.last
	p.background = backgroundRequest{
		precomputation: group.precomputation, generation: p.background.generation + 1, group: group, start: last, cancel: cancel, result: result,
	}
	provisional := newTransaction(nil, p.limits.missSize)
	provisional.id, provisional.clock, provisional.formatVersion = gtid.GTID{Epoch: p.epoch, Sequence: last + 1}, p.shardTime, p.progress.FormatVersion
	p.metrics.precomputations.Inc()
	go func() {
		defer p.monitor.wake.Notify()
		if !p.WaitUntilApplied(ctx, last) {
			result <- ctx.Err()
			return
		}
		if group.hasPayment {
			p.refreshPrefetched(group) // The executor's goroutine runs the payments, and must not read the disk.
		}
		result <- p.engine.View(func(snapshot storage.Reader) error {
			provisional.beginOnSnapshot(&guardedReader{snapshot, ctx.Err})
			return group.precomputation.Run(provisional, group.Replies.Version)
		})
	}()
}

// finishBackground follows the execution of the background request.
func (p *pipeline) finishBackground() {
	if !p.background.precomputation.HasUsedWrites() {
		p.background.stop()
	} else {
		p.background.group, p.background.lastWrite = nil, p.last
	}
}

func (p *pipeline) releaseBackgroundKeys() {
	if last := p.background.lastWrite; last != 0 && p.overlay.raiseFloor(last, p.engine.AppliedSequence()) {
		p.background.stop()
	}
}
