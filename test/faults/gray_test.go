//go:build faults

package faults

import (
	"context"
	"fmt"
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/devtools/checker"
	"example.com/cascade/internal/devtools/devcluster"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/test/faulttest"
)

// The tests in this file slow or stall a primary that stays alive.

// throttleProcess lets a process run for a tenth of each period, until stop is called.
func throttleProcess(t *testing.T, r *faulttest.Run, id string, period time.Duration) (stop func()) {
	process, err := r.GetProcess(id)
	r.Require(err)
	handle, err := os.FindProcess(process.PID)
	r.Require(err)
	ctx, cancel := context.WithCancel(t.Context())
	var throttler sync.WaitGroup
	throttler.Go(func() {
		for ctx.Err() == nil && handle.Signal(syscall.SIGSTOP) == nil {
			time.Sleep(period - period/10)
			_ = handle.Signal(syscall.SIGCONT) // If this fails, so does the next signal.
			time.Sleep(period / 10)
		}
	})
	return func() { cancel(); throttler.Wait() }
}

func TestSlowPrimaryTransfersLeadership(t *testing.T) {
	const maxMedianLatency = 50 * time.Millisecond
	testCases := []struct {
		name           string
		disk           devcluster.Disk
		link           devcluster.Link
		throttlePeriod time.Duration
	}{
		{name: "400 ms fsyncs", disk: devcluster.Disk{SyncDelay: 400 * time.Millisecond}},
		{name: "100 ms links", link: devcluster.Link{Delay: 100 * time.Millisecond}},
		{name: "10% processor time", throttlePeriod: 100 * time.Millisecond},
	}
	for _, testCase := range testCases {
		for _, hasControllers := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s controllers=%t", testCase.name, hasControllers), func(t *testing.T) {
				r := faulttest.Start(t, timedOptions)
				if !hasControllers {
					r.Require(r.Kill(devcluster.TargetControllers))
				}
				slow, start := r.WaitForPrimary().ID, r.Elapsed()
				r.Require(r.SetDisk(slow, testCase.disk))
				r.ImpairLink(slow, nil, testCase.link)
				stopThrottling := func() {}
				if testCase.throttlePeriod > 0 {
					stopThrottling = throttleProcess(t, r, slow, testCase.throttlePeriod)
				}
				write, err := r.WaitForOperation(r.NewContext(faulttest.RecoveryTimeout), func(write checker.Operation) bool {
					return write.IsAcknowledgement() && write.Node != slow
				})
				if err != nil {
					t.Fatalf("primary=%s did not hand over, and has median_latency=%v and election_timeout=%v",
						slow, r.MeasureMedianLatency(time.Second), r.GetStatus(slow).ElectionTimeout)
				}
				latency := r.MeasureMedianLatency(2 * time.Second)
				if t.Logf("handover_delay=%v median_latency=%v", write.End-start, latency); latency > maxMedianLatency {
					t.Errorf("median_latency=%v after the handover; expected at most %v", latency, maxMedianLatency)
				}
				stopThrottling()
				r.Finish()
			})
		}
	}
}

func stallProcess(r *faulttest.Run, id string, duration time.Duration) {
	r.Require(r.Pause(id))
	r.HoldFaults(duration)
	r.Require(r.Resume(id))
	r.HoldFaults(300 * time.Millisecond)
}

func TestRepeatedStalls(t *testing.T) {
	const stallCount, stallDuration = 8, 200 * time.Millisecond
	t.Run("of one node are hidden from clients", func(t *testing.T) {
		r := faulttest.Start(t, timedOptions)
		primary := r.WaitForPrimary()
		r.ExpectMaxWriteGap(maxFailoverGap, func() {
			for range stallCount {
				stallProcess(r, primary.ID, stallDuration)
			}
		})
		r.WaitForSuccessor(primary)
		r.Finish()
	})
	t.Run("of every primary are hidden from clients, and delay no later failover", func(t *testing.T) {
		r := faulttest.Start(t, timedOptions)
		r.ExpectMaxWriteGap(maxFailoverGap, func() {
			for range stallCount {
				stallProcess(r, r.WaitForPrimary().ID, stallDuration)
			}
			r.Require(r.PowerLoss(r.WaitForPrimary().ID))
		})
		r.Finish()
	})
}

func TestConfiguredFailureTimeoutIsTheSilenceBeforeFailover(t *testing.T) {
	const failureTimeout = 2 * time.Second
	r := faulttest.Start(t, configureCluster(func(cluster *config.Cluster) { cluster.Settings.FailureTimeout = failureTimeout }))
	primary := r.WaitForPrimary()
	for range 2 {
		stallProcess(r, primary.ID, failureTimeout/2)
	}
	r.ExpectSamePrimary(primary)
	if gap := r.ExpectMaxWriteGap(failureTimeout+failureTimeout/2, func() { r.Require(r.PowerLoss(primary.ID)) }); gap < failureTimeout*9/10 {
		t.Errorf("the failover took write_gap=%v, less than failure_timeout=%v", gap, failureTimeout)
	}
	// A closed connection needs no timeout.
	r.ExpectMaxWriteGap(failureTimeout/2, func() { r.Require(r.Kill(r.WaitForPrimary().ID)) })
	r.Finish()
}
