package server

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show the README's known issues, and are expected to fail.

// ioredis repeats a redirected pipeline only if none of its writes has succeeded.
func TestPipelineOfIORedisIsNotSplitAtSwitchover(t *testing.T) {
	sendPipeline := func(library string) (replies []string) {
		runSuccession(t, Options{}, func(s *succession) {
			c := s.former.connect().nameLibrary(library)
			c.send("INCR {a}").expectReplies("1")
			s.former.Follow(2, "other")
			c.send("MULTI", "INCR {a}other").expectReplies("OK", "QUEUED")
			replies = c.send("EXEC").takeReplies()
		})
		return replies
	}
	if replies := sendPipeline("other"); !slices.Equal(replies, []string{"[1]"}) {
		t.Fatalf("another library got replies=%q", replies)
	}
	replies := sendPipeline("ioredis")
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{movedToOther}), "EXEC got replies=%q, expected [1]", replies)
}

// The application computes for longer than the retry period, and another thread's transaction comes first.
func TestLateTransactionOfRedisPyOnOtherKeyKeepsWatch(t *testing.T) {
	var reply string
	runServer(t, Options{}, func(f *fixture) {
		f.loseRedisPyWatchByElection()
		f.connect().send("SET {a} 500").expectReplies("OK")
		c := f.connectRedisPy()
		c.expectOtherIncrement("-UNCERTAIN")
		time.Sleep(17 * time.Second)
		c.send("MULTI", "INCR {a}unwatched").expectReplies("OK", "QUEUED")
		reply = strings.Join(c.send("EXEC").takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, reply == "[1]", "EXEC got reply=%q, expected an abort", reply)
}

// node-redis needs a client of one node for WATCH, and that follows no MOVED.
func TestWatchOfNodeRedisSucceedsAfterSwitchover(t *testing.T) {
	var replies []string
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		replies = s.former.connect().nameLibrary("node-redis").send("WATCH {a}").takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{movedToOther}), "WATCH got replies=%q, expected OK", replies)
}

// Each forwarded write waits for a range read before it, and a watching connection cannot be redirected.
func TestLongPipelineOfRangeReadsInForwardedWatchSucceeds(t *testing.T) {
	var replies []string
	runSuccession(t, Options{}, func(s *succession) {
		s.delayReplies(time.Millisecond)
		s.former.Follow(2, "other")
		c := s.former.connect().nameLibrary("go-redis").send("WATCH {a}")
		time.Sleep(maxForwardDelay)
		c.send(slices.Repeat([]string{"ZRANGE {a}set 0 -1", "INCR {a}count"}, 500)...)
		time.Sleep(forwardTimeout)
		replies = c.takeReplies()
	})
	last := replies[len(replies)-1]
	knownissuetest.ExpectFailure(t, replies[0] == "OK" && strings.HasPrefix(last, "-UNAVAILABLE"), "the last reply=%q, expected 500", last)
}

// A connection keeps its buffers for reuse, outside client_buffer_size.
func TestIdleConnectionsFitMemoryBudget(t *testing.T) {
	const connectionCount, heapBudget = 200, 1 << 30
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the pools.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	var connectionSize int
	runServer(t, Options{}, func(f *fixture) {
		clients := make([]*client, connectionCount)
		for index := range clients {
			clients[index] = f.connect()
			clients[index].send("PING").expectReplies("PONG")
		}
		initialSize := measureHeap() // It includes the buffers of the in-memory sockets.
		for _, c := range clients {
			c.send("ECHO " + strings.Repeat("x", 50_000)).takeReplies()
		}
		connectionSize = (measureHeap() - initialSize) / connectionCount
	})
	knownissuetest.ExpectFailure(t, connectionSize*DefaultMaxConnections > heapBudget,
		"an idle connection has grown by size=%d, expected at most %d", connectionSize, heapBudget/DefaultMaxConnections)
}

// The library has discarded the reply to an aborted EXEC, and re-sends the transaction without its WATCH.
func TestDiscardedAbortOfAsyncioKeepsWatchBesideIdenticalTransaction(t *testing.T) {
	var replies []string
	runServer(t, Options{GetTLSConfig: newServerTLS(t)}, func(f *fixture) {
		time.Sleep(time.Second)
		closing, other := f.connectRedisPyWithTLS(), f.connectRedisPyWithTLS()
		closing.send("WATCH {a}").expectReplies("OK")
		other.send("SET {a} 500").expectReplies("OK")
		closing.expectIncrement("nil")
		f.changeForeignPrimary()
		closing.sendCloseNotify()
		other.expectIncrement("-UNCERTAIN")
		replies = f.connectRedisPyWithTLS().send("MULTI", "INCR {a}", "EXEC").takeReplies()
	})
	knownissuetest.ExpectFailure(t, replies[2] == "[501]", "EXEC got replies=%q, expected no execution", replies)
}

// The first MOVED reaches a callback, which does not make the library reload the topology.
func TestRarePlainCommandMovesGoRedisOffLeavingNode(t *testing.T) {
	var replies []string
	runSuccession(t, Options{}, func(s *succession) {
		s.former.Follow(2, "other")
		c := s.former.connect().nameLibrary("go-redis")
		time.Sleep(redirectDelay)
		s.former.server.WaitForRedirects(s.former.t.Context())
		c.send("WATCH {a}", "UNWATCH").send("GET {a}").send("WATCH {a}").expectReplies("OK", "OK", movedToOther, "-UNAVAILABLE")
		time.Sleep(watchRefusalDuration)
		c.send("WATCH {a}", "UNWATCH").expectReplies("OK", "OK")
		time.Sleep(time.Second)
		replies = c.send("SET {a} 1").takeReplies()
	})
	knownissuetest.ExpectFailure(t, slices.Equal(replies, []string{"OK"}), "SET got replies=%q, expected MOVED", replies)
}

// The payment is the rest of the pipeline: the client has read no reply when it arrives.
func TestLatePartOfPipelineDoesNotPassRefusedDeposit(t *testing.T) {
	var replies []string
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect().nameLibrary("redis-py")
		c.send("MSET {a}from 0 {a}to 0").expectReplies("OK")
		time.Sleep(historyInterval / 2)
		f.server.replays.previousTickAt.Store(new(time.Now().Add(-3 * time.Second)))
		c.send("INCRBY {a}from 5", "HGET {a} "+strings.Repeat("x", 2000))
		time.Sleep(time.Second)
		replies = c.send("TRANSFER {a}payment {a}from {a}to 5").takeReplies()
	})
	if len(replies) != 3 {
		t.Fatalf("replies=%q, expected 3", replies)
	}
	isDeclined := strings.HasPrefix(replies[0], "-UNCERTAIN") && strings.HasPrefix(replies[2], "-INSUFFICIENT")
	knownissuetest.ExpectFailure(t, isDeclined, "replies=%q, expected no final decline after the refused deposit", replies)
}
