package server

import (
	"net"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func (f *fixture) connectResetting() *client {
	local, remote := net.Pipe()
	f.pipes.sockets <- resettingPipe{remote}
	return f.startClient(local).startReading()
}

func (c *client) nameLibrary(name string) *client {
	c.t.Helper()
	c.send("CLIENT SETINFO LIB-NAME " + name).expectReplies("OK")
	return c
}

func (c *client) closeSocket() {
	c.socket.Close()
	synctest.Wait()
}

func TestWriteIsNotRepeatedAfterReset(t *testing.T) {
	for _, library := range []string{"go-redis(,go1.26)", "redis-py", "ioredis"} {
		for _, pauseDuration := range []time.Duration{0, 5 * time.Minute} {
			runServer(t, Options{}, func(f *fixture) {
				c := f.connectResetting().nameLibrary(library)
				c.send("INCR {a}").expectReplies("1")
				time.Sleep(5 * time.Second)
				c.send("INCR {a}", "INCR {a}").expectReplies("2", "3")
				time.Sleep(pauseDuration)
				c.closeSocket()
				f.connect().nameLibrary(library).send("INCR {a}", "INCR {a}", "INCR {a}").expectReplies("-UNCERTAIN", "-UNCERTAIN", "4")
			})
		}
	}
}

func TestWriteIsNotRepeatedAfterLibraryTimeout(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		resume := f.pauseReplication()
		c := f.connect().nameLibrary("go-redis").send("INCR {a}")
		time.Sleep(batchTimeout)
		c.closeSocket()
		c = f.connect().nameLibrary("go-redis").send("INCR {a}", "GET {a}")
		resume()
		time.Sleep(minResendDelay)
		c.expectReplies("-UNCERTAIN", "1")
	})
}

func TestIdenticalRequestExecutesUnlessItMayBeRepeatedWrite(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect().nameLibrary("go-redis")
		c.send("INCR {a}", "SET {a}to 0").expectReplies("1", "OK")
		time.Sleep(5 * time.Second)
		c.closeSocket()
		f.connect().nameLibrary("go-redis").send("INCR {a}").expectReplies("2")
		for range 2 {
			c = f.connectResetting().nameLibrary("go-redis")
			replies := c.send("TRANSFER {a}p {a} {a}to 1", "MULTI", "TRANSFER {a}q {a} {a}to 1", "EXEC").takeReplies()
			if len(replies) != 4 || slices.ContainsFunc(replies, func(reply string) bool { return reply[0] == '-' }) {
				f.t.Errorf("replies=%q, expected four without an error", replies)
			}
			c.closeSocket()
		}
	})
}

func TestRedisPyRestartsNoCommittedTransactionAfterReset(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connectResetting().nameLibrary("redis-py")
		c.send("WATCH {a}").expectReplies("OK")
		time.Sleep(5 * time.Second)
		c.expectIncrement("[1]")
		c.closeSocket()
		c = f.connect().nameLibrary("redis-py")
		c.send("WATCH {a}").expectReplies("-UNCERTAIN")
		c.send("WATCH {a}").expectReplies("OK")
	})
}

// The first attempt has filled the socket's buffer during a pause of the node, so its hang-up has yet to arrive.
func TestLargePlainWriteIsRefusedAfterPause(t *testing.T) {
	value := strings.Repeat("x", 100_000)
	for name, test := range map[string]struct{ library, request, expected string }{
		"large write":                      {"go-redis(,go1.26)", "SET {a} " + value, "-UNCERTAIN"},
		"small write":                      {"go-redis(,go1.26)", "SET {a} 1", "OK"},
		"large read":                       {"go-redis(,go1.26)", "HGET {a} " + value[:2000], "nil"},
		"library that sends nothing again": {"valkey", "SET {a} " + value, "OK"},
	} {
		t.Run(name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				c, request := f.connect().nameLibrary(test.library), encodeRequests(test.request)
				time.Sleep(historyInterval / 2)
				f.server.replays.previousTickAt.Store(new(time.Now().Add(-3 * time.Second)))
				c.sendBytes(request[:len(request)-3])
				time.Sleep(time.Second)
				c.sendBytes(request[len(request)-3:]).expectReplies(test.expected)
				c.send("SET {a} " + value).expectReplies("OK")
			})
		})
	}
}

// The payment would be finally declined for lack of the deposit.
func TestPaymentDoesNotPassDepositThatIsRefusedAfterPause(t *testing.T) {
	const payment = "TRANSFER {a}second {a}from {a}to 5"
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect().nameLibrary("redis-py")
		c.send("MSET {a}from 1 {a}to 0").expectReplies("OK")
		time.Sleep(historyInterval / 2)
		f.server.replays.previousTickAt.Store(new(time.Now().Add(-3 * time.Second)))
		c.send("TRANSFER {a}first {a}from {a}to 1", "INCRBY {a}from 5", payment, "HGET {a} "+strings.Repeat("x", 2000))
		time.Sleep(time.Second)
		if replies := c.takeReplies(); len(replies) != 4 || !strings.HasPrefix(replies[1], "-UNCERTAIN") || !strings.HasPrefix(replies[2], "-UNCERTAIN") {
			t.Errorf("replies=%q, expected UNCERTAIN for the deposit and the second payment", replies)
		}
		c.send("INCRBY {a}from 5", payment)
		time.Sleep(time.Second)
		c.takeReplies()
		c.send("GET {a}to").expectReplies("6")
	})
}

// The library has timed out during the pause, and reads none of the refusals.
func TestPipelineThatIsRefusedAfterPauseExecutesWholeIfSentAgain(t *testing.T) {
	pipeline := []string{"INCRBY {a}from 5", "TRANSFER {a}p {a}from {a}to 5", "HGET {a} " + strings.Repeat("x", 2000)}
	runServer(t, Options{}, func(f *fixture) {
		closed := f.connect().nameLibrary("redis-py")
		f.connect().send("MSET {a}from 0 {a}to 0").expectReplies("OK")
		time.Sleep(historyInterval / 2)
		f.server.replays.previousTickAt.Store(new(time.Now().Add(-3 * time.Second)))
		closed.send(pipeline...).expectReplies("-UNCERTAIN", "-UNCERTAIN", "nil")
		closed.closeSocket()
		time.Sleep(time.Second)
		f.connect().nameLibrary("redis-py").send(pipeline...)
		time.Sleep(time.Second)
		f.connect().send("MGET {a}from {a}to").expectReplies("[0 5]")
	})
}
