package election

import (
	"testing"
	"time"
)

const (
	testTimeout = 20 * time.Millisecond
	testTick    = testTimeout / HeartbeatsPerTimeout
)

func TestDetector(t *testing.T) {
	var detector Detector
	expectState := func(step string, expectedSuspicion bool, expectedRemaining time.Duration) {
		t.Helper()
		if detector.IsSuspecting() != expectedSuspicion || detector.GetRemaining() != expectedRemaining {
			t.Errorf("%s: is_suspecting=%t remaining=%s, expected %t and %s", step, detector.IsSuspecting(), detector.GetRemaining(), expectedSuspicion, expectedRemaining)
		}
	}
	expectState("before any heartbeat", true, 0)
	detector.Restart(testTimeout, time.Millisecond)
	detector.Tick(testTimeout - testTick)
	expectState("after a heartbeat between two ticks", false, testTick+time.Millisecond)
	detector.Tick(time.Millisecond)
	expectState("one heartbeat before the timeout", true, testTick)
	detector.Expire()
	expectState("after a closed stream", true, 0)
}

func TestBackoff(t *testing.T) {
	for backoff, expected := range map[Backoff]time.Duration{0: testTimeout, 1: testTimeout, 3: 4 * testTimeout, 1000: time.Second} {
		if actual := backoff.Scale(testTimeout, time.Second); actual != expected {
			t.Errorf("backoff=%d gives timeout=%s, expected %s", backoff, actual, expected)
		}
	}
	if actual := Backoff(3).Scale(time.Minute, time.Second); actual != time.Minute {
		t.Errorf("timeout=%s, expected the configured minute", actual)
	}
}

func TestStallRaisesNoRoundTrip(t *testing.T) {
	var quorum QuorumMonitor
	quorum.Observe(0, 1, 0, 0, 0)
	if _, isMeasured := quorum.GetRoundTrip(); isMeasured {
		t.Error("expected no round trip before the first commit")
	}
	quorum.Observe(3, 2, 1, 0, 0)
	quorum.Tick(10, 10, func(time.Duration) bool { return false })
	if actual := quorum.GetSilence(); actual != 7 {
		t.Errorf("silence=%d, expected only the 7 since the last frame", actual)
	}
	quorum.Observe(500, 2, 2, 0, 0)
	if actual, _ := quorum.GetRoundTrip(); actual != 3 {
		t.Errorf("round_trip=%d, expected 3", actual)
	}
}
