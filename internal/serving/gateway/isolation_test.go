package gateway

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestClientMayWriteItsWholePipelineFirst(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		const requestCount = 3 * maxUnfinishedCount
		f.connect().expectReplies(repeatRequest("GET a", requestCount), strings.Repeat("$-1 ", requestCount-1)+"$-1")
	})
}

// countExecutions returns a function that counts the commands of that name since this call.
func (f *fixture) countExecutions(commandName string) func() int {
	count := 0
	f.setFaults(func(command []string) fault {
		if command[0] == commandName {
			count++
		}
		return faultNone
	})
	return func() int {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return count
	}
}

func TestSlowReaderIsThrottledAlone(t *testing.T) {
	const bufferSize, valueSize, requestCount = 16 << 20, 512 << 10, 2 * maxSharedReadCount
	runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
		value, other := strings.Repeat("v", valueSize), f.connect()
		other.expectReplies("SET a "+value+";STRLEN a", "+OK")
		countReads := f.countExecutions("GET")
		slow := f.connect().send(repeatRequest("GET a", requestCount))
		time.Sleep(time.Minute)
		if heldSize := countReads() * valueSize; heldSize > bufferSize/2 {
			f.t.Errorf("the gateway has read reply_bytes=%d for a client that reads nothing", heldSize)
		}
		other.expectReplies("EXISTS a", ":1")
		for index := range requestCount {
			if reply := slow.readReplies(1); !strings.HasSuffix(reply, value) {
				f.t.Fatalf("index=%d has reply=%.80q", index, reply)
			}
		}
	})
}

func TestStalledReadersAreEvictedUnderPressure(t *testing.T) {
	const bufferSize, valueSize, clientCount = 16 << 20, 512 << 10, 100
	runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
		value := strings.Repeat("v", valueSize)
		f.connect().expectReplies("SET a "+value, "+OK")
		var stalled []*testClient
		for range clientCount {
			stalled = append(stalled, f.connect().send("GET a"))
		}
		time.Sleep(time.Second / 2)
		f.connect().expectReplies("INCR {a}n;GET {a}n", ":1 $1 1")
		time.Sleep(time.Minute)
		heldSize := 0
		for _, client := range stalled {
			heldSize += len(client.readReplies(1))
		}
		if heldSize > bufferSize {
			f.t.Errorf("the gateway held reply_bytes=%d, expected at most %d", heldSize, bufferSize)
		}
		f.connect().expectReplies("GET a", "$524288 "+value)
	})
}

func TestLargeRequestsBeyondTheBudgetAllFinish(t *testing.T) {
	const bufferSize, valueSize, clientCount = 4 << 20, 256 << 10, 32
	runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() { f.connect().expectReplies("SET a "+strings.Repeat("v", valueSize), "+OK") })
		}
		clients.Wait()
	})
}

func TestClientWithUnreachableTokensLeavesSharedUpstream(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		slow, other := f.connect(), f.connect()
		slow.expectReplies("READAFTER a 0:1:1000 GET a", "-STALE")
		other.expectReplies("GET a", "$-1")
		slow.send("READAFTER a 0:1:1000 GET a")
		_ = other.socket.SetDeadline(time.Now().Add(dialDelay))
		time.Sleep(dialDelay / 2)
		other.expectReplies("GET a", "$-1")
		slow.readReplies(1)
	})
}

func TestSlowShardDelaysNoRequestOfAnother(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		replies := f.connect().send(repeatRequest("READAFTER b 0:1:1000 GET b;INCR b", 3) + ";INCR a").readReplies(7)
		if !strings.HasSuffix(replies, ":3 :1") {
			f.t.Errorf("replies=%q, expected every INCR to execute", replies)
		}
	})
}

func TestHandshakeNeedsNoParticularShard(t *testing.T) {
	for _, port := range []string{":1", ":2"} {
		runGateway(t, Options{}, func(f *fixture) {
			f.Pause("voter1" + port)
			for range 16 {
				f.connect().expectReplies("INFO", "+cluster_id")
			}
		})
	}
}

func TestLargeWritesWaitForTheirTurn(t *testing.T) {
	const clientCount, executionTime = 8, 500 * time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		f, turn := newFixture(t), make(chan struct{}, 1)
		f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
			if slices.Contains(command, "DEL") {
				turn <- struct{}{}
				defer func() { <-turn }()
				time.Sleep(executionTime)
			}
			return handle(address, command)
		})
		f.startGateway(Options{}, routing.Identity{})
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() { f.connect().expectReplies("DEL"+strings.Repeat(" a", 1000), ":0") })
		}
		clients.Wait()
	})
}

