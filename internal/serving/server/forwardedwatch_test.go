package server

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/config"
)

func newTestAccounts() config.Accounts {
	return config.Accounts{
		{Name: "operator", Role: config.RoleReadWrite, PasswordSHA256: config.HashPassword("all")},
		{Name: "shop", Role: config.RolePayments, PasswordSHA256: config.HashPassword("pay")},
	}
}

// runWatchForwarding runs test for each library, with a client of the former primary and one of its successor.
func runWatchForwarding(t *testing.T, test func(s *succession, watcher, other *client)) {
	for _, library := range []string{"go-redis", "valkey"} {
		t.Run(library, func(t *testing.T) {
			runSuccession(t, Options{}, func(s *succession) {
				s.former.Follow(2, "other")
				test(s, s.former.connect().nameLibrary(library), s.successor.connect())
			})
		})
	}
}

func TestForwardedWatchAbortsOnlyIfItsKeyChanges(t *testing.T) {
	runWatchForwarding(t, func(_ *succession, watcher, other *client) {
		watcher.send("WATCH {a}", "GET {a}", "MULTI", "INCR {a}", "EXEC").expectReplies("OK", "nil", "OK", "QUEUED", "[1]")
		for _, changedKey := range []string{"{a}first", "{a}second"} {
			watcher.send("WATCH {a}first").send("WATCH {a}second").expectReplies("OK", "OK")
			other.send("SET " + changedKey + " 1").expectReplies("OK")
			watcher.expectIncrement("nil")
		}
		watcher.send("WATCH {a}first").send("UNWATCH").expectReplies("OK", "OK")
		other.send("SET {a}first 2").expectReplies("OK")
		watcher.send("WATCH {a}").expectReplies("OK")
		watcher.expectIncrement("[2]")
		watcher.send("WATCH {a}").expectReplies("OK")
		other.send("INCR {a}").expectReplies("3")
		watcher.send("MULTI", "GET {a}", "EXEC").expectReplies("OK", "QUEUED", "nil")
	})
}

func TestForwardedWatchIsPrivateToItsConnection(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, _ *client) {
		second := s.former.connect().nameLibrary("go-redis")
		watcher.send("WATCH {a}").expectReplies("OK")
		second.send("WATCH {a}").expectReplies("OK")
		second.expectIncrement("[1]")
		watcher.expectIncrement("nil")
	})
}

func TestTransactionAbortsUnlessAllWatchesWereForwarded(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, _ *client) {
		for _, isRepeated := range []bool{false, true} {
			watcher.send("WATCH {a}").expectReplies("OK")
			s.former.Promote(s.former.server.executor.Progress().PrimaryEpoch + 1)
			if isRepeated {
				watcher.send("WATCH {a}").expectReplies("OK")
			}
			watcher.expectIncrement("nil")

			watcher.send("WATCH {a}").expectReplies("OK")
			s.former.Follow(s.former.server.executor.Progress().PrimaryEpoch+1, "other")
			if isRepeated {
				watcher.send("WATCH {a}other").expectReplies("OK")
			}
			watcher.expectIncrement("nil")
		}
	})
}

func TestWatchThatWasNeverSentAbortsItsTransaction(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, other *client) {
		watcher.send("WATCH {a}first").expectReplies("OK")
		resume := s.successor.pauseReplication()
		watcher.send("GET {a}", "WATCH {a}second")
		time.Sleep(maxForwardDelay)
		resume()
		watcher.expectReplies("nil", "OK")
		other.send("SET {a}second 1").expectReplies("OK")
		watcher.expectIncrement("nil")
	})
}

func TestForwardedWatchEndsWithItsConnectionToPrimary(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, other *client) {
		var isFailing atomic.Bool
		s.editReplies = func(replies string) string {
			if isFailing.Swap(false) {
				return ""
			}
			return replies
		}
		watcher.send("WATCH {a}").expectReplies("OK")
		other.send("SET {a} 500").expectReplies("OK")
		isFailing.Store(true)
		watcher.send("WATCH {a}other").expectReplies("OK")
		watcher.expectIncrement("nil")

		watcher.send("WATCH {a}").expectReplies("OK")
		time.Sleep(watchStreamIdleTimeout)
		other.send("SET {a} 600").expectReplies("OK")
		watcher.expectIncrement("nil")
	})
}

func TestForwardedWatchedTransactionAppliesOnceIfItsReplyIsLost(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, other *client) {
		var hasFailed atomic.Bool
		s.editReplies = func(replies string) string {
			if strings.Contains(replies, "*1\r\n:1\r\n") && !hasFailed.Swap(true) {
				return ""
			}
			return replies
		}
		watcher.send("WATCH {a}", "MULTI", "INCR {a}", "EXEC")
		time.Sleep(forwardTimeout)
		watcher.expectReplies("OK", "OK", "QUEUED", "[1]")
		if other.send("GET {a}").expectReplies("1"); !hasFailed.Load() {
			t.Error("no reply was lost")
		}
	})
}

