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
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/replication/protocol"
	"example.com/cascade/internal/testing/checker"
)

const (
	// maxHostDelay is the longest wake-up and fsync of a host on which limits apply unchanged.
	maxHostDelay = protocol.DefaultElectionTimeout
	// MaxScaledLimit is the most to which a stall of the host raises a limit.
	MaxScaledLimit = 2 * time.Second
	// minHostStall is the shortest such delay that is a stall. Another process may get a longer one.
	minHostStall = maxHostDelay / 2
	// handoverDelay is how long a slow primary still acknowledges writes (E14).
	handoverDelay = 100 * time.Millisecond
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

// findLongestStall returns the duration of the longest stall that overlaps interval, or 0.
func (m *hostMonitor) findLongestStall(interval checker.Interval) (longest time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, stall := range m.stalls {
		if stall.Start < interval.End && interval.Start < stall.End {
			longest = max(longest, stall.Duration())
		}
	}
	return longest
}

// expectGapsWithin fails the test if one of gaps exceeds limit. A stall of the host
// beyond maxHostDelay raises the limit in proportion, for the gaps that it overlaps.
func (r *Run) expectGapsWithin(limit time.Duration, gaps []checker.Interval) {
	r.t.Helper()
	for _, gap := range gaps {
		if gap.Duration() <= limit {
			continue
		}
		stall := r.host.findLongestStall(gap)
		r.t.Logf("write_gap=%v at %v exceeds limit=%v, with host_stall=%v", gap.Duration(), gap.Start, limit, stall)
		if gap.Duration() > min(time.Duration(float64(limit)*float64(stall)/float64(maxHostDelay)), MaxScaledLimit) {
			r.t.Error("host_stall does not explain that gap")
		}
	}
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
	gaps := record.ListWriteGaps()
	r.expectGapsWithin(limit, gaps)
	for _, gap := range gaps {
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
//
// A host that stalls the primary rightly causes a failover. Only if the host stalled at
// that moment does RunInOneEpoch recover the cluster and run scenario on the successor.
func (r *Run) RunInOneEpoch(scenario func(Primary) error) {
	r.t.Helper()
	for range maxFalseAlarmCount + 1 {
		primary := r.WaitForPrimary()
		err := scenario(primary)
		successor := r.WaitForPrimary()
		if successor.Epoch == primary.Epoch {
			r.Require(err)
			return
		}
		stall := r.host.findLongestStall(r.findEpochEnd(primary.Epoch))
		if stall == 0 {
			r.t.Fatalf("primary=%s leads epoch=%d; expected primary=%s to keep epoch=%d", successor.ID, successor.Epoch, primary.ID, primary.Epoch)
		}
		r.t.Logf("epoch=%d ended while the host stalled for %v; repeating the scenario", primary.Epoch, stall)
		r.Recover()
	}
	r.t.Fatalf("the primary changed in each of attempt_count=%d runs of the scenario", maxFalseAlarmCount+1)
}

// findEpochEnd returns the interval from handoverDelay before the last acknowledgement of epoch to the first of a later one.
func (r *Run) findEpochEnd(epoch gtid.Epoch) (end checker.Interval) {
	for _, write := range r.SelectOperations(func(write checker.Operation) bool { return write.IsAcknowledgement() }) {
		if end.End = write.End; write.GTID.Epoch > epoch {
			break
		}
		end.Start = write.End - handoverDelay
	}
	return end
}
