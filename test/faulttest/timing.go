package faulttest

import (
	"slices"
	"time"

	"example.com/cascade/internal/devtools/checker"
)

// ExpectMaxWriteGap runs during, and fails the test if no write is acknowledged
// for longer than limit, between its start and the first write after its end.
func (r *Run) ExpectMaxWriteGap(limit time.Duration, during func()) (longest time.Duration) {
	r.t.Helper()
	start := r.Elapsed()
	during()
	r.WaitForPrimary()
	record := checker.Record{Load: checker.Interval{Start: start, End: r.Elapsed()}}
	record.Operations = r.SelectOperations(func(operation checker.Operation) bool { return operation.End > start })
	for _, gap := range record.ListWriteGaps() {
		if gap.Duration() > limit {
			r.t.Errorf("write_gap=%v at %v exceeds limit=%v", gap.Duration(), gap.Start, limit)
		}
		longest = max(longest, gap.Duration())
	}
	r.t.Logf("longest_write_gap=%v", longest)
	return longest
}

// MeasureMedianLatency returns the median latency of the writes that are acknowledged in the next duration, or soon after.
func (r *Run) MeasureMedianLatency(duration time.Duration) time.Duration {
	r.t.Helper()
	start := r.Elapsed()
	r.HoldFaults(duration)
	r.WaitForPrimary()
	var latencies []time.Duration
	for _, write := range r.SelectOperations(func(write checker.Operation) bool { return write.End > start && write.IsAcknowledgement() }) {
		latencies = append(latencies, write.End-write.Start)
	}
	slices.Sort(latencies)
	return latencies[len(latencies)/2]
}

// RunInOneEpoch fails the test unless scenario returns nil and leaves the primary its epoch.
func (r *Run) RunInOneEpoch(scenario func(Primary) error) {
	r.t.Helper()
	primary := r.WaitForPrimary()
	err := scenario(primary)
	r.ExpectSamePrimary(primary)
	r.Require(err)
}
