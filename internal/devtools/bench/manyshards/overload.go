package manyshards

import (
	"fmt"
	"time"
)

// A second is normal if no payment fails, and its median and p99 are at most normalFactor times those before the overload.
const normalFactor = 2

// overloadSummary describes the period of Plan.OverloadRate.
type overloadSummary struct {
	// usefulRate counts the final results that arrived during the period.
	offeredRate, usefulRate float64
	// recoveryTime lasts from the period's end to the first of normalSecondCount normal seconds in a row.
	recoveryTime time.Duration
	hasRecovered bool
	// unsentCount payments never reached the cluster, which shortens its backlog.
	unsentCount int64
}

// computeThroughput returns the final results per second that arrived from start up to end.
func (r *Report) computeThroughput(start, end time.Duration) float64 {
	var count int64
	for second := start / time.Second; second < end/time.Second; second++ {
		count += r.CompletedCounts[int(second)]
	}
	return float64(count) / (end - start).Seconds()
}

func (r *Report) summarizeOverload() overloadSummary {
	const normalSecondCount = 3
	start, end := r.Plan.OverloadAfter, r.Plan.OverloadAfter+r.Plan.OverloadDuration
	summary := overloadSummary{usefulRate: r.computeThroughput(start, end), unsentCount: r.FailedCounts[causeUnsent]}
	var before Tally
	normalCount := 0
	for offset := time.Duration(0); offset < r.Plan.Duration && !summary.hasRecovered; offset += time.Second {
		switch second := r.getSecond(int(offset / time.Second)); {
		case offset < start:
			before.add(second)
		case offset < end:
			summary.offeredRate += float64(second.OfferedCount) / r.Plan.OverloadDuration.Seconds()
		case second.isNormal(&before):
			normalCount++
			summary.hasRecovered = normalCount == normalSecondCount
		default:
			normalCount, summary.recoveryTime = 0, offset+time.Second-end
		}
	}
	return summary
}

func (t *Tally) isNormal(before *Tally) bool {
	isWithinFactor := func(percentile float64) bool {
		return t.Latency.GetPercentileMs(percentile) <= normalFactor*before.Latency.GetPercentileMs(percentile)
	}
	return t.FailedCount == 0 && isWithinFactor(50) && isWithinFactor(99)
}

func (s overloadSummary) String() string {
	text := fmt.Sprintf("overload: offered %.0f/s, useful %.0f/s; ", s.offeredRate, s.usefulRate)
	if s.unsentCount > 0 {
		text += fmt.Sprintf("the generators have shed %d payments themselves; ", s.unsentCount)
	}
	if !s.hasRecovered {
		return text + "latency was not normal again within the run"
	}
	return text + fmt.Sprintf("latency was normal again %.0f s after its end", s.recoveryTime.Seconds())
}
