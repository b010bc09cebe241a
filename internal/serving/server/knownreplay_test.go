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

func TestScanOfGoRedisDoesNotPassRefusedWriteOfEarlierBurst(t *testing.T) {
	var replies []string
	runReplica(t, func(f *fixture) {
		c := f.connect().nameLibrary("go-redis(,go1.26)")
		c.send("READONLY", "SET {a}new 1").expectReplies("OK", movedToOther)
		replies = c.send("SCAN 0").takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{"[0 [{a}]]"}), "SCAN got replies=%q, expected an error or the new key", replies)
}

// With DisableIdentity and Protocol 2, go-redis sends nothing that identifies it.
func TestReadOfUnidentifiedGoRedisDoesNotPassRefusedWrite(t *testing.T) {
	var replies []string
	runReplica(t, func(f *fixture) {
		c := f.connect().send("hello 2")
		c.takeReplies()
		c.send("READONLY", "GET {a}").send("SET {a} 2").expectReplies("OK", "1", movedToOther)
		replies = c.send("GET {a}").takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{"1"}), "GET got replies=%q, expected a redirect or 2", replies)
}
