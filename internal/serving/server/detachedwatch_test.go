package server

import (
	"testing"
	"time"
)

func (c *client) expectIncrement(expected string) {
	c.t.Helper()
	c.send("MULTI", "INCR {a}", "EXEC").expectReplies("OK", "QUEUED", expected)
}

func (f *fixture) connectIORedis() *client { return f.connect().nameLibrary("ioredis") }

func TestTransactionDoesNotPassWatchOfEarlierEpoch(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		earlier := f.connectIORedis()
		earlier.expectIncrement("[1]")
		f.connectIORedis().send("WATCH {a}").expectReplies("OK")
		f.connectIORedis().expectIncrement("[2]")
		f.Depose()
		f.Promote(2)
		f.connect().nameLibrary("go-redis").expectIncrement("[3]")
		time.Sleep(16 * time.Minute)

		earlier.expectIncrement("-UNCERTAIN")
		f.connectIORedis().send("MULTI", "GET {a}", "EXEC").expectReplies("OK", "QUEUED", "-UNAVAILABLE")
		c := f.connectIORedis()
		c.expectIncrement("-UNCERTAIN")
		c.expectIncrement("[4]")
		c = f.connectIORedis()
		for _, expected := range []string{"nil", "[5]"} {
			c.send("WATCH {a}other").expectReplies("OK")
			c.expectIncrement(expected)
		}
		time.Sleep(4 * time.Minute)
		f.connectIORedis().expectIncrement("[6]")
	})
}

func TestChangeOfPrimaryFailsNoTransactionOfAccountWithoutDetachableWatch(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.connect().nameLibrary("go-redis").send("WATCH {a}").expectReplies("OK")
		f.Depose()
		f.Promote(2)
		f.connectIORedis().expectIncrement("[1]")
	})
}

func TestTransactionDoesNotPassWatchOfClosedConnection(t *testing.T) {
	for lastRequest, expected := range map[string]string{"READWRITE": "-UNCERTAIN", "UNWATCH": "[3]", "QUIT": "[3]"} {
		runServer(t, Options{}, func(f *fixture) {
			other, watching := f.connectIORedis(), f.connectIORedis()
			other.expectIncrement("[1]")
			watching.send("WATCH {a}", lastRequest).expectReplies("OK", "OK")
			watching.closeSocket()
			other.expectIncrement("[2]")
			f.connectIORedis().expectIncrement(expected)
		})
	}
}

func TestTransactionThatMayHaveDetachedWatchIsNotForwarded(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connectIORedis()
		c.expectIncrement("[1]")
		s.former.Follow(2, "other")
		c.send("INCR {a}", "MULTI", "INCR {a}", "EXEC").expectReplies(movedToOther, "OK", "QUEUED", movedToOther)
		s.former.connectIORedis().expectIncrement(movedToOther)
	})
}

func TestOtherCallerOfPooledConnectionUsesUpNoCheck(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		watching, c := f.connect().nameLibrary("redis-py"), f.connect().nameLibrary("redis-py")
		watching.send("WATCH {a}").expectReplies("OK")
		f.Depose()
		f.Promote(2)
		c.send("WATCH {a}").expectReplies("OK")
		c.expectIncrement("nil")
		c.send("WATCH {a}").expectReplies("OK")
		for _, expected := range []string{"[1]", "-UNCERTAIN", "[2]"} {
			c.expectIncrement(expected)
		}

		watching.closeSocket()
		c.expectIncrement("-UNCERTAIN")
		c.expectIncrement("-UNCERTAIN")
		c.expectOtherIncrement("-UNCERTAIN")
		c.expectOtherIncrement("[1]")
		time.Sleep(time.Minute + time.Second)
		c.expectIncrement("[3]")
	})
}

func TestExitOfWatchingClientFailsNoTransactionOnAnotherSlot(t *testing.T) {
	for isReset, expected := range map[bool]string{false: "[1]", true: "-UNCERTAIN"} {
		runServer(t, Options{}, func(f *fixture) {
			connect := f.connect
			if isReset {
				connect = f.connectResetting
			}
			watching := connect().nameLibrary("ioredis")
			watching.send("WATCH {a}").expectReplies("OK")
			watching.closeSocket()
			f.connectIORedis().send("MULTI", "INCR {d}", "EXEC").expectReplies("OK", "QUEUED", expected)
		})
	}
}

func TestExitOfWatchingClientFailsPaymentsOnlyWhileLibraryRetries(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		watching, c := f.connect().nameLibrary("redis-py"), f.connect().nameLibrary("redis-py")
		watching.send("MSET {a} 5 {a}from 5 {a}to 0", "WATCH {a}").expectReplies("OK", "OK")
		watching.closeSocket()
		for _, key := range []string{"{a}p1", "{a}p2"} {
			c.send("MULTI", "TRANSFER "+key+" {a} {a}to 1", "EXEC").expectReplies("OK", "QUEUED", "-UNCERTAIN")
			time.Sleep(8 * time.Second)
		}
		c.send("MULTI", "TRANSFER {a}p3 {a}from {a}to 1", "EXEC").takeReplies()
		c.send("GET {a}to").expectReplies("1")
		payment := []string{"MULTI", "TRANSFER {a}p4 {a} {a}to 1", "EXEC"}
		c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
		c.send(payment...).takeReplies()
		c.send("GET {a}to").expectReplies("2")
	})
}

// redis-py sends UNWATCH after each error of a caller that had a watch.
func TestIdenticalPaymentOfWatcherIsRefusedWhileLibraryRetries(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		watching, c := f.connect().nameLibrary("redis-py"), f.connect().nameLibrary("redis-py")
		watching.send("MSET {a} 5 {a}to 0", "WATCH {a}").expectReplies("OK", "OK")
		watching.closeSocket()
		payment := []string{"MULTI", "TRANSFER {a}p {a} {a}to 1", "EXEC"}
		for range 2 {
			c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
			c.send("UNWATCH").expectReplies("OK")
			time.Sleep(8 * time.Second)
		}
		c.send(payment...).expectReplies("OK", "QUEUED", "-UNCERTAIN")
		c.send("UNWATCH", "GET {a}to").expectReplies("OK", "0")
		time.Sleep(45 * time.Second)
		c.send(payment...).takeReplies()
		c.send("GET {a}to").expectReplies("1")
	})
}
