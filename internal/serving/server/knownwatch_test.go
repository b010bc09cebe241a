package server

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues of a lost WATCH, and are expected to fail.

// sendTransaction returns the reply to EXEC.
func (c *client) sendTransaction(command string) string {
	c.t.Helper()
	c.send("MULTI", command).expectReplies("OK", "QUEUED")
	return strings.Join(c.send("EXEC").takeReplies(), ";")
}

func TestLateTransactionKeepsWatch(t *testing.T) {
	for _, library := range []string{"ioredis", "redis-py"} {
		for cause, period := range map[string]time.Duration{"close": time.Minute, "election": 20 * time.Minute} {
			t.Run(library+"/"+cause, func(t *testing.T) {
				sendAfter := func(delay time.Duration) (reply string) {
					runServer(t, Options{}, func(f *fixture) {
						watching := f.connect().nameLibrary(library).watchKeys("{a}")
						if cause == "close" {
							watching.closeSocket()
						} else {
							f.Depose()
							f.Promote(2)
						}
						f.connect().send("SET {a} 500").expectReplies("OK")
						time.Sleep(delay)
						reply = f.connect().nameLibrary(library).sendTransaction("INCR {a}")
					})
					return reply
				}
				if reply := sendAfter(period - time.Second); !strings.HasPrefix(reply, "-UNCERTAIN") {
					t.Fatalf("within period=%s, EXEC got reply=%q, expected UNCERTAIN", period, reply)
				}
				reply := sendAfter(period + time.Second)
				knownissuetest.ExpectFailure(t, reply == "[501]", "after period=%s, EXEC got reply=%q, expected a refusal", period, reply)
			})
		}
	}
}

// The watching connection stays open, and another thread takes the check of the new connection's first transaction.
func TestThreadOfRedisPyKeepsWatchAcrossUnnoticedDisconnect(t *testing.T) {
	var replies []string
	runServer(t, Options{}, func(f *fixture) {
		f.connectRedisPy().watchKeys("{a}")
		f.connect().send("SET {a} 500").expectReplies("OK")
		time.Sleep(50 * time.Millisecond)
		c := f.connectRedisPy().send("MULTI", "INCR {a}other", "EXEC")
		time.Sleep(2 * time.Second)
		c.expectReplies("OK", "QUEUED", "-UNCERTAIN")
		c.send("MULTI", "INCR {a}", "EXEC")
		time.Sleep(2 * time.Second)
		replies = c.takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{"OK", "QUEUED", "[501]"}), "the transaction got replies=%q, expected a refusal", replies)
}

// The second WATCH of the caller that has lost its first is the only one of another thread's transaction.
func TestSecondWatchOfRedisPyKeepsFirstBesideEqualTransaction(t *testing.T) {
	var reply string
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		f.connect().send("SET {a} 500").expectReplies("OK")
		c := f.connectRedisPy()
		c.watchKeys("{a}").expectIncrement("nil")
		c.watchKeys("{a}").expectIncrement("[501]")
		reply = c.watchKeys("{a}").sendTransaction("INCR {a}")
	})
	knownissuetest.ExpectFailure(t, reply == "[502]", "EXEC got reply=%q, expected an abort", reply)
}

// Eight transactions of other threads have the same command names, and also name the lost key without watching it.
func TestLateTransactionOfRedisPyKeepsWatchBesideSimilarOnes(t *testing.T) {
	var reply string
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		f.connect().send("SET {a} 500").expectReplies("OK")
		c := f.connectRedisPy()
		c.expectOtherIncrement("-UNCERTAIN")
		time.Sleep(17 * time.Second)
		for _, key := range formatEach(8, "{a}other%d") {
			c.watchKeys(key).expectIncrement("nil")
		}
		reply = c.watchKeys("{a}limit").sendTransaction("INCR {a}")
	})
	knownissuetest.ExpectFailure(t, reply == "[501]", "EXEC got reply=%q, expected an abort", reply)
}

// No caller on connection c has lost a watch, and its first transactions with and without a WATCH are over.
func TestUnrelatedTransactionOfRedisPySucceedsAfterLostWatch(t *testing.T) {
	for name, test := range map[string]struct {
		send    func(c *client) string
		symptom string
	}{
		"unwatched on the slot": {func(c *client) string { return c.sendTransaction("INCR {a}unrelated") }, "-UNCERTAIN"},
		"unwatched on the key":  {func(c *client) string { time.Sleep(30 * time.Second); return c.sendTransaction("INCR {a}") }, "-UNCERTAIN"},
		"watched":               {func(c *client) string { return c.watchKeys("{a}").sendTransaction("INCR {a}") }, "nil"},
		"fewer WATCH calls":     {func(c *client) string { return c.repeatWatchedIncrement(slices.Repeat([]string{"{a}limit"}, 20)) }, "nil"},
		"new key in each try":   {func(c *client) string { return c.repeatWatchedIncrement(formatEach(20, "{a}new%d")) }, "nil"},
	} {
		for cause, loseWatch := range map[string]func(*fixture){"close": (*fixture).loseRedisPyWatchByClose, "election": (*fixture).loseRedisPyWatchByElection} {
			t.Run(name+"/"+cause, func(t *testing.T) {
				var reply string
				runServer(t, Options{}, func(f *fixture) {
					f.connectRedisPy().watchKeys("{a}").watchKeys("{a}limit").expectOtherIncrement("[1]")
					loseWatch(f)
					c := f.connectRedisPy()
					c.sendTransaction("SET {a}first 1")
					c.watchKeys("{a}first").sendTransaction("SET {a}first 1")
					reply = test.send(c)
				})
				knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, test.symptom), "EXEC got reply=%q, expected an execution", reply)
			})
		}
	}
}

// repeatWatchedIncrement makes one attempt for each of keys, until one does not abort. It returns the last reply.
func (c *client) repeatWatchedIncrement(keys []string) (reply string) {
	for _, key := range keys {
		if reply = c.watchKeys(key).sendTransaction("INCR " + key); reply != "nil" {
			break
		}
	}
	return reply
}
