package metadata

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/topology"
)

func TestThrottleBacksOffUntilAllowed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var gate throttle
		const attemptCount, attemptInterval = 6000, 100 * time.Millisecond
		callCount := 0
		fail := func() error {
			callCount++
			if err := gate.call(func() error { return nil }); !errors.Is(err, errThrottled) {
				t.Errorf("a second request in flight returned %v; expected errThrottled", err)
			}
			return topology.ErrNoShardRecord
		}
		for range attemptCount {
			_ = gate.call(fail)
			time.Sleep(attemptInterval) // Virtual time.
		}
		expectedCount := int(attemptCount * attemptInterval / (maxRetryDelay / 2))
		if callCount < expectedCount/2 || callCount > 2*expectedCount {
			t.Errorf("call_count=%d; expected about %d", callCount, expectedCount)
		}

		gate.allowRetry()
		if err := gate.call(func() error { return nil }); err != nil {
			t.Errorf("call() after allowRetry = %v", err)
		}
	})
}
