package gateway

import (
	"cmp"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/replayguard"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// runWithRestart runs test on a gateway with a state file. restart starts a second gateway on a
// copy of that file, which is what a kill leaves, and directs new connections to it.
func runWithRestart(t *testing.T, test func(f *fixture, restart func())) {
	synctest.Test(t, func(t *testing.T) {
		f, directory := newFixture(t), t.TempDir()
		start := func(name string) {
			guard, err := replayguard.Open(t.Context(), filepath.Join(directory, name))
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = guard.Close() })
			f.startGateway(Options{ReplayGuard: guard}, routing.Identity{})
		}
		start("first")
		test(f, func() {
			state, err := os.ReadFile(filepath.Join(directory, "first"))
			if err := cmp.Or(err, os.WriteFile(filepath.Join(directory, "second"), state, 0o600)); err != nil {
				t.Fatal(err)
			}
			f.stop()
			synctest.Wait()
			start("second")
		})
	})
}

func TestWriteOfKilledGatewayIsNotRepeated(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		client := f.connect()
		client.expectReplies("INCR b", ":1")
		time.Sleep(time.Minute)
		client.send("INCR a;INCR a;MULTI;INCRBY a 5;EXEC")
		time.Sleep(dialDelay)
		restart()
		client = f.connect()
		client.expectReplies("INCR b", ":2")
		if replies := client.send("INCR a;INCR a;MULTI;INCRBY a 5;EXEC").readReplies(5); strings.Count(replies, "-UNCERTAIN") != 3 {
			f.t.Errorf("replies=%q, expected UNCERTAIN for each re-sent write", replies)
		}
		client.expectReplies("INCR a", ":8")
	})
}

func TestTransactionIsRefusedAfterRestartHasDroppedItsWatch(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies("WATCH a", "+OK")
		restart()
		earlyClient := f.connect()
		f.connect().expectReplies("MULTI;SET a 2;EXEC", "+OK +QUEUED -UNAVAILABLE")
		expectOneRefusal := func(client *testClient) {
			client.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
			client.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED *1 +OK")
		}
		expectOneRefusal(earlyClient)
		time.Sleep(10 * time.Second)
		expectOneRefusal(f.connect())
	})
}

func TestPipelineThatTimedOutIsNotRepeated(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		pipeline, client := "INCR a;"+repeatRequest("READAFTER a 0:1:1000 GET a", 3), f.connect()
		client.expectReplies("INCR b", ":1")
		client.send(pipeline).readReplies(2)
		client.socket.Close()
		synctest.Wait() // A kernel reports the hang-up before the input of a later connection. The in-memory poller has no such order.
		client = f.connect()
		client.expectReplies(pipeline, "-UNCERTAIN")
		client.expectReplies("GET a;INCR b", "$1 1 :2")
	})
}

func TestIdenticalWriteExecutesUnlessItMayBeReplay(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		answered := f.connect()
		answered.expectReplies("INCR a", ":1")
		f.connect().expectReplies("INCR a", ":2")
		answered.socket.Close()
		f.connect().expectReplies("INCR a", ":3")

		f.startOutage()
		f.connect().send("INCR a").socket.Close()
		time.Sleep(time.Second)
		f.injectFaults("")
		f.connect().expectReplies("INCR a", ":4")

		f.injectFaults("INCR", faultDropReplies)
		f.connect().send("INCR a").socket.Close()
		time.Sleep(2 * time.Minute)
		f.connect().expectReplies("INCR a", ":6")
	})
}

func TestShutdownAnswersWholePipeline(t *testing.T) {
	const partLength = 1000
	runGateway(t, Options{}, func(f *fixture) {
		client, part := f.connect(), repeatRequest("INCR a", partLength)
		client.send(part)
		synctest.Wait()
		f.stop()
		for range 2 * drainDuration / dialDelay {
			time.Sleep(dialDelay)
			client.send(part)
		}
		requestCount := partLength * int(1+2*drainDuration/dialDelay)
		replies := client.readReplies(requestCount + 1)
		if count := strings.Count(replies, " :") + 1 + strings.Count(replies, "-UNAVAILABLE"); count != requestCount || !strings.HasSuffix(replies, "EOF") {
			f.t.Errorf("reply_count=%d before %q, expected %d and EOF", count, replies[max(0, len(replies)-20):], requestCount)
		}
	})
}

func TestRestartDropsNoPartOfWatch(t *testing.T) {
	const payment = "MULTI;TRANSFER {a}p {a}from {a}to 1;EXEC"
	for _, testCase := range []struct{ before, after, expected string }{
		{"WATCH a;" + payment, payment, "+OK +QUEUED -UNCERTAIN"},
		{"WATCH d", payment, "+OK +QUEUED -UNCERTAIN"}, // The key is in another slot of the same shard.
		{"WATCH a", "WATCH {a}from;" + payment, "+OK +OK +QUEUED *-1"},
	} {
		runWithRestart(t, func(f *fixture, restart func()) {
			f.connect().expectReplies("MSET {a}from 1 {a}to 0", "+OK")
			f.startOutage()
			f.connect().send(testCase.before)
			time.Sleep(dialDelay)
			restart()
			time.Sleep(2 * DefaultRequestTimeout)
			f.injectFaults("")
			f.connect().expectReplies(testCase.after, testCase.expected)
		})
	}
}

func TestWriteWhoseReplyWasNotDeliveredIsNotRepeated(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		input, requests := io.Pipe()
		replies, output := net.Pipe()
		defer replies.Close()
		f.sockets <- halfClosablePipe{output, input}
		_, _ = requests.Write([]byte("INCR a\r\n"))
		time.Sleep(libraryTimeout)
		requests.Close()
		synctest.Wait()
		f.connect().expectReplies("INCR a;GET a", "-UNCERTAIN")
	})
}

