package node

import (
	"syscall"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
)

func TestClientHealthHasHysteresis(t *testing.T) {
	// One probe a second: x fails. The verdict after each: ! is unusable.
	const probes, expected = "xx.xx.xxx.x..x...x", "........!!!!!!!!.."
	var health clientHealth
	for index, probe := range probes {
		var err error
		if probe == 'x' {
			err = syscall.ECONNREFUSED
		}
		health.recordProbe(time.Unix(int64(index), 0), err)
		if isUnusable := health.getError() != ""; isUnusable != (expected[index] == '!') {
			t.Fatalf("is_unusable=%t after probes=%s", isUnusable, probes[:index+1])
		}
	}
}

func TestPrimaryThatIsFullAgainStaysForMinimumTenure(t *testing.T) {
	var history fullnessHistory
	for _, probe := range []struct {
		second      int64
		leaderEpoch gtid.Epoch
		isUnusable  bool
	}{{0, 1, true}, {1, 0, true}, {20, 5, false}, {79, 5, false}, {80, 5, true}, {81, 0, true}, {680, 9, true}} {
		if actual := history.recordFullness(time.Unix(probe.second, 0), probe.leaderEpoch, true); actual != probe.isUnusable {
			t.Errorf("is_unusable=%t at probe=%+v", actual, probe)
		}
	}
}
