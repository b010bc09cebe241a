package server

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/replayguard"
)

// At every fifth MOVED, redis.asyncio.RedisCluster closes its connections to all nodes and re-sends their requests.
// Over TLS it discards their replies without a reset, so its close does not show that it has read them.
// Near a change of any shard's primary, such a close therefore counts as a reset.

const (
	// redirectPeriod covers the MOVED replies that a busy client gets after a change of primary.
	redirectPeriod = forwardingPeriod + 10*time.Second
	// maxRouteDelay is how long a node waits to learn of a change for which a client may already have got MOVED.
	maxRouteDelay = 250 * time.Millisecond
)

// primaryTracker remembers when some shard's primary last changed. It is safe for concurrent use.
type primaryTracker struct {
	topology *topologyView

	mutex sync.Mutex
	// primaries is indexed by shard, and has "" until one is known.
	primaries []string
	changedAt time.Time
}

// checkRecentChange reads the routes, and reports whether a primary has changed within redirectPeriod.
func (t *primaryTracker) checkRecentChange() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if routes := t.topology.options.Routes(); routes != nil {
		t.primaries = append(t.primaries, slices.Repeat([]string{""}, max(0, len(routes.Shards)-len(t.primaries)))...)
		for shard := range routes.Shards {
			primary := t.topology.getRoute(routes, shard).Primary
			if primary == "" || primary == t.primaries[shard] {
				continue
			}
			if t.primaries[shard] != "" {
				t.changedAt = time.Now()
			}
			t.primaries[shard] = primary
		}
	}
	return time.Since(t.changedAt) < redirectPeriod
}

// settleUnlessRedirected takes the suspended history of a connection that mayDiscardReplies, and has sent close_notify.
func (t *primaryTracker) settleUnlessRedirected(ctx context.Context, history *replayguard.History) {
	t.topology.options.VerifyRoutes()
	ctx, cancel := context.WithTimeout(ctx, maxRouteDelay)
	defer cancel()
	wakeup.PollUntil(ctx, t.checkRecentChange)
	history.Settle(!t.checkRecentChange())
}
