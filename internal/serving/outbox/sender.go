package outbox

import (
	"time"

	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

const (
	// maxDeliverySize bounds a delivery without its last entry.
	maxDeliverySize = 128 << 10
	// A channel delivers no entry while maxUnsettledCount rejections await their refunds, because each receipt lists them all.
	maxUnsettledCount = 2048
	// The delay after a failure doubles from TickInterval up to maxRetryDelay.
	maxRetryDelay = 500 * time.Millisecond
	// An empty delivery compares the ends of a channel that is stopped, or idle.
	stoppedProbeInterval = 500 * time.Millisecond
	idleProbeInterval    = 10 * time.Second
	// settlementDelay lets one transaction settle many credits, unless a client waits for one.
	settlementDelay = 50 * time.Millisecond
	// A receipt does not wait for the commit of an earlier one's settlement, unless maxSettlementCount are in progress.
	maxSettlementCount = 4
	// While maxEagerFlightCount deliveries are unanswered, fewer than minEagerEntryCount entries wait for a receipt, or for
	// a part of the receipts' excess delay, up to maxSendDelay. A destination that becomes slow thus gets fewer deliveries, which cost it less.
	maxSendDelay        = 40 * time.Millisecond
	maxEagerFlightCount = 3
	minEagerEntryCount  = 32
)

// sender drives the channel to one destination.
type sender struct {
	dispatcher *Dispatcher
	id         channel.ID
	// head is the newest committed one that a call has returned.
	head    channel.Outbound
	hasHead bool
	// last is the highest committed number known.
	last uint64

	// delivered ends the entries that the destination has decided, and queue continues it without a gap.
	delivered channel.Position
	queue     []channel.Queued
	// later holds consecutive entries that follow a gap after queue, until loads have filled it. queueSize includes laterSize.
	later                []channel.Queued
	queueSize, laterSize int
	// sentCount entries of queue are in the flights of window.
	sentCount int
	window    window
	sentAt    time.Duration
	isPaced   bool
	isLoading bool
	loadAt    time.Duration
	// waitingSince is when delivered last advanced, or fell behind last.
	waitingSince time.Duration
	// backlogTimeMs is when the oldest undecided entry was written, from the first load until a decision. It shows the wait under earlier primaries.
	backlogTimeMs int64
	hasLoaded     bool
	// unsettledSince is when head.Settled last advanced, or fell behind delivered.
	unsettledSince time.Duration
	// refusal and isDiskFull are those of channel.Status.
	refusal    string
	isDiskFull bool

	failureCount int
	// Nothing is sent before retryAt.
	retryAt, probeAt time.Duration

	// unsettled is the newest receipt, until a settlement has applied it.
	unsettled *timedReceipt
	settleAt  time.Duration
	// settlementCount settlements are in progress. settling is the receipt of the last one that has started.
	settlementCount int
	settling        *timedReceipt
	// agreedAt is the requestedAt of the last receipt that a settlement has found to agree, if hasAgreed.
	agreedAt  time.Duration
	hasAgreed bool
	// lastLeg is the highest number known of an entry that belongs to a group.
	lastLeg uint64

	// verified is a receipt whose entries up to verifiedNumber are known to be this channel's.
	verified       channel.Receipt
	verifiedNumber uint64
	knownBlocked   channel.KnownBlocked
	// waits is in order of number.
	waits []wait
}

// timedReceipt is a receipt with the time of its delivery. The destination may have lost entries at any time since.
type timedReceipt struct {
	channel.Receipt
	requestedAt time.Duration
}

// getPosition returns the position after the first count entries of the queue.
func (s *sender) getPosition(count int) channel.Position {
	if count == 0 {
		return s.delivered
	}
	return s.queue[count-1].Position
}

func (s *sender) getDelay() time.Duration {
	if s.last == s.delivered.Number {
		return 0
	}
	return s.dispatcher.now - s.waitingSince
}

func (s *sender) getSettlementDelay() time.Duration {
	if s.delivered.Number == s.head.Settled.Number {
		return 0
	}
	return s.dispatcher.now - s.unsettledSince
}

func (s *sender) raiseLast(number uint64) {
	if s.last == s.delivered.Number {
		s.waitingSince = s.dispatcher.now
	}
	s.last = max(s.last, number)
}

func (s *sender) updateHead(head channel.Outbound) {
	if !s.hasHead && head.Stop == "" && head.Sent == head.Settled {
		s.probeAt = s.dispatcher.now + idleProbeInterval
	}
	if s.hasHead && (head.Settled.Number < s.head.Settled.Number || head.DisplacementCount < s.head.DisplacementCount) {
		return
	}
	if head.DisplacementCount > s.head.DisplacementCount {
		s.head, s.last = head, head.Sent.Number
		s.dropLater(len(s.later))
		s.forgetUnsettled()
	}
	if s.raiseLast(head.Sent.Number); head.Stop.NeedsRepair() {
		s.waits = nil // A repair may give their numbers to other payments. They end at their timeouts.
	}
	if head.Settled.Number > s.head.Settled.Number {
		tracepoint.RecordEntries(tracepoint.SettlementCommitted, s.id.Source, s.id.Destination, s.head.Settled.Number, head.Settled.Number)
		s.unsettledSince = s.dispatcher.now
	}
	if s.head, s.hasHead = head, true; head.Settled.Number > s.delivered.Number {
		s.advanceDelivered(head.Settled)
	}
	s.joinLater()
	s.resolveWaits()
}

func (s *sender) forgetUnsettled() {
	s.delivered, s.queue, s.verifiedNumber = s.head.Settled, nil, 0
	s.addQueueSize(s.laterSize - s.queueSize)
	s.forgetFlights(0)
}

func (s *sender) advanceDelivered(position channel.Position) {
	tracepoint.RecordEntries(tracepoint.ReceiptReceived, s.id.Source, s.id.Destination, s.delivered.Number, position.Number)
	count := int(min(position.Number-s.delivered.Number, uint64(len(s.queue))))
	for _, entry := range s.queue[:count] {
		s.addQueueSize(-getQueuedSize(entry))
	}
	if s.delivered.Number <= s.head.Settled.Number {
		s.unsettledSince = s.dispatcher.now
	}
	clear(s.queue[:count])
	s.backlogTimeMs = 0
	s.delivered, s.queue, s.sentCount, s.waitingSince = position, s.queue[count:], max(s.sentCount-count, 0), s.dispatcher.now
}

// rewind sends the entries in flight again after delay. Their receipts still count.
func (s *sender) rewind(delay time.Duration) {
	s.window.abandonFlights()
	s.sentCount, s.retryAt, s.probeAt = 0, s.dispatcher.now+delay, s.dispatcher.now
}

// forgetFlights is rewind for deliveries whose receipts would be outdated.
func (s *sender) forgetFlights(delay time.Duration) {
	s.rewind(delay)
	s.window = newWindow()
}

func (s *sender) recordFailure() {
	s.rewind(min(TickInterval<<min(s.failureCount, 10), maxRetryDelay))
	s.failureCount++
}

func (s *sender) awaitsRefunds() bool {
	rejected := s.verified.Rejected
	return len(rejected) >= maxUnsettledCount && rejected[len(rejected)-maxUnsettledCount].Number > s.head.Settled.Number
}

// advance starts whatever is due.
func (s *sender) advance() {
	now := s.dispatcher.now
	if !s.hasHead || s.dispatcher.isClosed {
		return
	}
	if s.window.hasTimedOut(now) {
		s.recordFailure()
	}
	if s.unsettled != nil && now >= s.settleAt && s.maySettle() {
		s.settle()
	}
	if now < s.retryAt {
		return
	}
	// While a channel fails, one delivery at a time finds out when it works again.
	for s.head.Stop == "" && !s.awaitsRefunds() && s.hasEntriesToSend() && !s.window.isFull() && (s.failureCount == 0 || s.window.isEmpty()) &&
		s.dispatcher.pacer.takeTurn(s, len(s.queue)-s.sentCount) {
		s.send(min(min(len(s.queue), s.window.maxEntryCount)-s.sentCount, channel.MaxDeliveryCount))
	}
	if s.window.isEmpty() && now >= s.probeAt && s.settlementCount == 0 && !s.isPaced {
		s.send(0)
	}
	if s.head.Stop == "" && !s.isLoading && now >= s.loadAt && s.getPosition(len(s.queue)).Number < s.last && s.queueSize-s.laterSize < s.getQueueLimit()/2 {
		s.load(false)
	}
}

func (s *sender) hasEntriesToSend() bool {
	if s.window.countFlights() >= maxEagerFlightCount && len(s.queue)-s.sentCount < minEagerEntryCount &&
		s.dispatcher.now-s.sentAt <= min(s.window.excessDelay/(2*maxEagerFlightCount), maxSendDelay) {
		return false
	}
	return s.sentCount < min(len(s.queue), s.window.maxEntryCount)
}

// maySettle lets a settlement overlap others only if its receipt continues theirs in the same history. They may then execute in any order.
func (s *sender) maySettle() bool {
	if s.settlementCount == 0 {
		return true
	}
	next, previous := s.unsettled, s.settling
	return s.settlementCount < maxSettlementCount && s.head.Stop == "" && s.failureCount == 0 && !next.IsFenced && !previous.IsFenced &&
		next.CreditedAt.Epoch == previous.CreditedAt.Epoch && next.Applied.Number > previous.Applied.Number
}

// send delivers up to maxCount entries after those in flight.
func (s *sender) send(maxCount int) {
	d, previous, count, size := s.dispatcher, s.getPosition(s.sentCount), 0, 0
	for ; count < maxCount && size < maxDeliverySize; count++ {
		size += len(s.queue[s.sentCount+count].Encoded)
	}
	end, entries := s.getPosition(s.sentCount+count), make(channel.Entries, 0, size)
	for _, entry := range s.queue[s.sentCount : s.sentCount+count] {
		entries = append(entries, entry.Encoded...)
	}
	if s.probeAt = d.now + idleProbeInterval; s.head.Stop != "" {
		s.probeAt = d.now + stoppedProbeInterval
	}
	tracepoint.RecordEntries(tracepoint.DeliverySent, s.id.Source, s.id.Destination, previous.Number, end.Number)
	d.lastSerial++
	s.sentCount, s.sentAt = s.sentCount+count, d.now
	s.window.addFlight(flight{d.lastSerial, previous.Number, end.Number, d.now})
	header := channel.Header{ID: s.id, SourceEpoch: d.options.Epoch, Serial: d.lastSerial, Settled: s.head.Settled.Number}
	d.options.Effects.Send(channel.Delivery{
		Header: header, IsStopped: s.head.Stop != "", DestinationEpoch: s.head.CreditedAt.Epoch, KnownBlocked: s.knownBlocked.Version,
		CededSlots: d.cededSlots, HasAgreedEverywhere: d.hasAgreedEverywhere, HeirRanges: d.heirRanges[s.id.Destination], Previous: previous, Entries: entries,
	})
}

func (s *sender) handleReceipt(receipt channel.Receipt) {
	now := s.dispatcher.now
	answered, isLate, found := s.window.findFlight(receipt.Serial)
	if !found || isLate && receipt.Refusal != "" {
		return
	}
	if !s.knownBlocked.CompleteReceipt(&receipt) {
		return // A later one lists the blocked credits again.
	}
	if s.refusal = receipt.Refusal; receipt.Refusal != "" {
		s.recordFailure()
		return
	}
	s.window.removeFlightsUpTo(answered, now)
	if s.isDiskFull = receipt.IsDiskFull; receipt.AwaitsSource || receipt.IsDiskFull {
		s.probeAt = min(s.probeAt, now+stoppedProbeInterval)
	}
	count := receipt.Applied.Number - s.delivered.Number
	isKnown := receipt.Applied.Number >= s.delivered.Number && count <= uint64(len(s.queue)) && receipt.Applied.Matches(s.getPosition(int(count)))
	if isKnown && count > 0 {
		s.advanceDelivered(s.getPosition(int(count)))
	}
	if s.verified, s.verifiedNumber = receipt, receipt.Applied.Number; !isKnown {
		// Only a settlement can tell whether the destination is merely ahead of the queue.
		s.forgetUnsettled()
	}
	switch applied := receipt.Applied.Number; {
	case isKnown && applied >= answered.last:
		s.failureCount = 0
		s.window.grow()
	case isKnown && count > 0 && applied > answered.previous: // The destination has spent its budget, and so ignores the later flights.
		s.failureCount = 0
		s.window.shrink(int(applied - answered.previous))
		s.rewind(0)
	case !isKnown || !isLate:
		s.recordFailure()
	}
	if s.unsettled == nil {
		s.settleAt = now + settlementDelay
	}
	if s.failureCount > 0 || receipt.IsFenced || s.head.Stop != "" || len(receipt.Rejected) > 0 || s.lastLeg > s.head.Settled.Number {
		s.settleAt = now
	}
	s.unsettled = &timedReceipt{receipt, answered.sentAt}
	s.resolveWaits()
	s.advance()
}

func (s *sender) settle() {
	receipt := s.unsettled
	s.settlementCount, s.settling, s.unsettled = s.settlementCount+1, receipt, nil
	s.dispatcher.execute(command.NewSettlementCall(receipt.Receipt), func(result *command.ChannelResult) {
		if s.settlementCount--; result == nil {
			s.endWaitsUpTo(receipt.Applied.Number) // A former primary will never store their outcomes.
			s.retrySettlement(receipt, s.dispatcher.now+settlementDelay)
			return
		}
		if s.moveWaits(result.Moves); result.NeedsSurvey {
			s.dispatcher.survey()
		}
		head := result.Heads[0]
		if settled := min(head.Settled.Number, receipt.Applied.Number); head.Stop == "" && settled > s.verifiedNumber {
			s.verified, s.verifiedNumber = receipt.Receipt, settled
		}
		if result.NeedsMoreSteps {
			s.lastLeg = max(s.lastLeg, head.Settled.Number+1)
		}
		if head.Stop == "" && head.Settled.Number < receipt.Applied.Number && (result.NeedsMoreSteps || head.Settled.Number > s.head.Settled.Number) {
			s.retrySettlement(receipt, s.dispatcher.now)
		}
		if result.HasAgreed {
			s.agreedAt, s.hasAgreed = receipt.requestedAt, true
		}
		if result.HasAgreed && head.Settled.Number > s.delivered.Number { // The destination was only ahead, as after a change of primary.
			s.failureCount, s.retryAt = 0, 0
		}
		if head.Stop != "" {
			s.forgetFlights(stoppedProbeInterval)
		} else if s.head.Stop != "" || head.CreditedAt.Epoch.Generation() != s.head.CreditedAt.Epoch.Generation() {
			s.probeAt = s.dispatcher.now // Only a delivery tells the destination of the agreement.
		}
		s.updateHead(head)
		s.advance()
	})
}

// retrySettlement prefers a newer receipt, if one has arrived.
func (s *sender) retrySettlement(receipt *timedReceipt, at time.Duration) {
	if s.settleAt = at; s.unsettled == nil && s.settling == receipt {
		s.unsettled = receipt
	}
}
