package tree

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
)

func TestFreshnessTracksLogThatNeverCatchesUp(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, lag := range []time.Duration{0, time.Second, time.Hour} {
		var f Freshness
		now := ClockOrigin
		for commit := range gtid.Sequence(2*lag/step + 10) {
			now = now.Add(step)
			f.observe(historyEnd{commit: commit, at: now}, commit-min(commit, gtid.Sequence(lag/step)))
		}
		if age := now.Subtract(f.currentAt); age < lag || age > lag+lag/25 || len(f.pending) > 2*pendingResolution {
			t.Errorf("age=%v with pending_count=%d; expected lag=%v or up to 4%% more", age, len(f.pending), lag)
		}
	}
}
