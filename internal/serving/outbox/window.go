package outbox

import (
	"slices"
	"time"

	"example.com/cascade/internal/model/channel"
)

const (
	// A channel has up to maxFlightCount unanswered deliveries, and accepts the receipts of maxAbandonedCount that it has repeated.
	maxFlightCount    = 32
	maxAbandonedCount = 256
	maxWindowSize     = maxFlightCount * channel.MaxDeliveryCount
	// A channel that gets no receipt for twice the delay of the last one, within these bounds, delivers again.
	minReceiptTimeout = 2 * time.Second
	maxReceiptTimeout = 10 * time.Second
)

// flight is an unanswered delivery of the entries after previous, up to last.
type flight struct {
	serial, previous, last uint64
	sentAt                 time.Duration
}

// window tracks the unanswered deliveries of a channel. A timeout only causes a repetition: a receipt counts however late it is.
type window struct {
	// flights is in order of serial, and starts with abandonedCount whose entries are no longer in flight.
	flights        []flight
	abandonedCount int
	// maxEntryCount bounds the entries in flight.
	maxEntryCount      int
	timeout, timeoutAt time.Duration
	// minDelay is the shortest delay of a receipt, and excessDelay what the last one has taken beyond it.
	minDelay, excessDelay time.Duration
}

func newWindow() window {
	return window{maxEntryCount: maxWindowSize, timeout: minReceiptTimeout, minDelay: maxReceiptTimeout}
}

func (w *window) isEmpty() bool { return len(w.flights) == w.abandonedCount }

func (w *window) countFlights() int { return len(w.flights) - w.abandonedCount }

func (w *window) isFull() bool { return w.countFlights() >= maxFlightCount }

func (w *window) hasTimedOut(now time.Duration) bool { return !w.isEmpty() && now >= w.timeoutAt }

func (w *window) addFlight(added flight) {
	if w.isEmpty() {
		w.timeoutAt = added.sentAt + w.timeout
	}
	w.flights = append(w.flights, added)
}

func (w *window) abandonFlights() {
	w.flights = slices.Delete(w.flights, 0, max(len(w.flights)-maxAbandonedCount, 0))
	w.abandonedCount = len(w.flights)
}

func (w *window) findIndex(serial uint64) int {
	return slices.IndexFunc(w.flights, func(f flight) bool { return f.serial == serial })
}

func (w *window) findFlight(serial uint64) (match flight, isAbandoned, found bool) {
	index := w.findIndex(serial)
	if index < 0 {
		return flight{}, false, false
	}
	return w.flights[index], index < w.abandonedCount, true
}

// removeFlightsUpTo takes a flight whose receipt has arrived at now. That receipt supersedes those of the earlier ones.
func (w *window) removeFlightsUpTo(answered flight, now time.Duration) {
	count := w.findIndex(answered.serial) + 1
	w.flights, w.abandonedCount = slices.Delete(w.flights, 0, count), max(w.abandonedCount-count, 0)
	w.timeout = min(max(2*(now-answered.sentAt), minReceiptTimeout), maxReceiptTimeout)
	w.timeoutAt = now + w.timeout
	w.minDelay = min(w.minDelay, now-answered.sentAt)
	w.excessDelay = now - answered.sentAt - w.minDelay
}

// shrink follows a delivery of which the destination has decided only decidedCount entries. It reads the payees of all that it gets.
func (w *window) shrink(decidedCount int) { w.maxEntryCount = 2 * decidedCount }

func (w *window) grow() { w.maxEntryCount = min(2*w.maxEntryCount, maxWindowSize) }