// lossyPipe reports that the network loses its output.
type lossyPipe struct{ net.Conn }

func (lossyPipe) IsRetransmitting() bool { return true }

func TestWriteIsNotRepeatedWhileItsConnectionLosesPackets(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		socket, gatewaySide := net.Pipe()
		defer socket.Close()
		f.sockets <- lossyPipe{gatewaySide}
		_, _ = socket.Write([]byte("INCR a\r\n"))
		time.Sleep(2 * libraryTimeout)
		client := f.connect()
		client.expectReplies("INCR a", "-UNCERTAIN")
		client.expectReplies("INCR a", ":2")
	})
}

func TestDroppedWatchFailsNoTransactionOfAnotherLibrary(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies("CLIENT SETINFO LIB-NAME ioredis;WATCH a", "+OK +OK")
		restart()
		f.connect().expectReplies("CLIENT SETINFO LIB-NAME redis-py;MULTI;SET a 1;EXEC", "+OK +OK +QUEUED *1 +OK")
		f.connect().expectReplies("CLIENT SETINFO LIB-NAME ioredis;MULTI;SET a 2;EXEC", "+OK +OK +QUEUED -UNAVAILABLE")
	})
}

func TestFirstTransactionOfIORedisIsRefusedAfterAnyEndOfItsWatch(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME ioredis"
	for _, command := range []string{"SET a 1", "GET a"} {
		for _, delay := range []time.Duration{0, 5 * time.Minute} {
			runGateway(t, Options{}, func(f *fixture) {
				transaction, watching, other := "MULTI;"+command+";EXEC", f.connect(), f.connect()
				other.expectReplies(setName+";"+transaction, "+OK +OK +QUEUED *1")
				watching.expectReplies(setName+";WATCH a", "+OK +OK")
				watching.socket.Close()
				synctest.Wait()
				other.expectReplies(transaction, "+OK +QUEUED *1")
				reconnected := f.connect()
				reconnected.expectReplies(setName, "+OK")
				time.Sleep(delay)
				reconnected.expectReplies(transaction, "+OK +QUEUED -UNAVAILABLE")
				reconnected.expectReplies(transaction, "+OK +QUEUED *1")
			})
		}
	}
}

func TestConnectionThatRecoversFromPacketLossLeavesNoOrphans(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		socket, gatewaySide := net.Pipe()
		defer socket.Close()
		f.sockets <- lossyPipe{gatewaySide}
		client := &testClient{t: f.t, socket: socket, reader: resp.NewReader(socket)}
		client.send("INCR a")
		time.Sleep(2 * libraryTimeout)
		client.readReplies(1)
		synctest.Wait()
		client.expectReplies("INCR a", ":2")
	})
}

func TestOtherCallerOfPooledConnectionUsesUpNoCheck(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME redis-py;"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().expectReplies(setName+"WATCH a", "+OK +OK")
		restart()
		client := f.connect()
		client.expectReplies(setName+"WATCH d;MULTI;SET d 1;EXEC", "+OK +OK +OK +QUEUED *-1")
		client.expectReplies("MULTI;SET d 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
		client.expectReplies("MULTI;SET d 1;EXEC", "+OK +QUEUED *1 +OK")
		for range 2 {
			client.expectReplies("MULTI;SET a 1;EXEC", "+OK +QUEUED -UNAVAILABLE")
		}
	})
}

func TestRedisPyRestartsNoCommittedTransactionAfterKill(t *testing.T) {
	const watch = "CLIENT SETINFO LIB-NAME redis-py;WATCH a"
	runWithRestart(t, func(f *fixture, restart func()) {
		f.connect().send(watch + ";MULTI;SET a 5;EXEC")
		time.Sleep(dialDelay)
		restart()
		client := f.connect()
		client.expectReplies(watch, "+OK -UNCERTAIN")
		client.expectReplies("UNWATCH;WATCH a;MULTI;INCR a;EXEC", "+OK +OK +OK +QUEUED *-1")
		client.expectReplies("UNWATCH;WATCH a;MULTI;INCR a;EXEC", "+OK +OK +OK +QUEUED *1 :6")
	})
}

func TestWriteOfRedisPyIsNotRepeatedAfterCloseThatDrainsItsReply(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		input, requests := io.Pipe()
		replies, output := net.Pipe()
		defer replies.Close()
		go func() { _, _ = io.Copy(io.Discard, replies) }()
		f.sockets <- halfClosablePipe{output, input}
		f.connect().expectReplies("INCR {a}other", ":1")
		f.Update(func(state *routingtest.State) { state.LinkDelay = 20 * time.Millisecond })
		_, _ = requests.Write([]byte("CLIENT SETINFO LIB-NAME redis-py\r\nINCR a\r\n"))
		time.Sleep(time.Millisecond)
		requests.Close()
		time.Sleep(time.Second)
		f.connect().expectReplies("INCR a", "-UNCERTAIN")
	})
}

// Inputs of over 4 KiB count as parts of one pipeline, which here outlasts the library's timeout.
func TestCloseOfRedisPyAfterItsLastReplyFailsNoLaterWrite(t *testing.T) {
	write := "SET a " + strings.Repeat("x", 5000)
	runGateway(t, Options{}, func(f *fixture) {
		loader := f.connect()
		loader.expectReplies("CLIENT SETINFO LIB-NAME redis-py;GET a", "+OK $-1")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			loader.expectReplies(write, "+OK")
		}
		loader.socket.Close()
		time.Sleep(time.Second)
		f.connect().expectReplies(write, "+OK")
	})
}
