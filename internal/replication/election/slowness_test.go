package election

import (
	"testing"
	"time"
)

func TestSlowness(t *testing.T) {
	const peakSize = 50_000 // of one tick's proposals
	testCases := []struct {
		name                     string
		duration                 time.Duration
		proposedSize             int
		isDiskSlow, areLinksSlow bool
		expected                 bool
	}{
		{"brief delay", slowLimit / 2, peakSize, false, true, false},
		{"slow link", slowLimit, peakSize, false, true, true},
		{"capped link", slowLimit, peakSize / 10, false, true, true},
		{"overload", time.Minute, 2 * peakSize, false, true, false},
		{"slow disk under overload", slowLimit, 2 * peakSize, true, true, true},
	}
	for _, testCase := range testCases {
		var slowness Slowness
		for range time.Minute / testTick {
			slowness.Tick(testTick, peakSize, false, false)
		}
		actual := false
		for range testCase.duration / testTick {
			slowness.Tick(testTick, testCase.proposedSize, testCase.isDiskSlow, testCase.areLinksSlow)
			actual = actual || slowness.ShouldHandOver()
		}
		if actual != testCase.expected {
			t.Errorf("%s: ShouldHandOver = %t, expected %t", testCase.name, actual, testCase.expected)
		}
	}
}

func TestEstimateCommit(t *testing.T) {
	var roundTrips RoundTrips
	configuration := newMembership("a", "b", "c").Current
	expectEstimate := func(now, expected time.Duration) {
		t.Helper()
		if actual := roundTrips.EstimateCommit(configuration, now); actual != expected {
			t.Errorf("at time=%s EstimateCommit = %s, expected %s", now, actual, expected)
		}
	}
	roundTrips.RecordPing("b", 0)
	roundTrips.RecordPing("c", 0)
	expectEstimate(1, Unmeasured)
	roundTrips.RecordAnswer("b", 0, 2)
	expectEstimate(50, 2)
	roundTrips.RecordPing("b", 50)
	roundTrips.RecordPing("b", 70)
	expectEstimate(90, 40)
}

func TestLagMeter(t *testing.T) {
	var meter LagMeter
	for _, step := range []struct {
		now               time.Duration
		issued, completed uint64
		expected          time.Duration
	}{{0, 5, 0, 0}, {30, 9, 4, 30}, {40, 9, 5, 40}, {45, 9, 9, 5}, {100, 9, 9, 0}} {
		meter.Observe(step.now, step.issued, step.completed)
		if actual := meter.Get(step.now); actual != step.expected {
			t.Errorf("after %+v lag=%s", step, actual)
		}
	}
}
