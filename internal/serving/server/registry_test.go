package server

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/config"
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
		time.Sleep(authenticationTimeout + closeTimeout)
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