func TestReadAfterForwardedWatchIsNotLocal(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, other *client) {
		other.send("SET {a} 500").expectReplies("OK")
		watcher.send("READONLY", "WATCH {a}").expectReplies("OK", "OK")
		time.Sleep(batchTimeout)
		s.former.Follow(2, "other")
		watcher.send("GET {a}").expectReplies("500")
	})
}

func TestForwardedWatchUsesCurrentAccount(t *testing.T) {
	runSuccession(t, Options{Users: newTestAccounts()}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().send("AUTH operator all", "CLIENT SETINFO LIB-NAME go-redis", "WATCH {a}", "MULTI", "SET {a} 1", "EXEC")
		c.expectReplies("OK", "OK", "OK", "OK", "QUEUED", "[OK]")
		c.send("AUTH shop pay", "WATCH {a}", "MULTI", "SET {a} 2", "EXEC").takeReplies()
		c.send("GET {a}").expectReplies("1")
	})
}

func TestWatchStreamsCountTowardsConnectionLimit(t *testing.T) {
	runSuccession(t, Options{MaxConnections: 3}, func(s *succession) {
		s.former.Follow(2, "other")
		first, second := s.former.connect().nameLibrary("go-redis"), s.former.connect().nameLibrary("go-redis")
		first.send("WATCH {a}").expectReplies("OK")
		second.send("WATCH {a}").expectReplies("-UNAVAILABLE")
		first.closeSocket()
		second.send("WATCH {a}").expectReplies("OK")
		time.Sleep(watchStreamIdleTimeout)
		if synctest.Wait(); s.former.server.CountSockets() != 1 {
			t.Errorf("socket_count=%d, expected 1", s.former.server.CountSockets())
		}
	})
}

// The function of ClusterClient.Watch keeps its connection after EXEC, and follows no MOVED.
func TestRequestAfterForwardedTransactionIsForwarded(t *testing.T) {
	runWatchForwarding(t, func(s *succession, watcher, _ *client) {
		time.Sleep(forwardingPeriod)
		watcher.send("GET {a}").send("WATCH {a}").expectReplies(movedToOther, "OK")
		watcher.expectIncrement("[1]")
		watcher.send("GET {a}").expectReplies("1")
		watcher.expectIncrement("[2]")

		resume := s.successor.pauseReplication()
		watcher.send("GET {a}", "INCR {a}")
		time.Sleep(maxForwardDelay)
		resume()
		watcher.expectReplies("2", movedToOther)
		watcher.send("INCR {a}").expectReplies(movedToOther) // It must not overtake the retry.

		watcher.send("WATCH {a}", "UNWATCH").send("GET {a}").expectReplies("OK", "OK", "2")
		time.Sleep(watchStreamIdleTimeout)
		watcher.send("GET {a}").expectReplies(movedToOther)
	})
}

func TestStoppingNodeRedirectsConnectionThatHasWatched(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().nameLibrary("go-redis")
		time.Sleep(redirectDelay)
		s.former.server.WaitForRedirects(s.former.t.Context())
		c.send("WATCH {a}").expectReplies("OK")
		c.expectIncrement("[1]")
		c.send("GET {a}").send("WATCH {a}").expectReplies(movedToOther, "-UNAVAILABLE")

		// The library has not reloaded, so all its requests come from callbacks.
		time.Sleep(time.Second)
		for range 2 {
			c.send("WATCH {a}", "UNWATCH").send("GET {a}").expectReplies("OK", "OK", "1")
		}
	})
}

func TestDrainedNodeRedirectsClientsThatWatch(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		routes := newTestRoutes()
		routes.Shards[1].Nodes[2].Drained = true
		s.former.routes.Store(routes)
		s.former.Follow(2, "other")
		time.Sleep(redirectDelay)
		pooled, dedicated := s.former.connect().nameLibrary("go-redis"), s.former.connect().nameLibrary("valkey")
		pooled.send("WATCH {a}", "UNWATCH").send("GET {a}").expectReplies("OK", "OK", movedToOther)
		dedicated.send("WATCH {a}").expectReplies("OK")
		time.Sleep(watchRedirectDelay - redirectDelay)
		dedicated.send("WATCH {a}other").expectReplies("OK")
		dedicated.expectIncrement("[1]")
		dedicated.send("WATCH {a}").expectReplies(movedToOther)
		s.former.connect().nameLibrary("go-redis").send("WATCH {a}").expectReplies("OK")
	})
}
