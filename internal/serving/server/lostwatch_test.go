package server

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
)

func (f *fixture) connectRedisPy() *client { return f.connect().nameLibrary("redis-py") }

// expectOtherIncrement is expectIncrement for another key of the same slot.
func (c *client) expectOtherIncrement(expected string) {
	c.t.Helper()
	c.send("MULTI", "INCR {a}other", "EXEC").expectReplies("OK", "QUEUED", expected)
}

func (f *fixture) loseRedisPyWatchByClose() {
	watching := f.connectRedisPy()
	watching.send("WATCH {a}").expectReplies("OK")
	watching.closeSocket()
}

func (f *fixture) loseRedisPyWatchByElection() {
	f.connectRedisPy().send("WATCH {a}").expectReplies("OK")
	f.Depose()
	f.Promote(2)
}

func runAfterLostRedisPyWatch(t *testing.T, test func(f *fixture)) {
	for name, loseWatch := range map[string]func(*fixture){"close": (*fixture).loseRedisPyWatchByClose, "election": (*fixture).loseRedisPyWatchByElection} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				loseWatch(f)
				test(f)
			})
		})
	}
}

func TestEachCallerThatLostItsWatchIsRefusedOnOneConnection(t *testing.T) {
	runAfterLostRedisPyWatch(t, func(f *fixture) {
		c := f.connectRedisPy()
		for range 3 {
			c.expectOtherIncrement("-UNCERTAIN")
			c.send("UNWATCH").expectReplies("OK")
		}
		c.expectOtherIncrement("-UNCERTAIN")
		c.expectOtherIncrement("[1]")
	})
}

func TestCallerWithoutWatchUsesUpNoCheckOfWatchedKey(t *testing.T) {
	runAfterLostRedisPyWatch(t, func(f *fixture) {
		c := f.connectRedisPy()
		c.expectOtherIncrement("-UNCERTAIN")
		for _, expected := range []string{"-UNCERTAIN", "[1]"} {
			c.send("MULTI", "INCR {a}unwatched", "EXEC").expectReplies("OK", "QUEUED", expected)
		}
		time.Sleep(14 * time.Second)
		c.expectIncrement("-UNCERTAIN")
		c.send("UNWATCH").expectReplies("OK")
		c.expectOtherIncrement("-UNCERTAIN")
		time.Sleep(time.Minute)
		c.send("MULTI", "INCR {a}later", "EXEC").expectReplies("OK", "QUEUED", "[1]")
		time.Sleep(20 * time.Minute)
		c.expectIncrement("[1]")
	})
}

func TestSecondWatchOfRedisPyDoesNotReplaceLostOne(t *testing.T) {
	for _, expectIncrement := range []func(*client, string){(*client).expectIncrement, (*client).expectOtherIncrement} {
		runAfterLostRedisPyWatch(t, func(f *fixture) {
			c := f.connectRedisPy()
			for _, expected := range []string{"nil", "[1]"} {
				c.send("WATCH {a}other").expectReplies("OK")
				expectIncrement(c, expected)
			}
		})
	}
}

func TestRetryOfPaymentExecutesOnlyIfItsCallerHadNoWatch(t *testing.T) {
	runAfterLostRedisPyWatch(t, func(f *fixture) {
		f.connect().send("MSET {a} 5 {a}to 0").expectReplies("OK")
		c, payment := f.connectRedisPy(), []string{"MULTI", "TRANSFER {a}p {a} {a}to 1", "EXEC"}
		c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
		c.send("PING", "UNWATCH").expectReplies("PONG", "OK")
		c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
		c.send("GET {a}to").expectReplies("0")
		f.connectRedisPy().send(payment...).takeReplies()
		c.send("GET {a}to").expectReplies("1")
	})
}

func TestPooledConnectionIsCheckedAfterEachLostWatch(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connectRedisPy()
		for _, expected := range []string{"[1]", "[2]"} {
			f.loseRedisPyWatchByClose()
			c.send("MULTI", "SET {d} 1", "EXEC").expectReplies("OK", "QUEUED", "[OK]")
			c.expectOtherIncrement("-UNCERTAIN")
			c.expectOtherIncrement(expected)
			time.Sleep(time.Second)
		}
	})
}

