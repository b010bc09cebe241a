package server

import (
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/frontend"
)

const testBufferSize = 8 << 20

var largeValue = strings.Repeat("x", 256<<10)

func (f *fixture) checkMemoryBound() {
	f.t.Helper()
	if used := f.server.memory.Used(); used > testBufferSize*5/4 {
		f.t.Fatalf("buffer_bytes=%d, expected at most about buffer_size=%d", used, testBufferSize)
	}
}

func TestSlowReaderIsBackPressured(t *testing.T) {
	runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
		const readCount = 100
		f.connect().send("SET {a} " + largeValue).expectReplies("OK")
		slow := f.connectWithoutReading().send(slices.Repeat([]string{"GET {a}"}, readCount)...)
		time.Sleep(10 * frontend.StallTimeout)
		f.checkMemoryBound()

		slow.startReading()
		time.Sleep(frontend.StallTimeout)
		slow.expectReplies(slices.Repeat([]string{largeValue}, readCount)...)
	})
}

func TestLargeReadsHeldDuringElectionAreAnswered(t *testing.T) {
	runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
		const readCount = 100
		f.connect().send("SET {a} " + largeValue).expectReplies("OK")
		f.Depose()
		c := f.connect().send(slices.Repeat([]string{"GET {a}"}, readCount)...)
		f.Promote(2)
		time.Sleep(frontend.StallTimeout)
		c.expectReplies(slices.Repeat([]string{largeValue}, readCount)...)
	})
}

func TestStalledClientsAreEvictedUnderPressure(t *testing.T) {
	incompleteRequest := encodeRequests("SET {a} " + strings.Repeat(largeValue, 4))[:1<<19]
	testCases := []struct {
		name, input string
		isReplica   bool
	}{
		{"unread replies", strings.Repeat(encodeRequests("GET {a}"), 20), false},
		{"unread replica replies", encodeRequests("READONLY") + strings.Repeat(encodeRequests("GET {a}"), 20), true},
		{"incomplete request", incompleteRequest, false},
		{"open transaction", encodeRequests("MULTI", "SET {a} "+largeValue, "SET {a} "+largeValue), false},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
				healthy := f.connect()
				healthy.send("SET {a} "+largeValue, "READONLY").expectReplies("OK", "OK")
				if testCase.isReplica {
					f.Follow(2, "other")
				}
				for range 12 {
					f.connectWithoutReading().sendBytes(testCase.input)
					f.checkMemoryBound()
				}
				if !f.server.memory.IsUnderPressure() {
					f.t.Fatalf("buffer_bytes=%d, expected pressure", f.server.memory.Used())
				}
				healthy.send("EXISTS {a}small").expectReplies("0")

				healthy.send("GET {a}")
				time.Sleep(frontend.MemoryTimeout)
				healthy.expectReplies(largeValue)
				f.checkMemoryBound()
				if count := f.server.connections.count(); count > 12 {
					f.t.Errorf("connection_count=%d, expected an eviction", count)
				}
			})
		})
	}
}

func TestConcurrentLargeRequestsAllFinish(t *testing.T) {
	runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
		// The first halves of the requests alone fill the budget.
		request := encodeRequests("SET {a} " + largeValue)
		clients := make([]*client, 40)
		for index := range clients {
			clients[index] = f.connect().sendBytes(request[:len(request)/2])
		}
		for _, c := range clients {
			c.sendBytes(request[len(request)/2:])
			f.checkMemoryBound()
		}
		time.Sleep(10 * frontend.StallTimeout)
		for _, c := range clients {
			c.expectReplies("OK")
		}
	})
}

func TestTransactionThatReadsTooMuchIsRefused(t *testing.T) {
	runServer(t, Options{BufferSize: 64 << 20}, func(f *fixture) {
		c := f.connect()
		c.send("SET {a} " + largeValue).expectReplies("OK")
		f.Promote(3) // The new overlay lacks the value, so the executor must read storage.
		c.send("MULTI", "INCR {a}n", "EXISTS"+strings.Repeat(" {a}", 2000), "EXEC", "INCR {a}n", "STRLEN {a}").
			expectReplies("OK", "QUEUED", "QUEUED", "-UNCERTAIN cause=oom this attempt did nothing, and another may execute; send the request again unchanged: it reads more", "-UNAVAILABLE An earlier request", "262144")
		c.send("INCR {a}n").expectReplies("1")
	})
}

func TestOversizedReplyIsRefused(t *testing.T) {
	runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
		oversizedRead := "MGET" + strings.Repeat(" {a}", 100)
		c := f.connect()
		// Before the value is applied, only the executor can see how large the reply is.
		resume := f.pauseReplication()
		c.send("SET {a} "+largeValue, oversizedRead, "STRLEN {a}")
		resume()
		c.expectReplies("OK", "-OOM", "262144")
		c.send(oversizedRead, "STRLEN {a}").expectReplies("-OOM", "262144")
		f.Follow(2, "other")
		c.send("READONLY", oversizedRead, "STRLEN {a}").expectReplies("OK", "-OOM", "262144")
	})
}

func TestIdleConnectionsKeepNoLargeBuffers(t *testing.T) {
	const connectionCount, maxGrowth = 200, 4 << 10
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.GC() // The second cycle empties the pools.
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	var connectionSize int
	runServer(t, Options{}, func(f *fixture) {
		f.connect().send("SET {a} " + strings.Repeat("x", 20_000)).expectReplies("OK")
		clients := make([]*client, connectionCount)
		for index := range clients {
			clients[index] = f.connect()
			clients[index].send("PING").expectReplies("PONG")
		}
		initialSize := measureHeap() // It includes the buffers of the in-memory sockets.
		for _, c := range clients {
			c.send("ECHO "+strings.Repeat("x", 50_000), "PING").takeReplies()
			c.send("GET {a}").takeReplies()
			c.send(slices.Repeat([]string{"ECHO " + strings.Repeat("x", 50)}, 500)...).takeReplies()
			c.send("PING").takeReplies() // The client's own goroutines keep its last request.
		}
		connectionSize = (measureHeap() - initialSize) / connectionCount
	})
	if connectionSize > maxGrowth {
		t.Errorf("an idle connection has grown by size=%d, expected at most %d", connectionSize, maxGrowth)
	}
}

func TestNoWriteOvertakesOversizedRead(t *testing.T) {
	runServer(t, Options{BufferSize: testBufferSize}, func(f *fixture) {
		c := f.connect()
		c.send("SET {a} " + largeValue).expectReplies("OK")
		c.send("MGET"+strings.Repeat(" {a}", 100), "DEL {a}", "STRLEN {a}").expectReplies("-OOM", "-UNAVAILABLE An earlier request", "262144")
		c.send("DEL {a}").expectReplies("1")
	})
}
