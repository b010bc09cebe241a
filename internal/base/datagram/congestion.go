package datagram

import (
	"math"
	"time"
)

const (
	initialWindowSize = 32 * maxPacketSize
	minWindowSize     = 4 * maxPacketSize
	// windowSlack is how far the window may grow beyond its use. It lets a live
	// stream send a batch at once, and ride out a backoff.
	windowSlack     = 4
	liveWindowSlack = 1.5
	// A round multiplies the window's increment by incrementGain, and a backoff by incrementDecay. The link
	// then overflows only once in some 30 rounds, which leaves TCP the time to gain a share.
	incrementGain, incrementDecay = 1.06, 0.25
	// The increment after a backoff is between these two. A new stream has the larger one, and so gains its share.
	minIncrement, maxIncrement = maxPacketSize / 3, 4 * maxPacketSize
	// A congested round multiplies the window by a factor between these two.
	minBackoff, maxBackoff = 0.5, 0.85
	// A stream below its minimum rate is urgent. Its window grows by at least minUrgentGrowth, its
	// increment by urgentGain, and a backoff takes at most urgentLossPenalty times the share that was lost.
	minUrgentGrowth, urgentGain, urgentLossPenalty = 1.0 / 64, 1.4, 8
	// pacingGain spreads a window over most of a round trip, so that a short queue absorbs it.
	pacingGain = 1.03
	// pacingQuantum is the duration of a burst, since timers are no more precise. A sender that keeps
	// waking later, by up to maxWakeupDelay, sends longer bursts, or it would lose most of its rate.
	pacingQuantum, maxWakeupDelay = 2 * time.Millisecond, 20 * time.Millisecond

	// A queue is standing if it delays each of a round's acks, at least minAckCount, by minQueueDelay.
	minQueueDelay = 2 * time.Millisecond
	minAckCount   = 4
	// maxQueueDelay is the queue that counts as congestion even without loss.
	maxQueueDelay = 100 * time.Millisecond
	// routeMemory is the number of rounds in which a longer route becomes the norm.
	routeMemory = 1024
	// outageTimeout is the wait for an ack after which nothing is known about the link.
	outageTimeout = time.Second
)

// controller decides how fast a sender may send. Like TCP it keeps a window, which
// it cuts on congestion. Unlike TCP it learns how many packets the link loses while
// it has no queue, and takes only further losses for congestion. Its growth does
// not depend on the round trip, which busy machines lengthen as much as a queue does.
type controller struct {
	// inFlight describes the packets after lastAck.lastNumber.
	inFlight     []sentPacket
	inFlightSize int
	nextSendAt   time.Time
	lastAck      ackTotals

	// increment is what windowSize gains in a round. It at most doubles.
	windowSize, increment   float64
	roundTrip, minRoundTrip time.Duration
	loss                    lossEstimate
	parityBudget            parityBudget
	round                   round
	// backoffRoundTrip is the round trip at the last verdict, if that was congestion.
	backoffRoundTrip time.Duration
	// minRate is the argument of Conn.SetMinRate.
	minRate float64
	// wakeupDelay is the moving average of how late the sender wakes.
	wakeupDelay time.Duration
	// isBacklogged is true if data waited throughout the last round.
	isBacklogged bool
}

type sentPacket struct {
	size   int
	sentAt time.Time
	// ackedSize is the receiver's total when the packet was sent.
	ackedSize uint64
}

// round lasts until a packet that was sent in it is acknowledged.
type round struct {
	startedAt                  time.Time
	startAck                   ackTotals
	minRoundTrip, roundTripSum time.Duration
	ackCount                   int
	reorderDistance            uint64
	// isDrained is true if the sender ran out of data.
	isDrained bool
	// isRecovery is true if the round's acks are for packets sent before a backoff.
	isRecovery bool
}

func (r *round) addAck(roundTrip time.Duration, reorderDistance uint64) {
	r.minRoundTrip, r.reorderDistance = min(r.minRoundTrip, roundTrip), max(r.reorderDistance, reorderDistance)
	r.roundTripSum += roundTrip
	r.ackCount++
}

func newController(now time.Time) controller {
	c := controller{windowSize: initialWindowSize, increment: math.Inf(1), minRoundTrip: silenceTimeout, loss: newLossEstimate(), parityBudget: newParityBudget()}
	c.startRound(now, false)
	return c
}

func (c *controller) startRound(now time.Time, isRecovery bool) {
	c.round = round{startedAt: now, startAck: c.lastAck, minRoundTrip: silenceTimeout, isRecovery: isRecovery}
}

// getSendTime returns when the next packet may leave, and false if it must wait for an ack.
func (c *controller) getSendTime() (time.Time, bool) {
	return c.nextSendAt, float64(c.inFlightSize) < c.windowSize
}

// getAckWait returns the age of the oldest packet that no ack covers.
func (c *controller) getAckWait(now time.Time) time.Duration {
	if len(c.inFlight) == 0 {
		return 0
	}
	return now.Sub(c.inFlight[0].sentAt)
}

func (c *controller) observeWakeup(delay time.Duration) {
	c.wakeupDelay += (min(delay, maxWakeupDelay) - c.wakeupDelay) / 32
}

