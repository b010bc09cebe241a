package command

import (
	"math"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shardclock"
	"example.com/cascade/internal/model/writeset"
)

// From a shard's first account on, its primary commits the time twice a second. Holds end by that replicated
// time alone, so each ends at one point of the history, on every replica, and one write ends any number of them.
// A split leaves the element on both sides.
//
// The hold horizon gains only elapsed monotonic time, and a deadline is the horizon plus the timeout. No wall clock or steady clock
// takes part, so none can end a hold early or late. Before format version 6 the horizon follows the voters' clocks instead.
//
//	prefixLedgerClock -> hold horizon, closed time (varints), GTID of the write, is monotonic, anchor's sequence and age (uvarints); release 0.5.0 writes and reads only the first two

// LedgerClockInterval is how often a primary must call AdvanceLedgerClock. A shard with accounts commits a frame this often, even if it is idle.
const LedgerClockInterval = 500 * time.Millisecond

var ledgerClockKey = []byte{prefixLedgerClock}

type ledgerClock struct {
	// holdHorizonMs never moves back. A hold has timed out once this has reached its deadline.
	holdHorizonMs int64
	// closedMs is a time up to which the statements are complete: every later line gets a later time.
	closedMs int64
	// writer is the transaction that has written the clock, or zero if release 0.5.0 has.
	writer gtid.GTID
	// isMonotonic is false while the horizon follows the voters' clocks.
	isMonotonic bool
	anchor      ClockAnchor
}

// ClockAnchor dates a write of the clock by an earlier transaction of its epoch, which had committed by then.
// A successor may get the write itself only at the end of an outage, but usually has had the anchor since before it.
type ClockAnchor struct {
	// Sequence is 0 if there is none.
	Sequence gtid.Sequence
	// MaxAge bounds the time from the anchor's build to the write, in whole milliseconds.
	MaxAge time.Duration
}

// ledgerClockCache is the primary's copy.
type ledgerClockCache struct {
	ledgerClock
	isLoaded, isStored bool
	// placedLimits is the next result of TakeHoldLimits, or nil if no hold has been placed.
	placedLimits *writeset.Horizons
}

func readLedgerClock(reader Reader) (clock ledgerClock, found bool, err error) {
	encoded, found, err := reader.GetElement(ledgerClockKey, nil)
	if err != nil || !found {
		return clock, false, err
	}
	input := decoder{remaining: encoded}
	if clock.holdHorizonMs, clock.closedMs = input.readVarint(), input.readVarint(); len(input.remaining) > 0 {
		clock.writer, clock.isMonotonic = input.readGTID(), input.readUvarint() == 1
		clock.anchor = ClockAnchor{gtid.Sequence(input.readUvarint()), time.Duration(input.readUvarint()) * time.Millisecond}
	}
	return clock, true, input.err
}

// ReadLedgerClockWriter returns the transaction that has last written the clock, or zero if that is unknown, and its anchor.
func ReadLedgerClockWriter(reader Reader) (gtid.GTID, ClockAnchor, error) {
	clock, _, err := readLedgerClock(reader)
	return clock.writer, clock.anchor, err
}

// ReadClosedTime returns the Unix time in milliseconds up to which BALANCE AT answers, or 0 on a shard without accounts.
func ReadClosedTime(reader Reader) (timeMs int64, err error) {
	clock, _, err := readLedgerClock(reader)
	return clock.closedMs, err
}

func (e *execution) loadLedgerClock() (err error) {
	if cache := &e.primary.ledgerClock; !cache.isLoaded {
		cache.ledgerClock, cache.isStored, err = readLedgerClock(e.reader)
		cache.isLoaded = err == nil
	}
	return err
}

// getHoldHorizon works in a read too.
func (e *execution) getHoldHorizon() (timeMs int64, err error) {
	if e.primary == nil {
		clock, _, err := readLedgerClock(e.reader)
		return clock.holdHorizonMs, err
	}
	err = e.loadLedgerClock()
	return e.primary.ledgerClock.holdHorizonMs, err
}

// startLedgerClock precedes the creation of an account.
func (e *execution) startLedgerClock() error {
	err := e.loadLedgerClock()
	if err == nil && !e.primary.ledgerClock.isStored {
		e.putLedgerClock(0, ClockAnchor{})
	}
	return err
}

