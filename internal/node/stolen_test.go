package node

import (
	"testing"

	"github.com/prometheus/procfs"
)

func TestStolenPercentIsInProportionToBusyTimeAndDecays(t *testing.T) {
	var meter stolenMeter
	for _, step := range []struct {
		times           procfs.CPUStat
		expectedPercent int
	}{
		{procfs.CPUStat{}, 0},
		{procfs.CPUStat{User: 100, Steal: 500}, 0},
		{procfs.CPUStat{User: 101, System: 1, Idle: 50, Steal: 503}, 150},
		{procfs.CPUStat{User: 103, System: 1, Idle: 100, Steal: 503}, 61},
	} {
		if actual := meter.observe(step.times); actual != step.expectedPercent {
			t.Errorf("percent=%d after times=%+v, expected %d", actual, step.times, step.expectedPercent)
		}
	}
}
