package executor

import (
	"errors"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// These frames come from the node itself, and each takes one sequence between two batches.

func (p *pipeline) proposeChecksum(results chan<- checksumResult) {
	p.sealOpenBatch()
	if p.overlay == nil {
		results <- checksumResult{err: errChecksumRefused}
		return
	}
	p.last++
	p.open.first, p.open.last, p.open.checksumResults = p.last, p.last, results
	err := p.replicator.ProposeChecksum(p.epoch, p.last)
	if errors.Is(err, shard.ErrNotPrimary) {
		results <- checksumResult{err: errChecksumRefused}
	}
	p.finishSeal(err)
}

// proposeControlFrame offers the next sequence to the protocol, and reports whether
// it was taken. It needs no overlay: the frame may be what ends a stall.
func (p *pipeline) proposeControlFrame() bool {
	p.sealOpenBatch()
	if p.epoch == 0 || p.failure != nil {
		return false
	}
	next := max(p.progress.Last, p.proposed) + 1
	err := p.replicator.ProposeControlFrame(p.epoch, next)
	if errors.Is(err, shard.ErrNotPrimary) {
		return false
	}
	p.last, p.proposed, p.failure = next, next, err
	return true
}

// ExpireRecords asks the primary to expire the payment records up to horizon, an
// applied sequence. It does not wait, and does nothing if the node cannot write now.
func (e *Executor) ExpireRecords(horizon gtid.Sequence) {
	e.requestedHorizon.Store(uint64(horizon))
	e.monitor.wake.Notify()
}

func (p *pipeline) proposeHorizon() {
	horizon := gtid.Sequence(p.requestedHorizon.Swap(0))
	if horizon == 0 || p.progress.FormatVersion < shard.FormatVersion2 {
		return
	}
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	// The overlay must not keep showing the records.
	if horizon > p.last || !p.overlay.raiseFloor(horizon, p.engine.AppliedSequence()) {
		return
	}
	p.transaction.AdvanceHorizon(horizon)
	p.transaction.EndTransaction()
	p.last++
	p.open.first = p.last
	p.seal()
}
