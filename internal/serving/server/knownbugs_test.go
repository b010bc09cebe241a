package server

import (
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show known issues, and are expected to fail.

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

// The client half-closes its connection, and reads on.
func TestForwardedSetSucceedsAfterHalfClose(t *testing.T) {
	var reply string
	runSuccession(t, Options{}, func(s *succession) {
		local, remote := net.Pipe()
		s.former.pipes.sockets <- halfClosingPipe{remote}
		c := s.former.startClient(local).startReading()
		s.former.Follow(2, "other")
		c.send("SET {a} 1").expectReplies("OK")
		resume := s.successor.pauseReplication()
		c.send("SET {a} 2")
		halfClosingPipe{remote}.closeInput()
		time.Sleep(batchTimeout)
		resume()
		time.Sleep(forwardTimeout)
		reply = strings.Join(c.takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "SET got reply=%q, expected OK", reply)
}
