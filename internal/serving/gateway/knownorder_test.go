package gateway

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// The tests in this file show known issues, and are expected to fail.

// A library loses the replies, and sends the pipeline again on a new connection.
func TestResentReleaseDoesNotEndLaterHold(t *testing.T) {
	const pipeline = "RELEASE {a}h;HOLD {a}h {a}x 1 TIMEOUT 1000"
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		f.connect().expectReplies("ACCOUNT.OPEN {a}x CURRENCY EUR FLOOR -10", "*2 $2 ok")
		f.connect().expectReplies(pipeline, "-NOHOLD")
		reply = f.connect().send(pipeline).readReplies(2)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "*2 $2 ok"), "the repeated RELEASE got reply=%q, expected NOHOLD", reply)
}

func TestWritesBetweenRangeReadsCostNoRoundTripEach(t *testing.T) {
	const pairCount, linkDelay = 40, 10 * time.Millisecond
	var duration time.Duration
	runGateway(t, Options{}, func(f *fixture) {
		f.Update(func(state *routingtest.State) { state.LinkDelay = linkDelay })
		startedAt := time.Now()
		f.connect().expectReplies(repeatRequest("ZINCRBY a 1 member;ZRANK a member", pairCount), "$1 1 :0")
		duration = time.Since(startedAt)
	})
	knownissuetest.ExpectFailure(t, duration >= pairCount*linkDelay, "pair_count=%d took duration=%v, expected a few round trips", pairCount, duration)
}
