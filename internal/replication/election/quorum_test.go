package election

import (
	"testing"
	"time"
)

func TestSilenceEndsWithTheWait(t *testing.T) {
	var monitor QuorumMonitor
	monitor.Observe(0, 1, 0, 0, 0)
	monitor.Tick(time.Second, time.Second, func(time.Duration) bool { return false })
	if silence := monitor.GetSilence(); silence != time.Second {
		t.Errorf("silence=%s while a commit is pending, expected 1s", silence)
	}
	monitor.Observe(time.Second, 1, 1, 0, 0)
	monitor.Tick(time.Second+testTick, testTick, func(time.Duration) bool { return false })
	if silence := monitor.GetSilence(); silence != 0 {
		t.Errorf("silence=%s while the followers have nothing to answer, expected 0", silence)
	}
}

func TestAnswersBeforeLateTickCount(t *testing.T) {
	var monitor QuorumMonitor
	monitor.Observe(0, 1, 0, 0, 0)
	for answeredAt := time.Duration(0); answeredAt < time.Second; answeredAt += 10 * testTick {
		monitor.Tick(answeredAt+10*testTick, testTick, func(since time.Duration) bool { return answeredAt >= since })
		if silence := monitor.GetSilence(); silence != 0 {
			t.Fatalf("silence=%s although a quorum has answered since the last tick, expected 0", silence)
		}
	}
}
