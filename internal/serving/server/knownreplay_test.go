package server

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The request has waited through a pause of 1.5 s, and its reply arrives between the library's timeout of 2 s and its close.
func TestWriteOfRedisPyAppliesOnceAfterShortPauseAndSlowCommit(t *testing.T) {
	var replies []string
	runServer(t, Options{}, func(f *fixture) {
		closed, resume := f.connect().nameLibrary("redis-py"), f.pauseReplication()
		time.Sleep(historyInterval / 2)
		f.server.replays.previousTickAt.Store(new(time.Now().Add(-1500 * time.Millisecond)))
		closed.send("INCR {a}")
		time.Sleep(500 * time.Millisecond)
		resume()
		closed.expectReplies("1")
		closed.closeSocket()
		time.Sleep(time.Second)
		replies = f.connect().nameLibrary("redis-py").send("INCR {a}").takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{"2"}), "the re-sent INCR got replies=%q, expected 1 or UNCERTAIN", replies)
}