// recordSent returns the number of a packet that leaves now. isLast is true if no data waits behind it.
func (c *controller) recordSent(now time.Time, size int, isLast bool) uint64 {
	if earliest := now.Add(-max(pacingQuantum, 2*c.wakeupDelay)); c.nextSendAt.Before(earliest) {
		c.nextSendAt = earliest
	}
	gain := pacingGain + min(c.increment/c.windowSize, 1)
	c.nextSendAt = c.nextSendAt.Add(time.Duration(float64(size) / (gain * c.windowSize) * float64(c.roundTrip)))
	c.inFlight, c.inFlightSize = append(c.inFlight, sentPacket{size, now, c.lastAck.size}), c.inFlightSize+size
	c.round.isDrained = c.round.isDrained || isLast
	return c.lastAck.lastNumber + uint64(len(c.inFlight))
}

// handleAck returns when the last packet that a covers was sent, or false if it covers no new one.
func (c *controller) handleAck(now time.Time, a *ack) (time.Time, bool) {
	count := a.lastNumber - c.lastAck.lastNumber
	if count == 0 || count > uint64(len(c.inFlight)) {
		return time.Time{}, false
	}
	// Earlier packets have arrived or are lost, and occupy the link no longer.
	last := c.inFlight[count-1]
	isOutage := c.getAckWait(now) > c.roundTrip+outageTimeout
	for _, p := range c.inFlight[:count] {
		c.inFlightSize -= p.size
	}
	c.inFlight = c.inFlight[count:]
	if !c.round.isRecovery && c.windowSize < windowSlack*float64(a.size-last.ackedSize) {
		c.windowSize += float64(a.size-c.lastAck.size) * min(c.increment/c.windowSize, 1)
	}
	c.lastAck, c.roundTrip = a.ackTotals, now.Sub(last.sentAt)
	c.minRoundTrip = min(c.minRoundTrip, c.roundTrip)
	c.round.addAck(c.roundTrip, a.reorderDistance)

	switch {
	case isOutage:
		c.windowSize, c.increment = initialWindowSize, math.Inf(1)
		c.startRound(now, true)
	case !last.sentAt.Before(c.round.startedAt):
		c.isBacklogged = !c.round.isDrained
		c.startRound(now, !c.round.isRecovery && c.judgeRound(now))
	}
	return last.sentAt, true
}

// judgeRound adapts the window to the round that has ended, and reports whether it was congested.
func (c *controller) judgeRound(now time.Time) bool {
	r := &c.round
	sentCount := float64(c.lastAck.lastNumber - r.startAck.lastNumber)
	lostCount := sentCount - float64(c.lastAck.packetCount-r.startAck.packetCount)
	meanRoundTrip := r.roundTripSum / time.Duration(r.ackCount)
	idleRoundTrip := c.minRoundTrip + c.minRoundTrip/16 + ackInterval
	hasStandingQueue := r.ackCount >= minAckCount && r.minRoundTrip > c.minRoundTrip+minQueueDelay
	// Packets that were overtaken may yet arrive.
	excessLossCount := c.loss.observeRound(sentCount, lostCount, hasStandingQueue || meanRoundTrip > idleRoundTrip) - float64(r.reorderDistance)
	c.parityBudget.observeRound(hasStandingQueue)
	isDelayed := c.observeDelay(r.minRoundTrip)
	isCongested := isDelayed || excessLossCount > 0
	deliveredSize := float64(c.lastAck.size - r.startAck.size)
	isUrgent := deliveredSize < c.minRate*now.Sub(r.startedAt).Seconds()
	if isCongested {
		// Emptying the queue shows newer streams the link's true round trip.
		backoff := max(min(maxBackoff, 1-lostCount/sentCount, float64(c.minRoundTrip)/float64(meanRoundTrip)), minBackoff)
		if r.isDrained {
			// A live stream keeps its rate for as long as the link delivers it, and bulk transfers yield.
			backoff = max(backoff, min(liveWindowSlack*deliveredSize/c.windowSize, 1))
		} else if isUrgent && !isDelayed {
			backoff = max(backoff, 1-urgentLossPenalty*excessLossCount/sentCount)
		}
		c.windowSize, c.backoffRoundTrip = max(c.windowSize*backoff, minWindowSize), r.minRoundTrip
		c.increment = min(max(min(c.increment, c.windowSize)*incrementDecay, minIncrement), maxIncrement)
	} else {
		c.increment, c.backoffRoundTrip = c.increment*incrementGain, 0
	}
	if isUrgent {
		c.increment = max(c.increment*urgentGain, c.windowSize*minUrgentGrowth)
	}
	return isCongested
}

// observeDelay takes a round's least round trip, and reports whether it shows too long a queue.
func (c *controller) observeDelay(roundTrip time.Duration) bool {
	c.minRoundTrip += (roundTrip - c.minRoundTrip) / routeMemory
	if roundTrip > c.minRoundTrip+maxQueueDelay && (roundTrip-c.backoffRoundTrip).Abs() < roundTrip/16 {
		// The last backoff changed nothing, so the delay is the route's or that of other traffic.
		c.minRoundTrip = roundTrip
	}
	return roundTrip > c.minRoundTrip+maxQueueDelay
}
