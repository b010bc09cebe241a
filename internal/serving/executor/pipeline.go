package executor

import (
	"errors"
	"slices"
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/frame"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/split"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

const (
	// maxStepRequests is the number of requests after which the executor looks for
	// commits again, which bounds the delay that execution adds to a reply.
	maxStepRequests = 128
	// maxReloadedCount bounds the applied transactions that a new overlay starts with.
	maxReloadedCount = 2000
	// maxPayloadBeforeTransaction leaves room in a frame for the largest transaction.
	maxPayloadBeforeTransaction = frame.MaxPayloadSize - command.MaxWriteSetSize
)

// pipeline is the state of the executor's goroutine.
type pipeline struct {
	*Executor

	progress  shard.Progress
	now       time.Time
	shardTime shardclock.Interval
	// epoch is the epoch of the overlay and of all batches, or 0 on a replica.
	epoch gtid.Epoch
	// proposed is the last sequence that the executor has proposed in epoch.
	proposed gtid.Sequence
	// controlFrames is the last run of consecutive control frames in epoch.
	controlFrames controlFrameRun

	// overlay and interpreter are nil while the node cannot execute.
	overlay     *overlay
	interpreter *command.Interpreter
	transaction *transaction
	// last is the sequence of the newest transaction in the overlay.
	last         gtid.Sequence
	recentWrites recentWrites
	// ledgerClockAt is when this overlay has last tried to advance the ledger's clock, and ledgerClockWrittenAt the time that the stored one stands for. Both start at zero.
	ledgerClockAt, ledgerClockWrittenAt time.Time
	clockAnchors                        clockAnchors
	// ledgerClockErr is set while an exhausted disk keeps that clock behind. It refuses writes, which would see the old time.
	ledgerClockErr error

	queued     groupQueues
	deferred   deferredQueue
	background backgroundRequest
	holds      holdGuard
	open       *batch
	sealed     []*batch
	// unresolved holds the sealed batches of epochs that have ended.
	unresolved []unresolvedBatch
	// uncommittedSize is the payload of sealed.
	uncommittedSize int
	unusedBatches   []*batch
	// wasRefused is set for the rest of a step in which the Replicator refused.
	wasRefused bool
	// failure is an error of the Replicator that ends Run.
	failure error
}

// batch is groups that were executed together, and complete together.
type batch struct {
	groups []*Group
	// hasRequest is set once a group is no channel call.
	hasRequest bool
	// The batch saw the state up to sequence first-1, and wrote up to last.
	first, last gtid.Sequence
	// stateEnd must commit before the replies are sent. It is last, without any control frames at the end.
	stateEnd    gtid.Sequence
	payloadSize int
	// entries is what the frame adds to the outbox.
	entries []channel.Queued
	// round is the confirmation round of a batch that has no frame.
	round    uint64
	sealedAt time.Time
	// checksumResults is set for a checksum frame.
	checksumResults chan<- checksumResult
}

func (b *batch) hasFrame() bool { return b.last >= b.first }

func newPipeline(executor *Executor) *pipeline {
	return &pipeline{Executor: executor, transaction: newTransaction(executor.engine, executor.limits.missSize), open: new(batch)}
}

// step advances every stage once, and reports whether it could do more at once.
func (p *pipeline) step() (hasMore bool) {
	p.wasRefused = false
	p.monitor.needsApplied.Store(true)
	p.receive()
	p.resolveBatches()
	p.expireSealed()
	p.updateOverlay()
	p.proposeLedgerClock()
	p.refuseQueued()
	hasMore = p.executeQueued()
	hasMore = p.executeDeferred() || hasMore
	if len(p.open.groups) > 0 && p.getSealDelay() <= 0 {
		p.seal()
	}
	if len(p.checksumRequests) > 0 {
		p.proposeChecksum(<-p.checksumRequests)
	}
	p.advanceHoldGuard()
	p.proposeHorizons()
	if p.progress.NeedsControlFrame && p.proposeControlFrame() {
		hasMore = true // The flag stays set, without a wake-up, if another frame is needed.
	}
	if p.progress.NeedsFork {
		p.proposeFork()
	}
	p.delaysLargeRequests.Store(len(p.deferred.groups) > 0 || p.background.isActive())
	p.monitor.needsApplied.Store(len(p.unresolved) > 0 ||
		p.epoch != 0 && (p.overlay == nil || !p.queued.isEmpty() || len(p.deferred.groups) > 0 || p.background.isActive()))
	if p.monitor.needsApplied.Load() {
		p.monitor.applyRequested.Notify()
	}
	if len(p.open.groups) > 0 {
		p.inboxMutex.Lock()
		p.awaitsSeal = true
		p.inboxMutex.Unlock()
	}
	return hasMore && !p.wasRefused
}

// receive takes the submitted groups and then the node's progress, and completes
// the batches that this progress settles.
func (p *pipeline) receive() {
	p.inboxMutex.Lock()
	p.queued.addLast(p.inbox)
	clear(p.inbox)
	p.inbox, p.isWoken, p.awaitsSeal = p.inbox[:0], false, false
	p.inboxMutex.Unlock()

	p.monitor.mutex.Lock()
	progress, finalProgress := p.monitor.progress, p.monitor.finalProgress
	p.monitor.mutex.Unlock()
	p.progress, p.now, p.shardTime = progress, time.Now(), p.shardClock.Now()

	if progress.LeaderEpoch == p.epoch {
		p.release(progress)
		return
	}
	if finalProgress.LeaderEpoch == p.epoch {
		p.release(finalProgress)
	}
	if p.abandonEpoch(); p.epoch != 0 {
		p.deposition.Store(&Deposition{At: p.now})
	}
	p.epoch, p.recentWrites = progress.LeaderEpoch, recentWrites{startedAt: p.now}
}

// release completes the sealed batches that progress, which is of their epoch,
// shows to be safe (C5). A later batch's commit or confirmation also confirms
// the earlier ones, because it was requested after them.
func (p *pipeline) release(progress shard.Progress) {
	safeCount := 0
	for index, sealed := range p.sealed {
		if sealed.stateEnd > progress.Commit || progress.WithholdsReplies {
			break
		}
		if sealed.hasFrame() || sealed.round <= progress.ConfirmedRound {
			safeCount = index + 1
		}
	}
	if safeCount == 0 {
		return
	}
	p.onRelease(true)
	defer p.onRelease(false)
	p.removeSealed(safeCount, func(sealed *batch) {
		p.metrics.observeRelease(sealed, p.now)
		tracepoint.RecordNow(tracepoint.Released, sealed.first-1, sealed.last)
		p.completeCommitted(sealed, p.epoch)
		if sealed.checksumResults != nil {
			sealed.checksumResults <- checksumResult{id: gtid.GTID{Epoch: p.epoch, Sequence: sealed.last}}
		}
	})
}

func (p *pipeline) completeCommitted(committed *batch, epoch gtid.Epoch) {
	if len(committed.entries) > 0 && p.onEntries != nil {
		p.onEntries(epoch, committed.entries)
	}
	for _, group := range committed.groups {
		group.OnComplete()
	}
}

// removeSealed passes the oldest count sealed batches to settle, and recycles them.
func (p *pipeline) removeSealed(count int, settle func(*batch)) {
	for _, sealed := range p.sealed[:count] {
		settle(sealed)
		p.uncommittedSize -= sealed.payloadSize
		clear(sealed.groups)
		*sealed = batch{groups: sealed.groups[:0]}
		p.unusedBatches = append(p.unusedBatches, sealed)
	}
	p.sealed = slices.Delete(p.sealed, 0, count)
}

// updateOverlay drops the overlay of a node that cannot commit, so that new
// requests are held and never become uncertain, and starts one when it can.
func (p *pipeline) updateOverlay() {
	isStalled := len(p.sealed) > 0 && p.now.Sub(p.sealed[0].sealedAt) >= p.limits.holdTimeout
	if p.epoch == 0 || !p.progress.Accepting || isStalled {
		p.dropOverlay()
		return
	}
	// After a stall, the node's own writes must commit before it takes more writes.
	// Unresolved requests precede the queued ones of their streams.
	if p.overlay != nil || p.progress.Commit < p.controlFrames.trim(p.proposed) || len(p.unresolved) > 0 {
		return
	}
	// C5: every frame of the log must be visible before anything is executed.
	p.last = max(p.progress.Last, p.proposed)
	if p.overlay = p.loadOverlay(); p.overlay == nil {
		return
	}
	settings := p.settings
	settings.GetOwnership = func() *split.Ownership { return p.progress.Ownership }
	p.interpreter, p.ledgerClockAt, p.ledgerClockWrittenAt = command.NewInterpreter(settings), time.Time{}, time.Time{}
	p.clockAnchors = clockAnchors{}
	p.inheritedSequence.Store(uint64(p.controlFrames.trim(p.last)))
	p.servingEpoch.Store(uint64(p.epoch))
}

// loadOverlay returns an overlay of the frames that storage has not applied,
// committed or not: no reply is released before what it saw has committed. If they
// are too large, staged or unreadable it returns nil, and the executor waits for storage.
func (p *pipeline) loadOverlay() *overlay {
	applied := min(p.engine.AppliedSequence(), p.last)
	// A slightly lower floor keeps the prefetched values of the held groups valid.
	floor := applied
	for _, group := range p.queued.listAll() {
		if group.prefetchedAt+maxReloadedCount >= applied {
			floor = min(floor, group.prefetchedAt)
		}
	}
	horizons := writeset.Horizons{Sequence: p.engine.Horizon(), Time: p.engine.TimeHorizon()}
	payloads, err := p.replicator.ReadPayloads(floor, p.last, p.limits.uncommittedSize)
	if err != nil || slices.ContainsFunc(payloads, appliesStagedWrites) {
		if applied < p.last {
			return nil
		}
		return newOverlay(applied, horizons)
	}
	loaded := newOverlay(floor, horizons)
	for _, payload := range payloads {
		loaded.add(p.last, payload)
	}
	return loaded
}

// dropOverlay undoes the open batch, which no other node has seen, and queues it again.
func (p *pipeline) dropOverlay() {
	if p.overlay == nil {
		return
	}
	p.overlay, p.interpreter, p.transaction = nil, nil, newTransaction(p.engine, p.limits.missSize)
	p.background.stop()
	p.holds.stop()
	p.queued.addFirst(slices.Concat(p.open.groups, p.deferred.removeAll()))
	p.open = new(batch)
	p.metrics.overlaySize.Set(0)
}

// getSealDelay returns how much longer the open batch should grow. Every batch costs
// each voter system calls, and a frame an fsync, so batches that overlap are spaced.
// A request that finds nothing in flight never waits.
func (p *pipeline) getSealDelay() time.Duration {
	if len(p.sealed) == 0 || p.transaction.Size() >= p.limits.frameSize {
		return 0
	}
	return p.limits.batchInterval - p.now.Sub(p.sealed[len(p.sealed)-1].sealedAt)
}

// getTimeout returns the time after which step has work without any event, or 0 for never.
func (p *pipeline) getTimeout() time.Duration {
	switch {
	case len(p.open.groups) > 0:
		return max(p.getSealDelay(), 1)
	case !p.queued.isEmpty() || len(p.deferred.groups) > 0 || len(p.sealed) > 0 || len(p.unresolved) > 0 || p.progress.NeedsControlFrame || p.progress.NeedsFork || p.holds.hasWork():
		return timeoutCheckInterval
	case p.needsLedgerClock():
		return max(p.ledgerClockAt.Add(command.LedgerClockInterval).Sub(p.now), 1)
	default:
		return 0
	}
}

func (p *pipeline) sealOpenBatch() {
	if len(p.open.groups) > 0 {
		p.seal()
	}
}

// seal proposes the open batch's frame, or requests its confirmation.
func (p *pipeline) seal() {
	var err error
	p.flushOutbox()
	p.open.last, p.open.payloadSize = p.last, p.transaction.Size()
	if p.open.hasFrame() {
		err = p.replicator.Propose(p.epoch, p.open.first, p.transaction.Count(), p.transaction.Bytes())
	} else {
		p.open.round, err = p.replicator.RequestConfirmation(p.epoch)
	}
	p.metrics.prefetchMisses.Add(float64(p.transaction.base.missCount))
	p.metrics.overlaySize.Set(float64(p.overlay.getSize()))
	p.transaction.base.missCount = 0
	p.transaction.Reset()
	p.finishSeal(err)
}

// finishSeal handles the Replicator's result for the open batch. After an error
// other than shard.ErrNotPrimary the frame may be in the log.
func (p *pipeline) finishSeal(err error) {
	if errors.Is(err, shard.ErrNotPrimary) {
		p.dropOverlay()
		p.wasRefused = true
		return
	}
	if p.open.hasFrame() {
		p.proposed = p.open.last
	}
	p.uncommittedSize += p.open.payloadSize
	p.open.sealedAt, p.open.stateEnd = p.now, p.controlFrames.trim(p.open.last)
	p.sealed = append(p.sealed, p.open)
	if count := len(p.unusedBatches); count > 0 {
		p.open, p.unusedBatches = p.unusedBatches[count-1], p.unusedBatches[:count-1]
	} else {
		p.open = new(batch)
	}
	if err != nil {
		p.failure = err
		p.dropOverlay()
	}
}
