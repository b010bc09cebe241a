package node

import (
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
