package gateway

import (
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

// The gateway cannot inspect a socket of another host, so reading the reply here stands for that host's kernel alone.
// After its event loop was blocked, redis.asyncio discards the reply for the expired timeout, and closes without a reset.
func TestWriteOfRemoteAsyncioAppliesOnceAfterStallOfApplication(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		client.expectReplies("INCR a", ":1")
		time.Sleep(2500 * time.Millisecond)
		if err := client.socket.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, reply == ":2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}

// The library has no timeout, and has returned the first reply, so the second write is a new one.
func TestNewWriteOfAsyncioSucceedsAfterStallAndClose(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		client.send("INCR a")
		time.Sleep(2500 * time.Millisecond)
		client.readReplies(1)
		time.Sleep(time.Second)
		if err := client.socket.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "a new INCR got reply=%q, expected 2", reply)
}

// The event loop blocks again, and for much longer, between the library's timeout and its close.
func TestWriteOfAsyncioAppliesOnceAfterLongerSecondStall(t *testing.T) {
	var reply string
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("CLIENT SETINFO LIB-NAME redis-py", "+OK")
		client.send("INCR a")
		time.Sleep(2100 * time.Millisecond)
		client.readReplies(1)
		time.Sleep(8 * time.Second)
		if err := client.socket.Close(); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Second)
		reply = f.connect().send("INCR a").readReplies(1)
	})
	knownissuetest.ExpectFailure(t, reply == ":2", "the re-sent INCR got reply=%q, expected 1 or UNCERTAIN", reply)
}

// The first gateway has recorded the deposit, but has executed neither request.
func TestResentPaymentIsNotDeclinedAfterRefusedDeposit(t *testing.T) {
	const requests = "INCR {a}from;TRANSFER {a}p {a}from a 1"
	var replies string
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies("MSET {a}from 0 a 0", "+OK")
		f.startOutage()
		f.connect().send(requests)
		time.Sleep(dialDelay)
		restart()
		time.Sleep(2 * DefaultRequestTimeout)
		f.injectFaults("")
		replies = f.connect().send(requests).readReplies(2)
	})
	isDeclined := strings.HasPrefix(replies, "-UNCERTAIN") && strings.Contains(replies, "the decline is final")
	knownissuetest.ExpectFailure(t, isDeclined, "the re-sent pipeline got replies=%q, expected no final decline", replies)
}