func TestRequestsWaitForKeyOfLargeWriteWhilePrimaryAnswers(t *testing.T) {
	const lockDuration = 4 * time.Second
	for isAnswering, expected := range map[bool]string{true: ":", false: "-UN"} {
		synctest.Test(t, func(t *testing.T) {
			f, unlockedAt := newFixture(t), time.Now().Add(lockDuration)
			f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
				if slices.Contains(command, "a") || !isAnswering && command[0] == "EXISTS" {
					time.Sleep(time.Until(unlockedAt))
				}
				return handle(address, command)
			})
			f.startGateway(Options{}, routing.Identity{})
			var clients sync.WaitGroup
			for _, request := range []string{"DEL" + strings.Repeat(" a", 1000), "INCR a", "STRLEN a"} {
				clients.Go(func() { f.connect().expectReplies(request, expected) })
			}
			clients.Wait()
			time.Sleep(lockDuration)
		})
	}
}

// The primary answers all requests at once, except those for the locked key.
func TestRequestWaitsForKeyOfDirectClientsLargeWrite(t *testing.T) {
	const lockDuration = 4 * time.Second
	for hasLargeRequests, expected := range map[bool]string{true: ":0", false: "-UNAVAILABLE"} {
		synctest.Test(t, func(t *testing.T) {
			f, unlockedAt := newFixture(t), time.Now().Add(lockDuration)
			f.wrapHandler(func(address string, command []string, handle routingtest.Handler) string {
				if slices.Contains(command, "a") {
					time.Sleep(time.Until(unlockedAt))
				}
				return handle(address, command)
			})
			f.Update(func(state *routingtest.State) { state.HasLargeRequests = hasLargeRequests })
			f.startGateway(Options{}, routing.Identity{})
			f.connect().expectReplies("STRLEN {a}unlocked", ":0")
			f.connect().expectReplies("STRLEN a", expected)
			time.Sleep(lockDuration)
		})
	}
}

// A connection for each client would need a handshake for each at a failover.
func TestSmallPipelinesShareTheirConnections(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		var dialCounts [2]int
		for index := range dialCounts {
			f.connect().expectReplies(repeatRequest("STRLEN a", maxSharedReadCount)+";INCR a", ":")
			time.Sleep(time.Second)
			f.Update(func(state *routingtest.State) { dialCounts[index] = state.DialCount })
		}
		if dialCounts[1] != dialCounts[0] {
			t.Errorf("dial_counts=%v, expected none for the second client", dialCounts)
		}
	})
}

// The replies exceed the client's share of the budget, and their requests cannot be repeated.
func TestSlowReaderGetsEveryUnrepeatableReply(t *testing.T) {
	const bufferSize, valueSize = 16 << 20, 512 << 10
	value := strings.Repeat("v", valueSize)
	for name, testCase := range map[string]struct {
		format            string
		count, valueCount int
	}{
		"writes":                 {"GETDEL {a}%d", maxSharedReadCount, maxSharedReadCount},
		"reads before a write":   {"GET {a}%d", maxSharedReadCount, maxSharedReadCount},
		"writes of large values": {"MULTI;MGET" + strings.Repeat(" {a}%[1]d", 4) + ";DEL {a}%[1]d;EXEC", 4, 16},
	} {
		t.Run(name, func(t *testing.T) {
			var replies string
			runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
				var requests string
				writer := f.connect()
				for index := range testCase.count {
					writer.expectReplies(fmt.Sprintf("SET {a}%d %s", index, value), "+OK")
					requests += fmt.Sprintf(testCase.format, index) + ";"
				}
				slow := f.connect().send(requests + "SET a last")
				time.Sleep(frontend.StallTimeout / 2)
				replies = slow.readReplies(strings.Count(requests, ";") + 1)
			})
			if count := strings.Count(replies, value); count != testCase.valueCount || !strings.HasSuffix(replies, "+OK") {
				t.Errorf("value_count=%d, expected %d and a final OK", count, testCase.valueCount)
			}
		})
	}
}

func TestUnrepeatableRepliesOfStalledReadersStayWithinBudget(t *testing.T) {
	const bufferSize, valueSize, clientCount = 16 << 20, 512 << 10, 8
	runGateway(t, Options{BufferSize: bufferSize}, func(f *fixture) {
		f.connect().expectReplies("SET a "+strings.Repeat("v", valueSize), "+OK")
		f.connect().expectReplies("STRLEN a", ":") // The shared upstream is connected from here on.
		countReads := f.countExecutions("GET")
		for range clientCount {
			f.connect().send(repeatRequest("GET a", maxSharedReadCount) + ";INCR {a}count")
		}
		time.Sleep(frontend.StallTimeout / 2)
		if heldSize := countReads() * valueSize; heldSize > bufferSize*5/4 {
			f.t.Errorf("the gateway has read reply_bytes=%d, expected about %d", heldSize, bufferSize)
		}
		f.connect().expectReplies("INCR {a}other", ":1")
		time.Sleep(time.Minute)
		f.connect().expectReplies("STRLEN a", ":524288")
	})
}
