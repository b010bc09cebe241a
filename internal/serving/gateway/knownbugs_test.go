package gateway

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// The tests in this file show known issues, and are expected to fail.

// The primary's report does not say which keys its large requests hold.
func TestUnansweredRequestFailsPromptlyBesideLargeRequests(t *testing.T) {
	const silenceDuration, maxDuration = time.Minute, 3 * time.Second
	var duration time.Duration
	synctest.Test(t, func(t *testing.T) {
		f, answeredAt := newFixture(t), time.Now().Add(silenceDuration)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "a") {
				time.Sleep(time.Until(answeredAt))
			}
			return handle(address, command)
		})
		f.Update(func(state *routingtest.State) { state.HasLargeRequests = true })
		f.startGateway(Options{}, routing.Identity{})
		startedAt := time.Now()
		f.connect().expectReplies("STRLEN a", "-UNAVAILABLE")
		duration = time.Since(startedAt)
		time.Sleep(silenceDuration)
	})
	knownissuetest.ExpectFailure(t, duration > maxDuration, "the error came after duration=%v, expected at most %v", duration, maxDuration)
}

// Only a probe on a new connection extends the timeout of a request that waits for a large write's key. A starved node is slow to accept that.
func TestRequestWaitsForLargeWriteWhileHandshakesAreSlow(t *testing.T) {
	const lockDuration = 4 * time.Second
	var reply string
	synctest.Test(t, func(t *testing.T) {
		f, unlockedAt := newFixture(t), time.Now().Add(lockDuration)
		var isStarved atomic.Bool
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if command[0] == "HELLO" && isStarved.Load() || slices.Contains(command, "a") {
				time.Sleep(time.Until(unlockedAt))
			}
			return handle(address, command)
		})
		f.Update(func(state *routingtest.State) { state.HasLargeRequests = true })
		f.startGateway(Options{}, routing.Identity{})
		writer, reader := f.connect(), f.connect()
		writer.expectReplies("INCR {a}unlocked", ":1")
		reader.expectReplies("STRLEN {a}other", ":0")
		isStarved.Store(true)
		reader.send("STRLEN a")
		time.Sleep(time.Second)
		writer.expectReplies("INCR {a}unlocked", ":2")
		reply = reader.readReplies(1)
		time.Sleep(lockDuration)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNAVAILABLE"), "reply=%q while the shard kept writing, expected :0", reply)
}
