package gateway

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// The first client has read its reply, so the second write is a new one.
func TestNewWriteSucceedsAfterKillOfGateway(t *testing.T) {
	var reply string
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies("INCR a", ":1")
		restart()
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "a new INCR got reply=%q, expected 2", reply)
}

func TestUnrelatedTransactionSucceedsAfterRestartOfGateway(t *testing.T) {
	var replies string
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies("WATCH a", "+OK")
		restart()
		time.Sleep(30 * time.Second)
		replies = f.connect().send("MULTI;SET d 1;EXEC").readReplies(3)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(replies, "+OK +QUEUED -UNAVAILABLE"), "the transaction got replies=%q, expected an execution", replies)
}

// The gateway cannot inspect a socket of another host, so reading a reply here stands for that host's kernel alone.
func TestWriteAppliesOnceIfRemoteClientSendsWithoutReading(t *testing.T) {
	var reply string
	runWithRestart(t, func(f *fixture, restart func()) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME ioredis;INCR a", "+OK :1")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			client.send("INCR b").readReplies(1)
		}
		restart()
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, reply == ":2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}

// After its event loop was blocked, redis.asyncio reads the reply, discards it for the expired timeout, and closes without a reset.
func TestWriteOfAsyncioAppliesOnceAfterStallOfApplication(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		client.send("INCR a")
		time.Sleep(2500 * time.Millisecond)
		client.readReplies(1)
		if err := client.socket.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, reply == ":2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}

// The client reads without a pause of 1 s, so its library has not timed out, and the second write is a new one.
func TestNewWriteOfAsyncioSucceedsAfterSlowlyReadPipeline(t *testing.T) {
	const readCount = 25
	var reply string
	runGateway(t, Options{TLS: newServerTLS(t)}, func(f *fixture) {
		f.connectRedisPyWithTLS().expectReplies("SET large "+strings.Repeat("x", 200<<10), "+OK")
		client := f.connectRedisPyWithTLS()
		client.send("SET a 1;" + repeatRequest("GET large", readCount))
		for range readCount + 1 {
			time.Sleep(100 * time.Millisecond)
			client.readReplies(1)
		}
		time.Sleep(time.Millisecond)
		if err := client.socket.(*tls.Conn).CloseWrite(); err != nil {
			t.Error(err)
		}
		client.readReplies(1) // This drains the socket.
		time.Sleep(time.Second)
		reply = f.connectRedisPyWithTLS().send("SET a 1").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "a new SET got reply=%q, expected OK", reply)
}
