package server

import (
	"bufio"
	"crypto/tls"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/executor/executortest"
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

// readSlowly names redis-py and sends requests. It waits for readDelay before it reads each of their replies.
func (c *client) readSlowly(readDelay time.Duration, requests ...string) {
	c.t.Helper()
	input := bufio.NewReader(c.socket)
	readReply := func() {
		if reply, err := executortest.ReadReply(input); err != nil || strings.HasPrefix(reply, "-") {
			c.t.Fatalf("reply=%.80q error=%v, expected a success", reply, err)
		}
	}
	c.send("CLIENT SETINFO LIB-NAME redis-py")
	readReply()
	c.send(requests...)
	for range requests {
		time.Sleep(readDelay)
		readReply()
	}
	time.Sleep(time.Millisecond)
}

// After its event loop was blocked, redis.asyncio reads the reply, discards it for the expired timeout, and closes without a reset.
func TestWriteOfAsyncioAppliesOnceAfterStallOfApplication(t *testing.T) {
	for readDelay, expected := range map[time.Duration]string{2100 * time.Millisecond: "-UNCERTAIN", 1700 * time.Millisecond: "2"} {
		runServer(t, Options{}, func(f *fixture) {
			closed := f.connectWithoutReading()
			closed.readSlowly(readDelay, "INCR {a}")
			closed.closeSocket()
			time.Sleep(time.Second)
			f.connect().nameLibrary("redis-py").send("INCR {a}").expectReplies(expected)
		})
	}
}

func TestOnlyStallMakesSlowReaderOverTLSLeaveWrite(t *testing.T) {
	closeNotify := func(c *client) { c.startReading().sendCloseNotify() }
	closeSocket := func(c *client) { _ = c.socket.(*tls.Conn).NetConn().Close() } // A pipe's Close cannot fail.
	for name, test := range map[string]struct {
		readCount int
		readDelay time.Duration
		end       func(c *client)
		expected  string
	}{
		"slowly read pipeline": {25, 100 * time.Millisecond, closeNotify, "2"},
		"stall":                {0, 2100 * time.Millisecond, closeNotify, "-UNCERTAIN"},
		"synchronous client":   {0, 2100 * time.Millisecond, closeSocket, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
				f.connectRedisPyWithTLS().send("SET {a}large " + strings.Repeat("x", 200<<10)).expectReplies("OK")
				closed := f.connectWithTLS()
				closed.readSlowly(test.readDelay, append([]string{"INCR {a}"}, slices.Repeat([]string{"GET {a}large"}, test.readCount)...)...)
				test.end(closed)
				time.Sleep(time.Second)
				f.connectRedisPyWithTLS().send("INCR {a}").expectReplies(test.expected)
			})
		})
	}
}

// The library has timed out, and the reply arrives before its close. Neither client of redis-py then resets the connection first.
func TestWriteOfRedisPyAppliesOnceIfCloseFollowsLateReply(t *testing.T) {
	for name, test := range map[string]struct {
		library                string
		replyDelay, closeDelay time.Duration
		followsPause           bool
		expected               string
	}{
		"late reply":        {"redis-py", 2 * time.Second, 250 * time.Millisecond, false, "-UNCERTAIN"},
		"pause of the node": {"redis-py", 0, 250 * time.Millisecond, true, "-UNCERTAIN"},
		"reply in time":     {"redis-py", 1700 * time.Millisecond, 0, false, "2"},
		"later close":       {"redis-py", 2 * time.Second, 1200 * time.Millisecond, false, "2"},
		"another library":   {"ioredis", 2 * time.Second, 0, false, "2"},
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				closed, resume := f.connect().nameLibrary(test.library), f.pauseReplication()
				if time.Sleep(historyInterval / 2); test.followsPause {
					f.server.replays.previousTickAt.Store(new(time.Now().Add(-2 * time.Second)))
				}
				closed.send("INCR {a}")
				time.Sleep(test.replyDelay)
				resume()
				closed.expectReplies("1")
				time.Sleep(test.closeDelay)
				closed.closeSocket()
				time.Sleep(time.Second)
				f.connect().nameLibrary(test.library).send("INCR {a}").expectReplies(test.expected)
			})
		})
	}
}
