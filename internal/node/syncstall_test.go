package node

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/shard"
)

func TestSyncStallNeedsUnsyncedFramesWithoutProgress(t *testing.T) {
	var stall syncStall
	for index, step := range []struct {
		synced, last gtid.Sequence
		expected     bool
	}{{5, 5, false}, {5, 5, false}, {6, 9, false}, {7, 9, false}, {7, 12, true}, {8, 12, false}} {
		stall.observeProgress(shard.Progress{Synced: step.synced, Last: step.last}, time.Unix(1, 0).Add(time.Duration(2*index)*syncStallTimeout))
		if stall.isStalled.Load() != step.expected {
			t.Errorf("step=%+v has the opposite result", step)
		}
	}
}
