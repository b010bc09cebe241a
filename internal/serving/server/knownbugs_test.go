package server

import (
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// ioredis repeats a redirected pipeline only if none of its writes has succeeded.
func TestPipelineOfIORedisIsNotSplitAtSwitchover(t *testing.T) {
	sendPipeline := func(library string) (replies []string) {
		runSuccession(t, Options{}, func(s *succession) {
			c := s.former.connect().nameLibrary(library)
			c.send("INCR {a}").expectReplies("1")
			s.former.Follow(2, "other")
			c.send("MULTI", "INCR {a}other").expectReplies("OK", "QUEUED")
			replies = c.send("EXEC").takeReplies()
		})
		return replies
	}
	if replies := sendPipeline("other"); !slices.Equal(replies, []string{"[1]"}) {
		t.Fatalf("another library got replies=%q", replies)
	}
	replies := sendPipeline("ioredis")
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{movedToOther}), "EXEC got replies=%q, expected [1]", replies)
}

// TestWatchOfGoRedisIsNotRedirectedJustAfterStart has the cases that get MOVED.
func TestFirstWatchOfGoRedisIsRedirectedByRestartedNode(t *testing.T) {
	var reply string
	synctest.Test(t, func(t *testing.T) {
		pipes := pipeListener{make(chan net.Conn), make(chan struct{})}
		f := startFixtureWithRole(t, Options{}, pipes, func(f *fixture) { f.Follow(2, "other") })
		f.pipes = pipes
		reply = strings.Join(f.connect().nameLibrary("go-redis").send("WATCH {a}").takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNAVAILABLE"), "reply=%q, expected MOVED", reply)
}

// resendPastWatch returns the reply to the EXEC of a caller whose watched key has changed. prepare runs first on its pooled connection.
func resendPastWatch(t *testing.T, prepare func(c *client)) (reply string) {
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		f.connect().send("SET {a} 500").expectReplies("OK")
		c := f.connectRedisPy()
		prepare(c)
		c.send("MULTI", "INCR {a}").expectReplies("OK", "QUEUED")
		reply = strings.Join(c.send("EXEC").takeReplies(), ";")
	})
	return reply
}

func TestSecondWatchOfRedisPyKeepsFirstBesideOtherThread(t *testing.T) {
	watchOtherKey := func(c *client) { c.send("WATCH {a}other").expectReplies("OK") }
	if reply := resendPastWatch(t, watchOtherKey); reply != "nil" {
		t.Fatalf("a single thread got reply=%q", reply)
	}
	reply := resendPastWatch(t, func(c *client) {
		watchOtherKey(c)
		c.expectOtherIncrement("nil")
		watchOtherKey(c)
	})
	knownissuetest.ExpectFailure(t, reply == "[501]", "EXEC got reply=%q, expected an abort", reply)
}

// The library retries only once the hung primary has died. Another thread's transaction comes first.
func TestRedisPyKeepsWatchAcrossHungPrimary(t *testing.T) {
	resendAfter := func(hangDuration time.Duration) string {
		return resendPastWatch(t, func(c *client) {
			time.Sleep(hangDuration)
			c.expectOtherIncrement("-UNCERTAIN")
		})
	}
	if reply := resendAfter(3 * time.Second); !strings.HasPrefix(reply, "-UNCERTAIN") {
		t.Fatalf("reply=%q after a short hang", reply)
	}
	reply := resendAfter(17 * time.Second)
	knownissuetest.ExpectFailure(t, reply == "[501]", "EXEC got reply=%q, expected an abort", reply)
}

func TestRedisPyKeepsWatchOfManyKeys(t *testing.T) {
	resendWithKeyCount := func(keyCount int) (reply string) {
		runServer(t, Options{}, func(f *fixture) {
			f.connectRedisPy().send("WATCH " + strings.Join(formatEach(keyCount-1, "{a}%d"), " ") + " {a}").expectReplies("OK")
			f.Depose()
			f.Promote(2)
			f.connect().send("SET {a} 500").expectReplies("OK")
			c := f.connectRedisPy()
			c.expectOtherIncrement("-UNCERTAIN")
			c.send("MULTI", "INCR {a}").expectReplies("OK", "QUEUED")
			reply = strings.Join(c.send("EXEC").takeReplies(), ";")
		})
		return reply
	}
	if reply := resendWithKeyCount(64); !strings.HasPrefix(reply, "-UNCERTAIN") {
		t.Fatalf("reply=%q for the 64th key", reply)
	}
	reply := resendWithKeyCount(65)
	knownissuetest.ExpectFailure(t, reply == "[501]", "EXEC got reply=%q, expected an abort", reply)
}
