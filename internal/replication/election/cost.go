package election

import (
	"math"
	"time"
)

// This file estimates how long a change of primary would delay payments (F7, F8). A primary keeps its role through any silence
// or slowness that is shorter, so an election at most doubles a delay, and load that slows elections makes them rarer.

const (
	// MaxWaitPercent is the Service.WaitPercent from which ContendedTimeout applies in full.
	MaxWaitPercent = 200
	// Up to overloadedWaitPercent, threads that run briefly still get a processor within a millisecond.
	overloadedWaitPercent = 800
	// SaturatedWaitPercent is the one at which the duration of an election has risen from there to FailureTimeout.
	SaturatedWaitPercent = 1300
	// costPerStolenPercent is for the two round trips that an election adds to a commit.
	costPerStolenPercent = 2 * delayPerStolenPercent
	// Each active channel adds costPerChannel, up to maxChannelCost: both of its ends must find, confirm and refill it.
	costPerChannel = 5 * time.Millisecond
	maxChannelCost = 100 * time.Millisecond
)

// estimateReplacementCost returns at least SilenceTimeout. A machine's load counts only as far as
// the successors share it, because a primary that alone is starved is replaced quickly.
func (e *Elector) estimateReplacementCost(service Service, leadership Leadership) time.Duration {
	waitPercent := min(service.WaitPercent, getSuccessorWaitPercent(leadership, service.WaitPercent))
	stolenPercent := service.StolenPercent
	for _, f := range leadership.Followers {
		if f.IsReachable && f.Synced > 0 {
			stolenPercent = min(stolenPercent, f.Condition.StolenPercent)
		}
	}
	return min(max(e.getContendedTimeout(waitPercent), costPerStolenPercent*time.Duration(stolenPercent), estimateChannelCost(service)), e.timeouts.FailureTimeout)
}

func estimateChannelCost(service Service) time.Duration {
	return min(costPerChannel*time.Duration(service.ChannelCount), maxChannelCost)
}

// getContendedTimeout returns about how long an election takes among processes with waitPercent. The scheduler alone rarely silences one for longer.
func (e *Elector) getContendedTimeout(waitPercent int) time.Duration {
	return max(e.timeouts.SilenceTimeout, e.timeouts.ContendedTimeout*time.Duration(min(waitPercent, MaxWaitPercent))/MaxWaitPercent) + e.estimateSchedulingDelay(waitPercent)
}

// estimateSchedulingDelay returns what an overloaded machine adds to an election, or to the latency that a voter has at a lucky moment.
func (e *Elector) estimateSchedulingDelay(waitPercent int) time.Duration {
	excessPercent := max(min(waitPercent, SaturatedWaitPercent)-overloadedWaitPercent, 0)
	return (e.timeouts.FailureTimeout - e.timeouts.ContendedTimeout) * time.Duration(excessPercent) / (SaturatedWaitPercent - overloadedWaitPercent)
}

// getSuccessorWaitPercent returns the Condition.WaitPercent of the second least contended follower, because a successor needs at
// least one other voter for its first commit. A follower that has not reported counts as the worst, and at least as unknownPercent.
func getSuccessorWaitPercent(leadership Leadership, unknownPercent int) int {
	lowest, second := math.MaxInt, math.MaxInt
	for _, f := range leadership.Followers {
		if percent := f.Condition.WaitPercent; f.IsReachable && f.Synced > 0 {
			lowest, second = min(lowest, percent), min(second, max(lowest, percent))
			unknownPercent = max(unknownPercent, percent)
		}
	}
	return min(second, unknownPercent)
}
