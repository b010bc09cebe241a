package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/frontend"
)

var operatorAccounts = config.Accounts{{Name: "operator", Role: config.RoleReadWrite, PasswordSHA256: config.HashPassword("all")}}

func TestUnauthenticatedConnectionsDoNotLockOutClients(t *testing.T) {
	runServer(t, Options{MaxConnections: 2, Users: operatorAccounts}, func(f *fixture) {
		first := f.connect().send("AUTH operator all")
		for range 3 * maxRefusalCount {
			f.connect().send("PING")
		}
		f.connect().send("AUTH operator all", "INCR {a}").expectReplies("OK", "1")
		first.send("INCR {a}").expectReplies("OK", "2")
	})
}

func TestUnauthenticatedConnectionWithUnreadRepliesIsClosed(t *testing.T) {
	runServer(t, Options{Users: operatorAccounts}, func(f *fixture) {
		f.connectWithoutReading().send(append(formatEach(20_000, "GET %d"), "QUIT")...)
		time.Sleep(frontend.AuthenticationTimeout + frontend.CloseTimeout)
		synctest.Wait()
		if count := f.server.CountSockets(); count != 0 {
			f.t.Errorf("socket_count=%d, expected 0", count)
		}
	})
}

func TestOnlyIdleConnectionMakesRoomAtLimit(t *testing.T) {
	runServer(t, Options{MaxConnections: 3}, func(f *fixture) {
		watching, queueing, idle := f.connect().send("WATCH {a}"), f.connect().send("MULTI"), f.connect().send("PING")
		f.connect().expectReplies("-ERR max number of clients")
		time.Sleep(11 * time.Second)
		f.connect().expectNoReply()
		idle.expectClosed(false)
		f.connect().send("INCR {a}").expectReplies("1")
		idle.expectClosed(true)
		f.connect().expectReplies("-ERR max number of clients")
		watching.expectClosed(false)
		queueing.expectClosed(false)
	})
}

func TestBlockedWatchersLeaveMemoryForOthers(t *testing.T) {
	runServer(t, Options{BufferSize: 1 << 20}, func(f *fixture) {
		watch := "WATCH " + strings.Join(formatEach(1000, "{a}%d"), " ")
		var watchers []*client
		for range 40 {
			watchers = append(watchers, f.connect())
		}
		for _, c := range watchers {
			c.send(watch, "CASCADE.WAITPRIMARY 1 3600000")
		}
		f.connect().send("INCR {a}").expectReplies("1")
		f.connect().send("WATCH {a}").send(watch).send("MULTI", "INCR {a}", "EXEC").expectReplies("OK", "-OOM", "OK", "QUEUED", "nil")
		for _, c := range watchers {
			c.socket.Close()
		}
		f.connect().send(watch).expectReplies("OK")
	})
}

func TestFullPrimaryNeedsHandoverOnlyForConnectionsThatWouldStay(t *testing.T) {
	const maxConnections = 8
	for request, expected := range map[string]bool{"PING": true, "GET {a}": false, "CASCADE.DEADLINE 0": false} {
		runServer(t, Options{MaxConnections: maxConnections}, func(f *fixture) {
			for range maxConnections {
				f.connect().send(request).send("MULTI")
			}
			if actual := f.server.NeedsHandover(); actual != expected {
				t.Errorf("request=%q: needs_handover=%t, expected %t", request, actual, expected)
			}
		})
	}
}

func TestWatchTokenHoldsOnAnyConnectionUntilItsKeyOrThePrimaryChanges(t *testing.T) {
	for name, testCase := range map[string]struct {
		change   func(f *fixture)
		expected string
	}{
		"other key":         {func(f *fixture) { f.connect().send("SET {a}other 1", "WATCH {a}") }, "[1]"},
		"key watched again": {func(f *fixture) { f.connect().send("SET {a} 1", "WATCH {a}") }, "nil"},
		"new epoch":         {func(f *fixture) { f.Depose(); f.Promote(2); f.connect().send("WATCH {a}") }, "nil"},
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				var require resp.Writer
				require.WriteRequest([][]byte{[]byte("CASCADE.REQUIRE"), []byte(f.connect().send("CASCADE.WATCH {a}").takeReplies()[0])})
				testCase.change(f)
				f.connect().send("MULTI", "INCR {a}count").sendBytes(string(require.Buffer)).send("EXEC").expectReplies("OK", "QUEUED", "OK", testCase.expected)
			})
		})
	}
}
