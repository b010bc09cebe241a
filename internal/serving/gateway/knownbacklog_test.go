package gateway

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The client has read every reply of its pipeline, and then retries without a pause of burstDuration.
func TestRetryAfterRefusedBacklogSucceedsOnceShardHasRecovered(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		client := f.connect()
		client.expectReplies(repeatRequest("INCR a", 2*maxUnfinishedCount), "-UNAVAILABLE")
		f.injectFaults("")
		var hasRecovered atomic.Bool
		go func(other *testClient) {
			defer hasRecovered.Store(true)
			other.expectReplies("INCR {a}other", ":1")
		}(f.connect())
		for !hasRecovered.Load() {
			client.send("GET a").readReplies(1)
			time.Sleep(burstDuration / 2)
		}
		reply = client.send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNAVAILABLE"), "INCR got reply=%q from a shard that serves others, expected 1", reply)
}
