package server

import (
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	goredis "github.com/redis/go-redis/v9"
)

// ClusterClient.Watch returns nil without calling its function if its fourth attempt gets MOVED.
func TestWatchOfGoRedisIsNotRetriedDuringOutage(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Depose()
		c := s.former.connect().nameLibrary("go-redis")
		for range 4 {
			c.send("WATCH {a}")
			time.Sleep(holdDuration)
			c.send("UNWATCH").expectReplies("-UNAVAILABLE", "OK")
		}
		s.former.Follow(2, "other")
		c.send("WATCH {a}").expectReplies("OK")
	})
}

func TestWatchOfGoRedisIsNeverRedirected(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect().nameLibrary("go-redis")
		c.send("WATCH {b}").expectReplies("-UNAVAILABLE")
		s.isPartitioned.Store(true)
		s.former.Follow(2, "other")
		c.send("WATCH {a}")
		time.Sleep(forwardTimeout)
		c.expectReplies("-UNAVAILABLE")
		s.isPartitioned.Store(false)
		time.Sleep(forwardingPeriod)
		c.send("GET {a}").send("WATCH {a}").expectReplies(movedToOther, "OK")
		c.expectIncrement("[1]")
		s.former.connect().send("WATCH {a}").expectReplies(movedToOther)
	})
}

func TestWatchOfGoRedisIsNotRedirectedWithoutForwarding(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipes := pipeListener{make(chan net.Conn), make(chan struct{})}
		f := startFixtureWithRole(t, Options{}, pipes, func(f *fixture) { f.Follow(2, "other") })
		f.pipes = pipes
		c := f.connect().nameLibrary("go-redis")
		for range 2 {
			c.send("WATCH {a}").send("GET {a}").expectReplies("-UNAVAILABLE", movedToOther)
			time.Sleep(forwardingPeriod)
		}
	})
}

func TestGoRedisWithoutNameIsRecognizedByItsLogin(t *testing.T) {
	runSuccession(t, Options{Users: newTestAccounts()}, func(s *succession) {
		s.former.Follow(2, "other")
		library := goredis.NewClient(&goredis.Options{
			Addr: "127.0.0.1:6379", Username: "operator", Password: "all", DisableIdentity: true, MaxRetries: -1,
			Dialer: func(ctx context.Context, _, _ string) (net.Conn, error) { return s.former.pipes.dial(ctx) },
		})
		defer library.Close()
		if err := library.Watch(s.former.t.Context(), func(*goredis.Tx) error { return nil }, "{a}"); err != nil {
			t.Errorf("Watch returned error=%v, expected it to be forwarded", err)
		}
	})
}

// Watch also returns nil if its last attempt finds that the library has closed the pool of an unlisted node.
func TestGoRedisIsToldOfFailedVoters(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		routes := newTestRoutes()
		routes.Shards[1].Unavailable = []string{"other", "far"}
		f.routes.Store(routes)
		for library, isListed := range map[string]bool{"go-redis": true, "valkey": false} {
			reply := f.connect().nameLibrary(library).send("CLUSTER SHARDS").takeReplies()[0]
			if strings.Contains(reply, "endpoint other role replica replication-offset 0 health fail") != isListed || strings.Count(reply, "fail") > 1 {
				t.Errorf("library=%s got reply=%q, expected is_listed=%t for the voter alone", library, reply, isListed)
			}
		}
	})
}

// After a refusal, the library would not repeat the request on its later connections.
func TestUnnamedGoRedisIsRecognizedByItsNotifications(t *testing.T) {
	const request = "client maint_notifications on moving-endpoint-type none"
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect()
		c.send(request).expectReplies("-ERR")
		c.send("hello 3").takeReplies()
		c.send(strings.ToUpper(request), "WATCH {a}", "UNWATCH").expectReplies("-ERR", movedToOther, "OK")
		c.send(request).send("WATCH {b}").send("WATCH {a}").expectReplies("OK", "-UNAVAILABLE", "OK")
	})
}

func TestFormerPrimaryAwaitsReloadOfGoRedis(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		s.drainFormer()
		ledAt := time.Now()
		expectWait := func(expected bool) {
			if actual := s.former.server.AwaitsReload(ledAt); actual != expected {
				t.Errorf("awaits_reload=%t at elapsed=%v, expected %t", actual, time.Since(ledAt), expected)
			}
		}
		s.former.connect().nameLibrary("valkey").watchKeys("{a}")
		expectWait(false)
		c := s.former.connect().nameLibrary("go-redis")
		c.send("WATCH {a}", "UNWATCH").expectReplies("OK", "OK")
		time.Sleep(watchIdleTime)
		expectWait(false)
		for time.Since(ledAt) < reloadTimeout+watchIdleTime {
			c.send("WATCH {a}", "UNWATCH").expectReplies("OK", "OK")
			time.Sleep(watchIdleTime / 2)
			expectWait(time.Since(ledAt) < reloadTimeout)
		}
	})
}

func TestReadOfUnnamedGoRedisDoesNotPassRefusedWrite(t *testing.T) {
	runReplica(t, func(f *fixture) {
		c := f.connect().send("hello 3", "client maint_notifications on moving-endpoint-type none")
		c.takeReplies()
		c.send("READONLY", "GET {a}").send("SET {a} 2").send("GET {a}").expectReplies("OK", "1", movedToOther, movedToOther)
	})
}
