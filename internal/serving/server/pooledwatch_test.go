package server

import (
	"context"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// In these tests, each transaction on connection c stands for another thread of one redis-py client.

// runAfterLostWatch runs prepare on a connection whose watch is then lost, in each of two ways.
func runAfterLostWatch(t *testing.T, prepare func(watching *client), test func(f *fixture, c *client)) {
	for name, loseWatch := range map[string]func(*fixture, *client){
		"close":    func(_ *fixture, watching *client) { watching.closeSocket() },
		"election": func(f *fixture, _ *client) { f.Depose(); f.Promote(2) },
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				watching := f.connectRedisPy()
				prepare(watching)
				loseWatch(f, watching)
				f.connect().send("SET {a} 500").expectReplies("OK")
				test(f, f.connectRedisPy())
			})
		})
	}
}

func (c *client) watchKeys(keys ...string) *client {
	c.t.Helper()
	c.send("WATCH " + strings.Join(keys, " ")).expectReplies("OK")
	return c
}

func TestSecondWatchOfRedisPyKeepsFirstBesideOtherThread(t *testing.T) {
	runAfterLostWatch(t, func(watching *client) { watching.watchKeys("{a}") }, func(_ *fixture, c *client) {
		c.watchKeys("{a}other").expectOtherIncrement("nil")
		c.watchKeys("{a}other").expectIncrement("nil")
		c.watchKeys("{a}").expectIncrement("nil")
		c.watchKeys("{a}").expectIncrement("[501]")
		// No transaction of the account has had two WATCH calls, so this is a repeat.
		c.watchKeys("{a}other").expectIncrement("[502]")
	})
}

func TestSecondWatchOfEachThreadAborts(t *testing.T) {
	prepare := func(watching *client) {
		watching.watchKeys("{a}").watchKeys("{a}limit").expectOtherIncrement("[1]")
		watching.watchKeys("{a}")
	}
	runAfterLostWatch(t, prepare, func(_ *fixture, c *client) {
		for range 3 {
			c.watchKeys("{a}limit").expectOtherIncrement("nil")
		}
		c.watchKeys("{a}").watchKeys("{a}limit").expectOtherIncrement("nil")
		c.watchKeys("{a}").watchKeys("{a}limit").expectOtherIncrement("[2]")
		c.watchKeys("{a}").expectIncrement("nil")
		c.watchKeys("{a}").expectIncrement("[501]")
		time.Sleep(16 * time.Second)
		c.watchKeys("{a}limit").expectOtherIncrement("[3]")
	})
}

func TestRedisPyKeepsWatchOfManyKeys(t *testing.T) {
	for name, prepare := range map[string]func(*client){
		"one call":  func(watching *client) { watching.watchKeys(append(formatEach(64, "{a}%d"), "{a}")...) },
		"two calls": func(watching *client) { watching.watchKeys(formatEach(64, "{a}%d")...).watchKeys("{a}") },
	} {
		t.Run(name, func(t *testing.T) {
			runAfterLostWatch(t, prepare, func(_ *fixture, c *client) {
				c.expectOtherIncrement("-UNCERTAIN")
				c.expectIncrement("-UNCERTAIN")
				time.Sleep(30 * time.Second)
				c.send("MULTI", "DECR {a}", "EXEC").expectReplies("OK", "QUEUED", "-UNCERTAIN")
				c.expectOtherIncrement("[1]") // Its caller has shown that it has no watch.
			})
		})
	}
}

func TestTransactionOfManyKeysKeepsWatchOfItsLast(t *testing.T) {
	runAfterLostWatch(t, func(watching *client) { watching.watchKeys("{a}") }, func(_ *fixture, c *client) {
		c.expectOtherIncrement("-UNCERTAIN")
		time.Sleep(30 * time.Second)
		c.send("MULTI", "DEL "+strings.Join(formatEach(100, "{a}%d"), " ")+" {a}", "EXEC").expectReplies("OK", "QUEUED", "-UNCERTAIN")
	})
}

// The library retries only once the hung primary has died.
func TestRedisPyKeepsWatchAcrossHungPrimary(t *testing.T) {
	for _, hangDuration := range []time.Duration{3 * time.Second, 17 * time.Second, 10 * time.Minute} {
		var diesAt time.Time
		dial := func(_ context.Context, _ string) (net.Conn, error) {
			if time.Now().After(diesAt) {
				return nil, syscall.ECONNREFUSED
			}
			socket, _ := net.Pipe()
			return socket, nil
		}
		runServer(t, Options{Dial: dial}, func(f *fixture) {
			diesAt = time.Now().Add(hangDuration)
			f.loseRedisPyWatchByElection()
			c := f.connectRedisPy()
			c.expectOtherIncrement("-UNCERTAIN")
			time.Sleep(hangDuration + 14*time.Second)
			c.send("MULTI", "INCR {a}unwatched", "EXEC").expectReplies("OK", "QUEUED", "-UNCERTAIN")
			time.Sleep(3 * time.Minute)
			c.send("MULTI", "INCR {a}later", "EXEC").expectReplies("OK", "QUEUED", "[1]")
			c.expectIncrement("-UNCERTAIN")
			c.expectIncrement("[1]")
		})
	}
}

