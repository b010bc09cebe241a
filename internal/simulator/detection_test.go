package simulator

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/protocol"
)

var comparisonSeedCount = flag.Uint64("comparison-seed-count", 0, "number of seeds for each cell of TestCompareDetectors")

// TestCompareDetectors prints, for each environment and detector, the needless
// failovers in 300 s and the write gap after a silent failure that follows.
func TestCompareDetectors(t *testing.T) {
	if *comparisonSeedCount == 0 {
		t.Skip("set -comparison-seed-count")
	}
	const ms = time.Millisecond
	for _, environment := range []struct {
		name                              string
		latency, low, high, stallInterval time.Duration
	}{
		{"quiet", ms, 0, 0, time.Second},
		{"jitter", 20 * ms, 10 * ms, 80 * ms, time.Second},
		{"200ms_per_60s", ms, 200 * ms, 200 * ms, time.Minute},
		{"200ms_per_5s", ms, 200 * ms, 200 * ms, 5 * time.Second},
		{"400ms_per_10s", ms, 400 * ms, 400 * ms, 10 * time.Second},
	} {
		for _, detector := range []struct {
			kind    protocol.FailureDetector
			timeout time.Duration
		}{{"", 150 * ms}, {"", 250 * ms}, {"", 300 * ms}, {"", 500 * ms}, {protocol.DetectorPhi, 300 * ms}, {protocol.DetectorPeak, 300 * ms}} {
			t.Run(fmt.Sprintf("%s/%s%s", environment.name, detector.kind, detector.timeout), func(t *testing.T) {
				t.Parallel()
				c := newScenarioConfig()
				c.relayCount, c.readerCount, c.segmentSize, c.retentionSize = 0, 0, 16384, 1<<18
				c.zoneLatency, c.failureTimeout, c.failureDetector = environment.latency, detector.timeout, detector.kind
				var gaps []time.Duration
				failoverCount, stallCount := 0, 0
				for seed := range *comparisonSeedCount {
					s := &scenario{simulation: newSimulation(c, newRandom(seed), nil)}
					stalls := newRandom(seed) // Every detector gets the same stalls.
					err := s.run(func() {
						s.expectRecovery()
						epoch := s.store.record.PrimaryEpoch
						for remaining := 300 * time.Second; ; stallCount++ {
							interval := environment.high + 50*ms + time.Duration(stalls.ExpFloat64()*float64(environment.stallInterval))
							s.runFor(min(interval, remaining))
							if remaining -= interval; remaining < time.Second {
								break
							}
							s.getPrimary().pause(environment.low + time.Duration(stalls.Int64N(int64(environment.high-environment.low)+1)))
						}
						s.expectRecovery()
						failoverCount += int(s.store.record.PrimaryEpoch - epoch)
						s.getPrimary().die()
						diedAt := s.now
						for s.clients.lastWriteSentAt <= diedAt {
							s.runFor(ms)
						}
						gaps = append(gaps, s.now-diedAt)
					})
					if err != nil {
						t.Fatalf("seed=%d: %v", seed, err)
					}
				}
				slices.Sort(gaps)
				t.Logf("%s stall_count=%d failover_count=%d median_gap=%s max_gap=%s", t.Name(), stallCount, failoverCount, gaps[len(gaps)/2], slices.Max(gaps))
			})
		}
	}
}