// advanceHoldHorizon adds elapsed to the horizon. Before format version 6 it also approaches the voters' clocks, on whose scale the deadlines
// are, but no faster than a steady clock can run. It becomes monotonic once it has been on that scale.
func (e *execution) advanceHoldHorizon(elapsed time.Duration) {
	cache, clock := &e.primary.ledgerClock, e.transaction.Clock()
	previousMs := cache.holdHorizonMs
	if cache.isMonotonic {
		cache.holdHorizonMs += elapsed.Milliseconds()
		return
	}
	cache.holdHorizonMs = max(previousMs, min(previousMs+elapsed.Milliseconds(), clock.Latest.UnixMilli()))
	if !clock.Earliest.IsZero() {
		limitMs := previousMs + shardclock.ComputeMaxAdvance(elapsed).Milliseconds()
		if previousMs < MaxHoldTimeout.Milliseconds() { // The horizon has started at 0, before any exchange of readings.
			limitMs = math.MaxInt64
		}
		cache.holdHorizonMs = max(cache.holdHorizonMs, min(clock.Earliest.UnixMilli(), limitMs))
	}
	cache.isMonotonic = e.transaction.FormatVersion().GetFeatures().HasMonotonicHolds && (!cache.isStored || !clock.Earliest.IsZero())
}

// checkHoldClock loads the clock, and fails unless computeDeadline has what it needs.
func (e *execution) checkHoldClock() error {
	if err := e.loadLedgerClock(); err != nil {
		return err
	}
	if cache := &e.primary.ledgerClock; cache.isStored && !cache.isMonotonic && e.transaction.Clock().Earliest.IsZero() {
		return ErrClockUnsynchronized
	}
	return nil
}

// computeDeadline returns a value that the hold horizon reaches no sooner than timeoutMs from now.
func (e *execution) computeDeadline(timeoutMs int64) int64 {
	cache := &e.primary.ledgerClock
	deadlineMs := cache.holdHorizonMs + LedgerClockInterval.Milliseconds() + timeoutMs
	if !cache.isMonotonic {
		deadlineMs = max(deadlineMs, e.transaction.Clock().ComputeDeadline(time.Duration(timeoutMs)*time.Millisecond).UnixMilli())
	}
	return (deadlineMs/holdBucketMs + 1) * holdBucketMs
}

func (e *execution) putLedgerClock(elapsed time.Duration, anchor ClockAnchor) {
	cache := &e.primary.ledgerClock
	e.advanceHoldHorizon(elapsed)
	cache.closedMs, cache.isStored = e.getLineTime()-1, true
	cache.writer, cache.anchor = e.gtid, anchor
	encoded := appendGTID(appendVarints(e.writeBuffer[:0], cache.holdHorizonMs, cache.closedMs), cache.writer)
	e.putElement(ledgerClockKey, appendUvarints(encoded, encodeBoolean(cache.isMonotonic), uint64(anchor.Sequence), uint64(anchor.MaxAge.Milliseconds())))
}

// getLineTime returns the time of a new line. A closed time far ahead of the shard's clock came from a wrong one, and is given up.
func (e *execution) getLineTime() int64 {
	timeMs := max(e.transaction.Clock().Latest.UnixMilli(), int64(e.transaction.Horizons().Time))
	if closedMs := e.primary.ledgerClock.closedMs; closedMs-timeMs < shardclock.MaxHybridLead.Milliseconds() {
		return max(timeMs, closedMs+1)
	}
	return timeMs
}

// MayHaveAccounts reports whether AdvanceLedgerClock may have something to write.
func (i *Interpreter) MayHaveAccounts() bool {
	return i.state.ledgerClock.isStored || !i.state.ledgerClock.isLoaded
}

// HasMonotonicHolds reports whether the last AdvanceLedgerClock has written a horizon that needs no clock of another voter.
func (i *Interpreter) HasMonotonicHolds() bool { return i.state.ledgerClock.isMonotonic }

// AdvanceLedgerClock commits the present time in transaction, if the shard has accounts. An error is as for Execute.
// elapsed is at most the monotonic time since the stored clock was written. Holds age by that much.
func (i *Interpreter) AdvanceLedgerClock(transaction Transaction, elapsed time.Duration, anchor ClockAnchor) error {
	e := i.begin(transaction, nil)
	err := e.loadLedgerClock()
	if err == nil && i.state.ledgerClock.isStored {
		e.putLedgerClock(elapsed, anchor)
		err = e.sweepBusyAccounts()
	}
	if err != nil {
		e.rollBack()
	}
	i.state.watches.commitModified()
	return err
}