func TestWatchOnNewPrimaryNeitherHidesNorAddsLostKey(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		c := f.connectRedisPy()
		c.expectOtherIncrement("-UNCERTAIN")
		time.Sleep(time.Minute)
		c.watchKeys("{a}", "{a}new").send("UNWATCH").expectReplies("OK")
		c.send("MULTI", "INCR {a}new", "EXEC").expectReplies("OK", "QUEUED", "[1]")
		c.expectIncrement("-UNCERTAIN")
	})
}

// The WATCH went to the primary before this node, and the next one cannot check a forwarded transaction.
func TestTransactionOfAccountThatWatchedElsewhereIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.loseRedisPyWatchByElection()
		s.former.server.replays.poolingAccounts.Clear()
		s.former.Follow(3, "other")
		s.former.connectRedisPy().send("MULTI", "TRANSFER {a}p {a} {a}to 1", "EXEC").expectReplies("OK", "QUEUED", movedToOther)
	})
}

// Each attempt draws a new key, so none repeats another.
func TestTransactionWithNewKeyInEachAttemptCommits(t *testing.T) {
	prepare := func(watching *client) { watching.watchKeys(formatEach(65, "{a}%d")...) }
	runAfterLostWatch(t, prepare, func(_ *fixture, c *client) {
		for index, key := range formatEach(9, "{a}entry%d") {
			expected := "nil"
			if index == 8 {
				expected = "[1]"
			}
			c.watchKeys("{a}").send("MULTI", "INCR "+key, "EXEC").expectReplies("OK", "QUEUED", expected)
		}
	})
}

func TestSecondWatchOfNewKeyAbortsInEachThread(t *testing.T) {
	prepare := func(watching *client) {
		watching.watchKeys("{a}").watchKeys("{a}limit").expectOtherIncrement("[1]")
		watching.watchKeys("{a}")
	}
	runAfterLostWatch(t, prepare, func(_ *fixture, c *client) {
		for _, key := range formatEach(50, "{a}limit%d") {
			c.watchKeys(key).expectOtherIncrement("nil")
		}
	})
}

// No transaction of the account has had two WATCH calls. The last one lacks the read of the ordinary ones, or watches another key.
func TestFirstTransactionWithSecondWatchAborts(t *testing.T) {
	for _, key := range []string{"{a}", "{a}other"} {
		runAfterLostWatch(t, func(watching *client) { watching.watchKeys("{a}") }, func(_ *fixture, c *client) {
			for _, ordinaryKey := range append(formatEach(20, "{a}%d"), "{a}") {
				for _, expected := range []string{"nil", "[OK]"} {
					c.watchKeys(ordinaryKey).send("GET " + ordinaryKey).takeReplies()
					c.send("MULTI", "SET "+ordinaryKey+" 1", "EXEC").expectReplies("OK", "QUEUED", expected)
				}
			}
			c.watchKeys(key).send("MULTI", "SET "+key+" 99", "EXEC").expectReplies("OK", "QUEUED", "nil")
		})
	}
}

func TestOtherWritesUnderSameWatchUseUpNoAbort(t *testing.T) {
	runAfterLostWatch(t, func(watching *client) { watching.watchKeys("{a}") }, func(_ *fixture, c *client) {
		c.watchKeys("{a}").expectOtherIncrement("nil")
		c.watchKeys("{a}").expectOtherIncrement("[1]")
		c.watchKeys("{a}").expectIncrement("nil")
		c.watchKeys("{a}").send("MULTI", "DECR {a}", "EXEC").expectReplies("OK", "QUEUED", "nil")
	})
}

func TestCleanCloseAfterWatchedTransactionFailsNoOther(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		closing, other := f.connectRedisPyWithTLS(), f.connectRedisPyWithTLS()
		closing.watchKeys("{a}").expectIncrement("[1]")
		closing.sendCloseNotify()
		other.expectOtherIncrement("[1]")
		other.watchKeys("{a}other").expectOtherIncrement("[2]")
		time.Sleep(time.Second)
	})
}

// Both requests wait for the first attempt's outcome, and only one can take its record.
// The other executes once, as the caller without a WATCH has asked.
func TestResentTransactionThatWaitsBesideIdenticalOneAddsNoExecution(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		time.Sleep(time.Second)
		closing, clients := f.connectRedisPyWithTLS(), []*client{f.connectRedisPyWithTLS(), f.connectRedisPyWithTLS()}
		closing.watchKeys("{a}").expectIncrement("[1]")
		closing.sendCloseNotify()
		for _, c := range clients {
			c.send("MULTI", "INCR {a}", "EXEC")
		}
		f.changeForeignPrimary()
		time.Sleep(time.Second)
		replies := []string{clients[0].takeReplies()[2], clients[1].takeReplies()[2]}
		if slices.Sort(replies); !strings.HasPrefix(replies[0], "-UNCERTAIN") || replies[1] != "[2]" {
			f.t.Errorf("replies=%q, expected UNCERTAIN and [2]", replies)
		}
	})
}
