package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// The node slows down until the requests that its socket holds take longer than the longest lease of a small write.
func TestDeepPipelineSucceedsOnSlowNode(t *testing.T) {
	const requestCount, maxRequestDuration = 2 * maxUnfinishedCount, 8 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var attemptCount atomic.Int64
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "INCR") {
				time.Sleep(maxRequestDuration * time.Duration(min(attemptCount.Add(1), requestCount)) / requestCount)
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		replies := f.connect().send(repeatRequest("INCR a", requestCount)).readReplies(requestCount)
		if time.Sleep(time.Minute); !strings.HasSuffix(replies, fmt.Sprint(":", requestCount)) || strings.Contains(replies, "-") {
			t.Errorf("the replies end with %q, expected count=%d and no error", replies[len(replies)-80:], requestCount)
		}
	})
}

func TestWindowFollowsQueueingAndNotTheLink(t *testing.T) {
	const linkLatency = 10 * maxQueueingDelay
	var window sendWindow
	for _, step := range []struct {
		latency      time.Duration
		expectedSize int
	}{{linkLatency, maxUnfinishedCount}, {linkLatency + maxQueueingDelay, minWindowSize}, {linkLatency, maxUnfinishedCount}} {
		for range maxUnfinishedCount {
			window.recordReply(step.latency)
		}
		if window.getSize() != step.expectedSize {
			t.Errorf("size=%d after latency=%v, expected %d", window.getSize(), step.latency, step.expectedSize)
		}
	}
}
