package controller

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

func TestContinuousElectionsAreSummarized(t *testing.T) {
	limiter, start := newEventLimiter(), time.Now()
	admittedCount := 0
	for range 1000 {
		if limiter.admitEvent(shard.Event{Kind: shard.EventFailover, Duration: 30 * time.Millisecond}, start) {
			admittedCount++
		}
	}
	if admittedCount != electionEventBurst || !limiter.admitEvent(shard.Event{Kind: shard.EventErrant}, start) {
		t.Errorf("admitted_count=%d; expected %d failovers, and every event of another kind", admittedCount, electionEventBurst)
	}
	for _, step := range []struct {
		elapsed  time.Duration
		expected string
	}{{time.Second, ""}, {time.Minute, "further events in 1m0s: failover=800 max_duration=30ms"}, {time.Hour, ""}} {
		if summary := limiter.takeSummary(start.Add(step.elapsed)); summary != step.expected {
			t.Errorf("takeSummary() after %v = %q; expected %q", step.elapsed, summary, step.expected)
		}
	}
}