func TestTransactionKeepsWatchAcrossUnnoticedDisconnect(t *testing.T) {
	for _, library := range []string{"ioredis", "redis-py"} {
		for _, testCase := range []struct{ write, watcherRequest, expected string }{
			{"SET {a} 500", "", "-UNCERTAIN"},
			{"SET {a}other 500", "", "[1]"},
			{"SET {a} 500", "READWRITE", "[501]"},
		} {
			runServer(t, Options{}, func(f *fixture) {
				watching := f.connect().nameLibrary(library)
				watching.send("WATCH {a}").expectReplies("OK")
				f.connect().send(testCase.write).expectReplies("OK")
				time.Sleep(50 * time.Millisecond)
				reconnected := f.connect().nameLibrary(library).send("MULTI", "INCR {a}", "EXEC")
				if testCase.watcherRequest != "" {
					watching.send(testCase.watcherRequest).expectReplies("OK")
				}
				time.Sleep(2 * time.Second)
				reconnected.expectReplies("OK", "QUEUED", testCase.expected)
				reconnected.send("MULTI", "SET {a} 1", "EXEC").expectReplies("OK", "QUEUED", "[OK]")
			})
		}
	}
}

func TestIORedisWithoutNameIsDetectedByItsReadyCheck(t *testing.T) {
	for request, expected := range map[string]string{"info": "-UNCERTAIN", "INFO": "[1]", "info server": "[1]"} {
		runServer(t, Options{}, func(f *fixture) {
			watching, reloaded := f.connect(), f.connect()
			watching.send("select 0", request, "watch {a}").takeReplies()
			f.Depose()
			f.Promote(2)
			reloaded.send(request).takeReplies()
			reloaded.expectIncrement(expected)
		})
	}
}

func TestTransactionDoesNotPassWatchOfBuildWithoutMarkers(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Follow(2, "other")
		f.Update(func(progress *shard.Progress) {
			progress.LeaderEpoch, progress.Accepting, progress.FormatVersion = 2, true, shard.FormatVersion3
		})
		time.Sleep(time.Second)
		f.Update(func(progress *shard.Progress) { progress.FormatVersion = shard.FormatVersion4 })
		c := f.connectIORedis()
		c.expectIncrement("-UNCERTAIN")
		c.expectIncrement("[1]")
		time.Sleep(time.Minute)
		f.connectIORedis().expectIncrement("[2]")
	})
}

func TestPauseOfPrimaryDoesNotRestartPeriodOfRefusals(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		time.Sleep(20 * time.Minute)
		for _, isAccepting := range []bool{false, true} {
			f.Update(func(progress *shard.Progress) { progress.Accepting = isAccepting })
			time.Sleep(batchTimeout)
		}
		f.connectRedisPy().expectIncrement("[1]")
	})
}

func TestTransactionOfRedisPyIsForwardedUnlessItsAccountWatches(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		payment := []string{"MULTI", "TRANSFER {a}p {a}from {a}to 1", "EXEC"}
		successor := s.successor.connect()
		successor.send("MSET {a}from 1 {a}to 0").expectReplies("OK")
		s.former.connectRedisPy().send(payment...).takeReplies()
		successor.send("GET {a}to").expectReplies("1")
		s.former.connectRedisPy().send("WATCH {a}").expectReplies(movedToOther)
		s.former.connectRedisPy().send(payment...).expectReplies("OK", "QUEUED", movedToOther)
	})
}

func TestPaymentDoesNotPassWatchOfKeyThatItDoesNotName(t *testing.T) {
	loseWatchByReset := func(f *fixture) {
		watching := f.connectResetting().nameLibrary("redis-py")
		watching.send("WATCH {a}").expectReplies("OK")
		watching.closeSocket()
	}
	for _, loseWatch := range []func(*fixture){loseWatchByReset, (*fixture).loseRedisPyWatchByElection} {
		runServer(t, Options{}, func(f *fixture) {
			f.connect().send("MSET {a}from 5 {a}to 0").expectReplies("OK")
			loseWatch(f)
			c, payment := f.connectRedisPy(), []string{"MULTI", "TRANSFER {a}p {a}from {a}to 1", "EXEC"}
			c.expectOtherIncrement("-UNCERTAIN")
			c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
			c.send(payment...).takeReplies()
			c.send("GET {a}to").expectReplies("1")
		})
	}
}

func TestTransactionOnOtherKeyKeepsWatchAcrossUnnoticedDisconnect(t *testing.T) {
	for _, library := range []string{"ioredis", "redis-py"} {
		runServer(t, Options{}, func(f *fixture) {
			f.connect().nameLibrary(library).watchKeys(formatEach(100, "{a}%d")...).watchKeys("{a}limit")
			f.connect().send("MSET {a}limit 0 {a}balance 500").expectReplies("OK")
			time.Sleep(50 * time.Millisecond)
			reconnected := f.connect().nameLibrary(library).send("MULTI", "SET {a}balance 1", "EXEC")
			time.Sleep(2 * time.Second)
			reconnected.expectReplies("OK", "QUEUED", "-UNCERTAIN")
			f.connect().send("GET {a}balance").expectReplies("500")
		})
	}
}
