package election

import (
	"testing"
	"time"
)

func TestAlarmReview(t *testing.T) {
	const tick, stall = 5 * time.Millisecond, 160 * time.Millisecond
	for name, testCase := range map[string]struct {
		// Each node lags for this long in every second, at different times.
		previousLag, successorLag time.Duration
		expectedCount             int
	}{
		"one stall that does not recur":  {0, 0, 0},
		"stalls of the previous primary": {stall, 0, 1},
		"a previous primary that trails": {time.Second, tick, 1},
		"stalls of both":                 {stall, stall, 0},
		"stalls of whoever leads":        {0, stall, 0},
	} {
		var review AlarmReview
		justifiedCount := 0
		for now := time.Duration(0); now < 2*reviewEnd; now += tick {
			if review.Tick(tick, now%time.Second < testCase.previousLag, time.Second-now%time.Second <= testCase.successorLag) {
				justifiedCount++
			}
		}
		if justifiedCount != testCase.expectedCount {
			t.Errorf("%s: justified_count=%d, expected %d", name, justifiedCount, testCase.expectedCount)
		}
	}
}
