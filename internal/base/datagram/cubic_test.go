//go:build !race

package datagram

import (
	"math"
	"time"
)

// cubicFlow is an endless TCP transfer with CUBIC's window (RFC 9438), in packets.
type cubicFlow struct {
	window, maxWindow, inFlightCount, deliveredSize float64
	reducedAt, nextSendAt                           time.Time
}

const (
	cubicPacketSize = 1500
	cubicBackoff    = 0.7
	cubicScale      = 0.4
)

func (c *cubicFlow) sendPackets(m *linkModel) {
	const pacingRatio = 1.2
	roundTrip := 2 * m.delay
	if earliest := m.now.Add(-modelStep); c.nextSendAt.Before(earliest) {
		c.nextSendAt = earliest
	}
	for ; c.inFlightCount < c.window && !m.now.Before(c.nextSendAt); c.inFlightCount++ {
		c.nextSendAt = c.nextSendAt.Add(time.Duration(float64(roundTrip) / c.window / pacingRatio))
		sentAt, isDelivered := m.now, m.enqueue(cubicPacketSize) && m.random.Float64() >= m.lossRate
		key := m.busyUntil.Add(roundTrip).Truncate(modelStep).UnixNano()
		m.arrivals[key] = append(m.arrivals[key], func() {
			if c.inFlightCount--; isDelivered {
				c.handleAck(m.now.Sub(c.reducedAt).Seconds(), roundTrip.Seconds())
			} else if sentAt.After(c.reducedAt) {
				c.window, c.maxWindow, c.reducedAt = max(c.window*cubicBackoff, 2), c.window, m.now
			}
		})
	}
}

func (c *cubicFlow) handleAck(elapsed, roundTrip float64) {
	if c.deliveredSize += cubicPacketSize; c.maxWindow == 0 {
		c.window++
		return
	}
	cubicWindow := c.maxWindow + cubicScale*math.Pow(elapsed+roundTrip-math.Cbrt(c.maxWindow*(1-cubicBackoff)/cubicScale), 3)
	renoWindow := c.maxWindow*cubicBackoff + 3*(1-cubicBackoff)/(1+cubicBackoff)*elapsed/roundTrip
	c.window += min(max(max(cubicWindow, renoWindow)-c.window, 0)/c.window, 0.5)
}
