package executor

import (
	"context"
	"errors"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command"
)

// minLedgerClockInterval paces the frames that WaitUntilClosed asks for.
const minLedgerClockInterval = 10 * time.Millisecond

func (p *pipeline) needsLedgerClock() bool {
	return p.overlay != nil && p.interpreter.MayHaveAccounts()
}

// proposeLedgerClock precedes the requests of a step, so that none sees a hold horizon that is older than command.LedgerClockInterval.
func (p *pipeline) proposeLedgerClock() {
	isBehind := p.ledgerClockErr != nil
	if p.ledgerClockErr = nil; !p.needsLedgerClock() {
		return
	}
	age := p.now.Sub(p.ledgerClockAt)
	if !isBehind && (age < minLedgerClockInterval || !p.isLedgerClockRequested.Swap(false) && age < command.LedgerClockInterval) {
		return
	}
	// The log would wait for space, and every read for this frame.
	if err := p.checkSpace(); errors.Is(err, ErrNoSpaceForRemovals) {
		p.ledgerClockAt, p.ledgerClockErr = p.now, err
		return
	}
	if hasStalled := p.ledgerClockAt.IsZero() && p.proposed != 0; hasStalled {
		p.executeStoredPayments()
	}
	if p.sealOpenBatch(); p.overlay == nil {
		return
	}
	p.beginSystemTransaction()
	elapsed := p.measureLedgerClockAge()
	// After a failed read, the next interval tries again. Holds that are placed until then count from now, so elapsed is given up.
	p.ledgerClockAt, p.ledgerClockWrittenAt = p.now, p.now
	if err := p.interpreter.AdvanceLedgerClock(p.transaction, elapsed, p.clockAnchors.advance(p.progress.Commit, p.now)); err == nil && p.transaction.Size() > 0 {
		p.clockAnchors.addWrite(p.last+1, p.now)
		p.ledgerClockWrittenAt = p.now.Add(-(elapsed % time.Millisecond))
		p.hasMonotonicHolds.Store(p.interpreter.HasMonotonicHolds())
		p.proposeInterpretedTransaction()
	} else if err == nil {
		p.ledgerClockWrittenAt = time.Time{} // The shard has no account yet.
	}
}

// clockWrite is a write of the clock by this overlay, which was built no sooner than at.
type clockWrite struct {
	sequence gtid.Sequence
	at       time.Time
}

// clockAnchors holds a recent committed write, and the one that will replace it. Either may be zero.
type clockAnchors struct{ committed, pending clockWrite }

func (a *clockAnchors) addWrite(sequence gtid.Sequence, now time.Time) {
	if a.pending.sequence == 0 {
		a.pending = clockWrite{sequence, now}
	}
}

// advance returns the anchor of a write at now. Its age allows for two clocks whose rates are each 0.1% off.
func (a *clockAnchors) advance(commit gtid.Sequence, now time.Time) command.ClockAnchor {
	if a.pending.sequence != 0 && a.pending.sequence <= commit {
		a.committed, a.pending = a.pending, clockWrite{}
	}
	if a.committed.sequence == 0 {
		return command.ClockAnchor{}
	}
	age := now.Sub(a.committed.at)
	return command.ClockAnchor{Sequence: a.committed.sequence, MaxAge: (age + age/500).Truncate(time.Millisecond) + time.Millisecond}
}

// beginSystemTransaction starts a transaction of the interpreter that no request has caused. The open batch must be empty.
func (p *pipeline) beginSystemTransaction() {
	p.transaction.beginWithoutRequest(gtid.GTID{Epoch: p.epoch, Sequence: p.last + 1}, p.overlay)
	p.transaction.clock, p.transaction.formatVersion = p.shardTime, p.progress.FormatVersion
}

// proposeInterpretedTransaction proposes the writes since beginSystemTransaction.
func (p *pipeline) proposeInterpretedTransaction() {
	p.overlay.add(p.last+1, p.transaction.Pending())
	p.transaction.clearOwnWrites()
	p.sealSystemTransaction()
}

// measureLedgerClockAge returns at most the time since the stored clock was written. If another
// overlay has written it, as on an earlier primary, that follows from when its frame, or its anchor, reached this process.
func (p *pipeline) measureLedgerClockAge() time.Duration {
	writtenAt := p.ledgerClockWrittenAt
	if writtenAt.IsZero() {
		writer, anchor, err := command.ReadLedgerClockWriter(p.transaction)
		if err != nil || writer.Sequence == 0 {
			return 0
		}
		p.monitor.mutex.Lock()
		writtenAt = p.monitor.arrivals.findBuildBound(writer)
		anchoredAt := p.monitor.arrivals.findBuildBound(gtid.GTID{Epoch: writer.Epoch, Sequence: anchor.Sequence})
		p.monitor.mutex.Unlock()
		if bound := anchoredAt.Add(anchor.MaxAge); anchor.Sequence != 0 && !anchoredAt.IsZero() && (writtenAt.IsZero() || bound.Before(writtenAt)) {
			writtenAt = bound
		}
	}
	if writtenAt.IsZero() {
		return 0
	}
	return max(p.now.Sub(writtenAt), 0)
}

// HasHoldClock reports whether a new hold would not get command.ErrClockUnsynchronized.
func (e *Executor) HasHoldClock() bool {
	return e.hasMonotonicHolds.Load() || !e.shardClock.Now().Earliest.IsZero()
}

// MayCloseSoon reports whether the statements in storage are not complete up to the Unix time timeMs, and that is at most maxLead in the future.
func (e *Executor) MayCloseSoon(timeMs int64, maxLead time.Duration) bool {
	closedMs, err := command.ReadClosedTime(e.engine)
	return err == nil && closedMs != 0 && closedMs < timeMs && timeMs < e.shardClock.Now().Latest.Add(maxLead).UnixMilli()
}

// WaitUntilClosed returns once the statements in storage are complete up to the Unix time timeMs, or ctx has ended.
func (e *Executor) WaitUntilClosed(ctx context.Context, timeMs int64) {
	const pollInterval = 2 * time.Millisecond
	for isWaiting := true; isWaiting; isWaiting = wakeup.Sleep(ctx, pollInterval) {
		if closedMs, err := command.ReadClosedTime(e.engine); err != nil || closedMs >= timeMs {
			return
		}
		if e.IsServing() && timeMs < e.shardClock.Now().Latest.UnixMilli() {
			e.isLedgerClockRequested.Store(true)
			e.monitor.wake.Notify()
		}
	}
}
