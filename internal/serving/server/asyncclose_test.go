package server

import (
	"crypto/tls"
	"testing"
	"time"
)

func (f *fixture) connectRedisPyWithTLS() *client {
	return f.connectWithTLS().startReading().nameLibrary("redis-py")
}

// sendCloseNotify closes as asyncio does, which then drains the socket.
func (c *client) sendCloseNotify() {
	if err := c.socket.(*tls.Conn).CloseWrite(); err != nil {
		c.t.Fatal(err)
	}
	time.Sleep(batchTimeout)
}

func (f *fixture) changeForeignPrimary() {
	routes := newTestRoutes()
	routes.Shards[0].SetPrimary(8, "successor")
	f.routes.Store(routes)
}

func TestUnansweredWriteIsNotRepeatedAfterCloseNotify(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		resume := f.pauseReplication()
		f.connectRedisPyWithTLS().send("INCR {a}").sendCloseNotify()
		resume()
		time.Sleep(time.Second)
		f.connectRedisPyWithTLS().send("INCR {a}", "GET {a}").expectReplies("-UNCERTAIN", "1")
	})
}

func TestAnsweredWriteIsNotRepeatedIfCloseNotifyMayFollowRedirect(t *testing.T) {
	closeSocket := func(c *client) { _ = c.socket.(*tls.Conn).NetConn().Close() } // A pipe's Close cannot fail.
	for name, test := range map[string]struct {
		end      func(f *fixture, c *client)
		expected string
	}{
		"change of another shard": {func(f *fixture, c *client) { f.changeForeignPrimary(); c.sendCloseNotify() }, "-UNCERTAIN"},
		"route that arrives late": {func(f *fixture, c *client) { c.sendCloseNotify(); f.changeForeignPrimary() }, "-UNCERTAIN"},
		"no change":               {func(_ *fixture, c *client) { c.sendCloseNotify() }, "2"},
		"synchronous client":      {func(f *fixture, c *client) { f.changeForeignPrimary(); closeSocket(c) }, "2"},
		"old change": {func(f *fixture, c *client) {
			f.changeForeignPrimary()
			time.Sleep(redirectPeriod + time.Second)
			c.sendCloseNotify()
		}, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
				time.Sleep(time.Second)
				c := f.connectRedisPyWithTLS()
				c.send("INCR {a}").expectReplies("1")
				test.end(f, c)
				c = f.connectRedisPyWithTLS().send("INCR {a}")
				time.Sleep(time.Second)
				c.expectReplies(test.expected)
			})
		})
	}
}

func TestCloseNotifyAfterWatchedTransactionLosesNoWatch(t *testing.T) {
	for hasChanged, expected := range map[bool]string{false: "[OK]", true: "-UNCERTAIN"} {
		runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
			time.Sleep(time.Second)
			c, other := f.connectRedisPyWithTLS(), f.connectRedisPyWithTLS()
			c.send("WATCH {a}").expectReplies("OK")
			c.send("MULTI", "SET {a} 1", "EXEC").expectReplies("OK", "QUEUED", "[OK]")
			if hasChanged {
				f.changeForeignPrimary()
			}
			c.sendCloseNotify()
			other.expectIncrement("[2]")
			other.send("WATCH {a}", "UNWATCH").expectReplies("OK", "OK")
			other.send("MULTI", "SET {a} 1", "EXEC") // The library's retry has no WATCH.
			time.Sleep(time.Second)
			other.expectReplies("OK", "QUEUED", expected)
		})
	}
}

// The library has timed out during a stall, and discards the reply that the node writes before it reads close_notify.
func TestWriteOfAsyncioAppliesOnceAfterStall(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		resume := f.pauseReplication()
		closed := f.connectRedisPyWithTLS().send("INCR {a}")
		time.Sleep(2100 * time.Millisecond)
		resume()
		closed.expectReplies("1")
		closed.sendCloseNotify()
		c := f.connectRedisPyWithTLS().send("INCR {a}", "GET {a}")
		time.Sleep(time.Second)
		c.expectReplies("-UNCERTAIN", "1")
	})
}

// The request has waited in the socket during a pause of the process, so the node measures no delay of its reply.
func TestWriteOfAsyncioAppliesOnceIfItIsReadAfterPause(t *testing.T) {
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		closed := f.connectRedisPyWithTLS()
		time.Sleep(historyInterval / 2)
		f.server.replays.previousTickAt.Store(new(time.Now().Add(-3 * time.Second)))
		closed.send("INCR {a}").expectReplies("1")
		closed.sendCloseNotify()
		c := f.connectRedisPyWithTLS().send("INCR {a}", "GET {a}")
		time.Sleep(time.Second)
		c.expectReplies("-UNCERTAIN", "1")
	})
}
