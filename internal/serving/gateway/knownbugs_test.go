package gateway

import (
	"slices"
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
