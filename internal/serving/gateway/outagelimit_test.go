package gateway

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// sendThroughOutage sends a request to shard 1 every 25 ms on a connection of its own, while that shard is down for duration.
// It returns the number of errors, and the most connections that have waited at once after twice the timeout.
func (f *fixture) sendThroughOutage(duration time.Duration) (errorCount, maxWaitingCount int64) {
	var requests sync.WaitGroup
	var waitingCount, failedCount atomic.Int64
	f.connect().expectReplies("INCR a", ":1")
	f.startOutage()
	time.AfterFunc(duration, func() { f.injectFaults("") })
	for start := time.Now(); time.Since(start) < duration; time.Sleep(25 * time.Millisecond) {
		client := f.connect()
		if count := waitingCount.Add(1); time.Since(start) > 2*DefaultRequestTimeout {
			maxWaitingCount = max(maxWaitingCount, count)
		}
		requests.Go(func() {
			defer waitingCount.Add(-1)
			if strings.HasPrefix(client.send("INCR a").readReplies(1), "-") {
				failedCount.Add(1)
			}
		})
	}
	requests.Wait()
	return failedCount.Load(), maxWaitingCount
}

func TestLongOutageOccupiesFewConnections(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		const limit = maxOutageWaiterCount + 16
		if _, maxWaitingCount := f.sendThroughOutage(8 * time.Second); maxWaitingCount > limit {
			t.Errorf("max_waiting_count=%d, expected at most %d", maxWaitingCount, limit)
		}
	})
}

func TestOutageBelowTheTimeoutFailsNoneOfManyClients(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		if errorCount, _ := f.sendThroughOutage(DefaultRequestTimeout - burstDuration); errorCount > 0 {
			t.Errorf("error_count=%d, expected 0", errorCount)
		}
	})
}
