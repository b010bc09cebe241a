package node

import (
	"slices"
	"syscall"
	"testing"
	"time"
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

func TestRepeatedHandoversBackOff(t *testing.T) {
	health := clientHealth{failureCount: failedProbeCount}
	for _, start := range []int64{0, 3600} {
		var seconds []int64
		for second := range int64(100) {
			if now := time.Unix(start+second, 0); health.shouldHandOver(now) {
				health.recordHandover(now)
				seconds = append(seconds, second)
			}
		}
		if expected := []int64{0, 5, 15, 35, 75}; !slices.Equal(seconds, expected) {
			t.Errorf("handovers at seconds=%v after start=%d, expected %v", seconds, start, expected)
		}
	}
}
