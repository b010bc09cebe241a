package datagram

import "math"

const (
	initialLossRate = 0.01
	maxLossRate     = 0.12
	// lossMemory is about the number of packets that an estimate covers.
	lossMemory = 8192
)

// lossEstimate is the share of packets that a link loses at random, however little it carries.
type lossEstimate struct {
	rate float64
	// idleRate is the rate when the link last had no queue. Losses behind a queue cannot raise the estimate above it.
	idleRate float64
	// weight is the number of packets behind rate.
	weight float64
}

func newLossEstimate() lossEstimate {
	return lossEstimate{rate: initialLossRate, idleRate: initialLossRate, weight: lossMemory / 16}
}

// observeRound returns how many of a round's losses are beyond what random loss explains.
func (e *lossEstimate) observeRound(sentCount, lostCount float64, hasQueue bool) float64 {
	// The mean, a margin, and 4.5 standard deviations. On a link that loses nothing, one loss is congestion, as it is for TCP.
	mean := e.rate * sentCount
	explainedCount := 1.25*mean + 4.5*math.Sqrt(mean)
	e.rate = min(max((e.rate*e.weight+min(lostCount, explainedCount+0.5))/(e.weight+sentCount), 0), maxLossRate)
	e.weight = min(e.weight+sentCount, lossMemory)
	if !hasQueue {
		e.idleRate = e.rate
	}
	e.rate = min(e.rate, e.idleRate)
	return lostCount - explainedCount
}
