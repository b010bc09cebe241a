package shardclock

import (
	"slices"
	"time"
)

// The interval between exchanges of readings doubles within these bounds after a start.
// A voter that has not heard a majority yet asks at least every startExchangeInterval.
const (
	MinExchangeInterval   = 20 * time.Millisecond
	startExchangeInterval = 100 * time.Millisecond
	maxExchangeInterval   = 5 * time.Second
)

// Sample is another voter's answer in an exchange. It is zero if there was none.
type Sample struct {
	Reading
	// ReceivedAt is used only for its monotonic reading.
	ReceivedAt time.Time
}

// Share returns the Reading for other voters, which has no steady clock until that has started.
func (c *Clock) Share() Reading {
	if !c.IsStarted() {
		return Reading{Wall: c.Read().Wall}
	}
	return c.Read()
}

// ComputeExchangeInterval returns the delay between the exchange that has just ended and the next. previous is the delay before it.
func (c *Clock) ComputeExchangeInterval(previous time.Duration, isVoter bool) time.Duration {
	if isVoter && c.Now().Earliest.IsZero() {
		return min(2*previous, startExchangeInterval)
	}
	return min(2*previous, maxExchangeInterval)
}

// MayEndExchange reports whether an exchange need not wait for more than answerCount steady clocks of otherCount other voters.
// A running clock that has not been synchronized waits only for a majority, because its node expires nothing until then.
func (c *Clock) MayEndExchange(answerCount, otherCount int) bool {
	return 2*(answerCount+1) > otherCount+1 && c.IsStarted() && c.Now().Earliest.IsZero()
}

// EndExchange takes one sample for each other voter, all requested after startedAt. It first
// advances each by its age, since the exchange may have waited for seconds for a silent voter.
func (c *Clock) EndExchange(startedAt time.Time, samples []Sample, isVoter bool) {
	var wallTimes []time.Time
	var readings []Reading
	var maxDelay time.Duration
	now, voterCount := time.Now(), len(samples)+1
	for _, sample := range samples {
		age := now.Sub(sample.ReceivedAt)
		if !sample.Wall.IsZero() {
			wallTimes = append(wallTimes, sample.Wall.Add(age))
		}
		if !sample.Steady.IsZero() {
			readings = append(readings, Reading{Wall: sample.Wall.Add(age), Steady: sample.Steady.Add(age)})
			maxDelay = max(maxDelay, sample.ReceivedAt.Sub(startedAt))
		}
	}
	c.CompareWallClocks(wallTimes, voterCount)
	if len(readings) > 0 {
		c.Start(slices.MinFunc(readings, func(a, b Reading) int { return a.Steady.Compare(b.Steady) }).Steady)
	}
	if isVoter {
		c.synchronize(readings, voterCount, maxDelay)
	}
}
