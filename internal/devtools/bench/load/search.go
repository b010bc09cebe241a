package load

import (
	"fmt"
	"math"
)

const (
	// TargetP99Ms is the latency limit of SearchRate.
	TargetP99Ms = 10
	// searchPrecision is the ratio between a failing and a passing rate at
	// which the search ends.
	searchPrecision = 1.07
	minSearchRate   = 100
)

// MeetsTarget reports whether every operation of an open-loop run was
// acknowledged, with a 99th percentile of at most TargetP99Ms.
func (r Result) MeetsTarget() bool {
	return r.Latency.Count > 0 && r.FailedCount+r.UnsentCount == 0 && r.Latency.P99Ms <= TargetP99Ms
}

// String returns a one-line summary.
func (r Result) String() string {
	offered := "closed loop"
	if r.OfferedRate > 0 {
		offered = fmt.Sprintf("offered %.0f/s", r.OfferedRate)
	}
	return fmt.Sprintf("%s: %.0f/s, p50 %.2f ms, p99 %.2f ms, p99.9 %.1f ms, max %.1f ms, late %.3f%%, failed %d, unsent %d",
		offered, r.AchievedRate, r.Latency.P50Ms, r.Latency.P99Ms, r.Latency.P999Ms, r.Latency.MaxMs,
		100*r.LateFraction, r.FailedCount, r.UnsentCount)
}

// SearchRate returns the highest rate below failingRate at which passes is
// true, to within 7%, or 0 if it fails down to 100 operations per second. It
// halves the rate until one passes and then bisects.
func SearchRate(failingRate float64, passes func(rate float64) bool) float64 {
	passingRate := 0.0
	for failingRate > passingRate*searchPrecision && failingRate >= 2*minSearchRate {
		rate := math.Round(failingRate / 2)
		if passingRate > 0 {
			rate = math.Round(math.Sqrt(passingRate * failingRate))
		}
		if passes(rate) {
			passingRate = rate
		} else {
			failingRate = rate
		}
	}
	return passingRate
}
