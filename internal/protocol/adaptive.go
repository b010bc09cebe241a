package protocol

import (
	"math"
	"time"
)

// FailureDetector selects how long a voter waits for a silent primary.
type FailureDetector string

const (
	// DetectorFixed waits for Options.FailureTimeout.
	DetectorFixed FailureDetector = ""
	// DetectorPhi waits until a normal distribution of the recent gaps between
	// heartbeats gives the silence a probability of 1e-8.
	DetectorPhi FailureDetector = "phi"
	// DetectorPeak waits for 1.5 times the longest recent gap.
	DetectorPeak FailureDetector = "peak"
)

const (
	minAdaptiveTimeout = 100 * time.Millisecond
	maxAdaptiveTimeout = time.Second
	phiDeviationCount  = 5.61
	// gapWindowSize is the number of gaps that the moving averages span.
	gapWindowSize = 1000
	peakMargin    = 1.5
	peakHalfLife  = 5 * time.Minute
)

// gapEstimator summarizes the gaps between heartbeats, in nanoseconds.
type gapEstimator struct {
	count, mean, variance, peak float64
	// Frames arrive more often than heartbeats, so a sample is the longest gap
	// in one heartbeat interval.
	longestGap, sampledAt time.Duration
}

func (e *gapEstimator) observeGap(now, gap time.Duration) {
	if e.longestGap = max(e.longestGap, gap); now-e.sampledAt < heartbeatInterval {
		return
	}
	sample := float64(e.longestGap)
	e.count = min(e.count+1, gapWindowSize)
	deviation := sample - e.mean
	e.mean += deviation / e.count
	e.variance += (deviation*(sample-e.mean) - e.variance) / e.count
	e.peak = max(sample, e.peak*math.Exp2(-float64(now-e.sampledAt)/float64(peakHalfLife)))
	e.longestGap, e.sampledAt = 0, now
}

func (r *Replica) getSilenceTimeout() time.Duration {
	e := &r.detector.gaps
	var timeout float64
	switch r.options.FailureDetector {
	case DetectorPhi:
		timeout = e.mean + phiDeviationCount*math.Sqrt(e.variance)
	case DetectorPeak:
		timeout = peakMargin * e.peak
	default:
		return r.options.FailureTimeout
	}
	return min(max(time.Duration(timeout), minAdaptiveTimeout), maxAdaptiveTimeout)
}
