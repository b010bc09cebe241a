package server

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/executor/executortest"
	"example.com/cascade/internal/serving/frontend"
)

func TestLocalRepliesWaitForEarlierWrites(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		resume := f.pauseReplication()
		c := f.connect().send("PING", "SET {a} 1", "ECHO x", "GET {b}", "INCR {a}", "NOSUCH", "HELLO 9", "GET {a}")
		c.expectReplies("PONG")
		resume()
		c.expectReplies("OK", "x", movedToForeign, "2", "-ERR unknown command", "-NOPROTO", "2")
	})
}

func TestDeepPipelineRunsInOrder(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		const requestCount = 30_000
		resume := f.pauseReplication()
		c := f.connectWithoutReading().send(slices.Repeat([]string{"INCR {a}"}, requestCount)...)
		if used := f.server.memory.Used(); used > 2*maxPendingSize {
			f.t.Errorf("buffer_bytes=%d while nothing commits, expected at most %d", used, 2*maxPendingSize)
		}
		// The client reads only after its whole pipeline has run.
		resume()
		f.connect().send("GET {a}").expectReplies("30000")
		c.startReading().expectReplies(formatEach(requestCount, "%d")...)
	})
}

func TestCompleteRequestsRunBeforeIncompleteOne(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		encoded := encodeRequests("INCR {a}", "INCR {a}")
		c := f.connect()
		c.sendBytes(encoded[:len(encoded)-3]).expectReplies("1")
		c.sendBytes(encoded[len(encoded)-3:]).expectReplies("2")
	})
}

func TestRangeReadsKeepTheirPositionInPipeline(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		members := formatEach(300, "m%03d")
		c.send("ZADD {a}large 0 " + strings.Join(members, " 0 ")).expectReplies("300")
		resume := f.pauseReplication()
		c.send("HGETALL {a}", "HSET {a} field 1", "HGETALL {a}", "HSET {a} field 2", "ZREM {a}large m001",
			"ZRANGE {a}large 0 -1", "HGETALL {a}", "DEL {a}large", "SCAN 0", "DEL {a}").expectNoReply()
		time.Sleep(batchTimeout)
		synctest.Wait()
		if count := f.GetFrameCount(); count < 2 {
			f.t.Errorf("frame_count=%d: a small range read stalled the pipeline", count)
		}
		resume()
		c.expectReplies("[]", "1", "[field 1]", "0", "1", "["+strings.Join(members[1:], " ")+"]", "[field 2]", "1", "[0 [{a}]]", "1")
	})
}

func TestTransactions(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		c.send("WATCH {a}", "MULTI", "INCR {a}", "GET {a}", "EXEC").expectReplies("OK", "OK", "QUEUED", "QUEUED", "[1 1]")
		c.send("WATCH {a}").expectReplies("OK")
		f.connect().send("INCR {a}").expectReplies("2")
		c.send("MULTI", "INCR {a}", "EXEC").expectReplies("OK", "QUEUED", "nil")
		c.send("MULTI", "INCR {b}", "EXEC").expectReplies("OK", movedToForeign, "-EXECABORT")
		c.send("MULTI", "INFO", "INCR {a}", "EXEC").expectReplies("OK", "-ERR Command 'info' not allowed", "QUEUED", "-EXECABORT")
		c.send("MULTI", "PING", "GET {a}", "ECHO text", "EXEC").expectReplies("OK", "QUEUED", "QUEUED", "QUEUED", "[PONG 2 text]")
		c.send("MULTI", "INCR {a}", "RESET", "GET {a}").expectReplies("OK", "QUEUED", "RESET", "2")
	})
}

func TestSlotChecks(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		c := f.connect()
		c.send("MGET {a} {b}", "WITHGTID {a} SET {b} 1", "READAFTER {a} 1:1:1 GET {b}", "FCALL withgtid 1 {b} SET {b} 1").
			expectReplies("-CROSSSLOT", "-CROSSSLOT", "-CROSSSLOT", movedToForeign)

		routes := newTestRoutes()
		for index := range routes.Shards[0].Nodes {
			routes.Shards[0].Nodes[index].ClientAddress = "[::1]:7000"
		}
		f.routes.Store(routes)
		c.send("GET {b}").expectReplies("-MOVED 3300 ::1:7000")

		routes = newTestRoutes()
		routes.Shards[0].Primary = ""
		f.routes.Store(routes)
		c.send("GET {b}").expectReplies("-UNAVAILABLE")
		f.routes.Store(nil)
		c.send("GET {a}", "CLUSTER SLOTS", "CASCADE.ROUTE 0", "PING").expectReplies("-LOADING", "-LOADING", "-LOADING", "PONG")
	})
}

