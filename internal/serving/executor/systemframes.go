package executor

import (
	"errors"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

// These frames come from the node itself, and each takes one sequence between two batches.

// controlFrameRun holds the sequences in (after, last]. Control frames change no data, so no reply waits for their commit.
type controlFrameRun struct{ after, last gtid.Sequence }

// trim returns sequence, or the one before the run if sequence ends it.
func (r controlFrameRun) trim(sequence gtid.Sequence) gtid.Sequence {
	if sequence == r.last {
		return r.after
	}
	return sequence
}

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
	p.controlFrames = controlFrameRun{after: p.controlFrames.trim(next - 1), last: next}
	return true
}

// sealSystemTransaction proposes the open transaction, which no request has made, as a frame of its own.
func (p *pipeline) sealSystemTransaction() {
	p.transaction.EndTransaction()
	p.last++
	p.open.first = p.last
	p.seal()
}

// flushOutbox ends the open frame with the entries that its transactions have added to channels.
func (p *pipeline) flushOutbox() {
	if p.interpreter.GetUnflushedSize() == 0 {
		return
	}
	p.last++
	p.transaction.id = gtid.GTID{Epoch: p.epoch, Sequence: p.last}
	p.interpreter.FlushOutbox(p.transaction)
	p.overlay.add(p.last, p.transaction.Pending())
	p.transaction.EndTransaction()
}
