package faulttest

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/testing/checker"
)

const (
	// maxHostDelay is the longest wake-up and fsync of a host on which limits apply unchanged.
	maxHostDelay = protocol.DefaultElectionTimeout
	// minHostStall is the shortest such delay that is a stall. Another process may get a longer one.
	minHostStall = maxHostDelay / 2
	// maxFalseAlarmCount false alarms raise the election timeout to its maximum.
	maxFalseAlarmCount = 7
)

// hostMonitor records when the machine that runs the test stalls. It uses no process of the cluster.
type hostMonitor struct {
	mutex  sync.Mutex
	stalls []checker.Interval
}

// monitorHost times a wake-up and an fsync, repeatedly, until ctx ends.
func (r *Run) monitorHost(ctx context.Context) error {
	file, err := os.Create(filepath.Join(r.Directory, "host-monitor"))
	if err != nil {
		return err
	}
	defer file.Close()
	for start := r.Elapsed(); wakeup.Sleep(ctx, pollInterval); start = r.Elapsed() {
		_, err := file.WriteAt([]byte{0}, 0)
		if err := errors.Join(err, file.Sync()); err != nil {
			return err
		}
		if delay := (checker.Interval{Start: start + pollInterval, End: r.Elapsed()}); delay.Duration() > minHostStall {
			r.host.mutex.Lock()
			r.host.stalls = append(r.host.stalls, delay)
			r.host.mutex.Unlock()
		}
	}
	return nil
}

// findLongestStall returns the duration of the longest stall that overlaps one of intervals, or 0.
func (m *hostMonitor) findLongestStall(intervals ...checker.Interval) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stall := range m.stalls {
		if slices.ContainsFunc(intervals, func(interval checker.Interval) bool { return stall.Start < interval.End && interval.Start < stall.End }) {
			longest = max(longest, stall.Duration())
		}
	}
	return longest
}

// scaleLimit returns limit, raised in proportion to any stall of the host beyond maxHostDelay during intervals.
func (r *Run) scaleLimit(limit time.Duration, intervals ...checker.Interval) time.Duration {
	r.t.Helper()
	longest := r.host.findLongestStall(intervals...)
	scaled := max(limit, time.Duration(float64(limit)*float64(longest)/float64(maxHostDelay)))
	if scaled > limit {
		r.t.Logf("the host stalled for %v, so limit=%v becomes %v", longest, limit, scaled)
	}
	return scaled
}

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
		longest = max(longest, gap.Duration())
	}
	if r.t.Logf("write_gap=%v", longest); longest > r.scaleLimit(limit, record.Load) {
		r.t.Errorf("write_gap=%v exceeds limit=%v", longest, limit)
	}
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
//
// A host that stalls the primary rightly causes a failover. Only if the host has
// stalled does RunInOneEpoch recover the cluster and run scenario on the successor.
func (r *Run) RunInOneEpoch(scenario func(Primary) error) {
	r.t.Helper()
	for range maxFalseAlarmCount + 1 {
		start, primary := r.Elapsed(), r.WaitForPrimary()
		err := scenario(primary)
		successor := r.WaitForPrimary()
		if successor.Epoch == primary.Epoch {
			r.Require(err)
			return
		}
		stall := r.host.findLongestStall(checker.Interval{Start: start, End: r.Elapsed()})
		if stall == 0 {
			r.t.Fatalf("primary=%s leads epoch=%d; expected primary=%s to keep epoch=%d", successor.ID, successor.Epoch, primary.ID, primary.Epoch)
		}
		r.t.Logf("epoch=%d ended while the host stalled for %v; repeating the scenario", primary.Epoch, stall)
		r.Recover()
	}
	r.t.Fatalf("the primary changed in each of attempt_count=%d runs of the scenario", maxFalseAlarmCount+1)
}