func TestConnectionCommands(t *testing.T) {
	const hello = "[server cascade version 7.2.4 proto 3 id 1 mode cluster role master modules []]"
	exchanges := [][2]string{
		{"ping hello", "hello"},
		{"PING a b", "-ERR wrong number of arguments"},
		{"ECHO", "-ERR wrong number of arguments"},
		{"SELECT 0", "OK"},
		{"SELECT 1", "-ERR SELECT is not allowed"},
		{"CLIENT GETNAME", "nil"},
		{"HELLO 3 SETNAME ledger", hello},
		{"HELLO 3 BOGUS", "-ERR Syntax error"},
		{"CLIENT GETNAME", "ledger"},
		{"CLIENT SETNAME " + strings.Repeat("x", 257), "-ERR Client names"},
		{"CLIENT ID", "1"},
		{"CLIENT SETINFO lib-name test", "OK"},
		{"CLIENT CAPA unknown redirect", "OK"},
		{"CLIENT CAPA", "-ERR unknown subcommand"},
		{"CLIENT TRACKING ON OPTIN", "OK"},
		{"CLIENT TRACKING ON", "-ERR client-side caching is not supported"},
		{"CLIENT CACHING YES", "-ERR client-side caching is not supported"},
		{"CLIENT MAINT_NOTIFICATIONS ON", "-ERR unknown subcommand"},
		{"CONFIG GET append* databases", "[appendfsync always appendonly yes databases 1]"},
		{"CONFIG SET save 1", "-ERR unknown subcommand"},
		{"INFO cluster", "# Cluster\r\ncluster_enabled:1\r\ncluster_id:ledger\r\n"},
		{"COMMAND INFO ping", "[[ping -1 [] 0 0 0 [] [] [] []]]"},
		{"CLUSTER KEYSLOT {a}x", "15495"},
		{"CLUSTER MYID", formatNodeID(executortest.NodeID)},
		{"CLUSTER FAILOVER", "-ERR unknown subcommand"},
		{"AUTH secret", "-ERR AUTH called without any password"},
	}
	runServer(t, Options{ClusterID: "ledger"}, func(f *fixture) {
		c := f.connect()
		for _, exchange := range exchanges {
			c.send(exchange[0]).expectReplies(exchange[1])
		}
	})
}

func TestAuthentication(t *testing.T) {
	users := config.Accounts{
		{Name: "default", Role: config.RoleReadWrite, PasswordSHA256: config.HashPassword("write")},
		{Name: "reporting", Role: config.RoleReadOnly, PasswordSHA256: config.HashPassword("read")},
	}
	runServer(t, Options{Users: users}, func(f *fixture) {
		c := f.connect()
		c.send("GET {a}", "PING", "CLUSTER SLOTS", "HELLO 3", "AUTH read", "HELLO 3 AUTH reporting write", "MULTI").
			expectReplies("-NOAUTH", "-NOAUTH", "-NOAUTH", "-NOAUTH", "-WRONGPASS", "-WRONGPASS", "-NOAUTH")
		c.send("AUTH write", "SET {a} 1").expectReplies("OK", "OK")
		c.send("AUTH reporting read", "GET {a}", "DEL {a}", "FCALL withgtid 1 {a} DEL {a}", "MULTI", "DEL {a}", "EXEC", "GET {a}").
			expectReplies("OK", "1", "-NOPERM", "-NOPERM", "OK", "QUEUED", "-NOPERM", "1")
		c.send("RESET", "GET {a}").expectReplies("RESET", "-NOAUTH")

		large := f.connect().send("AUTH " + strings.Repeat("x", 1<<20))
		large.expectReplies("-ERR Protocol error")
		large.expectClosed(true)

		idle, authenticated := f.connect(), f.connect().send("AUTH write")
		time.Sleep(frontend.AuthenticationTimeout)
		idle.expectClosed(true)
		authenticated.expectClosed(false)
	})
}

func TestConnectionEndsAfterOutstandingReplies(t *testing.T) {
	testCases := []struct{ name, ending, expected string }{
		{"quit", encodeRequests("QUIT", "DEL {a}"), "OK"},
		{"malformed request", "*1\r\n:1\r\n", "-ERR Protocol error"},
		{"oversized request", "*1\r\n$9223372036854775807\r\n", "-ERR Protocol error"},
	}
	for _, testCase := range testCases {
		t.Run(testCase.name, func(t *testing.T) {
			runServer(t, Options{}, func(f *fixture) {
				resume := f.pauseReplication()
				c := f.connect().sendBytes(encodeRequests("INCR {a}") + testCase.ending)
				c.expectNoReply()
				resume()
				c.expectReplies("1", testCase.expected)
				c.expectClosed(true)
				f.connect().send("GET {a}").expectReplies("1")
			})
		})
	}
}

func TestShutdownAnswersOutstandingRequests(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.pauseReplication()
		c := f.connect().send("SET {a} 1", "GET {a}")
		f.connectWithoutReading().send("PING")
		f.stop()
		c.expectReplies("-UNCERTAIN", "-TRYAGAIN The shard has no primary")
		c.expectClosed(true)
	})
}

func TestMaxConnections(t *testing.T) {
	runServer(t, Options{MaxConnections: 1}, func(f *fixture) {
		first := f.connect().send("PING")
		f.connect().expectReplies("-ERR max number of clients")
		first.socket.Close()
		synctest.Wait()
		f.connect().send("PING").expectReplies("PONG")
	})
}

func TestRefusedConnectionsStayWithinSocketLimit(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		const socketLimit = 50
		f.server.LimitSockets(socketLimit)
		first := f.connect().send("PING")
		for range 2 * socketLimit {
			f.connectWithoutReading()
		}
		first.send("PING").expectReplies("PONG", "PONG")
		if count := f.server.CountSockets(); count != socketLimit {
			f.t.Errorf("socket_count=%d, expected %d", count, socketLimit)
		}
	})
}
