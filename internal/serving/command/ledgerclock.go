package command

import (
	"time"

	"example.com/cascade/internal/model/shardclock"
)

// From a shard's first account on, its primary commits the time twice a second. Holds end by that replicated
// time alone, so each ends at one point of the history, on every replica, and one write ends any number of them.
// A split leaves the element on both sides.
//
//	prefixLedgerClock -> hold horizon, closed time (varints)

// LedgerClockInterval is how often a primary must call AdvanceLedgerClock. A shard with accounts commits a frame this often, even if it is idle.
const LedgerClockInterval = 500 * time.Millisecond

var ledgerClockKey = []byte{prefixLedgerClock}

type ledgerClock struct {
	// holdHorizonMs never moves back. A hold has timed out once this has reached its deadline.
	holdHorizonMs int64
	// closedMs is a time up to which the statements are complete: every later line gets a later time.
	closedMs int64
}

// ledgerClockCache is the primary's copy.
type ledgerClockCache struct {
	ledgerClock
	isLoaded, isStored bool
}

func readLedgerClock(reader Reader) (clock ledgerClock, found bool, err error) {
	encoded, found, err := reader.GetElement(ledgerClockKey, nil)
	if err != nil || !found {
		return clock, false, err
	}
	input := decoder{remaining: encoded}
	return ledgerClock{input.readVarint(), input.readVarint()}, true, input.err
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
		e.putLedgerClock()
	}
	return err
}

func (e *execution) putLedgerClock() {
	cache := &e.primary.ledgerClock
	if earliest := e.transaction.Clock().Earliest; !earliest.IsZero() {
		cache.holdHorizonMs = max(cache.holdHorizonMs, earliest.UnixMilli())
	}
	cache.closedMs, cache.isStored = e.getLineTime()-1, true
	e.putElement(ledgerClockKey, appendVarints(e.writeBuffer[:0], cache.holdHorizonMs, cache.closedMs))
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

// AdvanceLedgerClock commits the present time in transaction, if the shard has accounts. An error is as for Execute.
// elapsed is at most the monotonic time since the stored clock was written. Holds age by that much even while the
// steady clocks are behind the horizon, as they are after a restart of all voters, a restore or a split.
func (i *Interpreter) AdvanceLedgerClock(transaction Transaction, elapsed time.Duration) error {
	e := i.begin(transaction, nil)
	err := e.loadLedgerClock()
	if cache := &i.state.ledgerClock; err == nil && cache.isStored {
		cache.holdHorizonMs = max(cache.holdHorizonMs, min(cache.holdHorizonMs+elapsed.Milliseconds(), transaction.Clock().Latest.UnixMilli()))
		e.putLedgerClock()
		err = e.sweepBusyAccounts()
	}
	if err != nil {
		e.rollBack()
	}
	i.state.watches.commitModified()
	return err
}
