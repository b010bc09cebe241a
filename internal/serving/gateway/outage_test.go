package gateway

import (
	"context"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

// libraryTimeout is the shortest time after which a library re-sends by default.
const libraryTimeout = 2 * time.Second

func TestOutageIsAnsweredBeforeLibrariesTimeOut(t *testing.T) {
	for name, testCase := range map[string]struct {
		start              func(*fixture)
		requests, expected string
	}{
		"refused":     {(*fixture).startOutage, "INCR a", "-UNAVAILABLE"},
		"silent":      {func(f *fixture) { f.Pause("voter1:2") }, "INCR a", "-UNCERTAIN"},
		"large write": {func(f *fixture) { f.injectFaults("SET", faultDropReplies) }, "SET a " + strings.Repeat("v", 40<<10), "-UNCERTAIN"},
		"long silent": {func(f *fixture) {
			f.Pause("voter1:2")
			f.connect().expectReplies("INCR a", "-UNCERTAIN")
		}, "INCR a", "-UNAVAILABLE"},
		"pipeline":      {(*fixture).startOutage, "INCR a;INCR a", "-UNAVAILABLE"},
		"deep pipeline": {(*fixture).startOutage, repeatRequest("INCR a", 3*maxUnfinishedCount), "-UNAVAILABLE"},
	} {
		t.Run(name, func(t *testing.T) {
			runGateway(t, Options{}, func(f *fixture) {
				client, requestCount := f.connect(), strings.Count(testCase.requests, ";")+1
				client.expectReplies("INCR a", ":1")
				testCase.start(f)
				_ = client.socket.SetDeadline(time.Now().Add(libraryTimeout))
				if replies := client.send(testCase.requests).readReplies(requestCount); strings.Count(replies, testCase.expected) != requestCount {
					f.t.Errorf("replies=%.200q, expected %s for each request", replies, testCase.expected)
				}
			})
		})
	}
}

func TestOutageBelowTheTimeoutIsHidden(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		time.AfterFunc(time.Second, func() { f.injectFaults("") })
		f.connect().expectReplies("INCR a;INCR a", ":1 :2")
	})
}

func TestOwnPauseLeavesTimeToReadReplies(t *testing.T) {
	for pause, expectedDelay := range map[time.Duration]time.Duration{
		time.Second:           timeoutCheckInterval,
		DefaultRequestTimeout: catchUpDuration + 2*timeoutCheckInterval,
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var resumedAt time.Time
			scheduleTimeoutChecks(ctx, DefaultRequestTimeout, func(time.Time) {
				if resumedAt.IsZero() {
					time.Sleep(pause)
					resumedAt = time.Now()
				} else {
					cancel()
				}
			})
			if delay := time.Since(resumedAt); delay != expectedDelay {
				t.Errorf("the first check after pause=%v had delay=%v, expected %v", pause, delay, expectedDelay)
			}
		})
	}
}

func TestAbandonedWriteNeverExecutes(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		waiting := f.connect()
		waiting.expectReplies("SET a 0", "+OK")
		f.startOutage()
		waiting.expectReplies("SET a timed-out",
			`-UNCERTAIN an earlier attempt of the client library may have been executed: this attempt was not executed: `+
				`no primary of shard=1 answered within timeout=1.75s; last error: address="voter1:2": TRYAGAIN`)
		departing := f.connect().send("SET a disconnected")
		time.Sleep(closedInputTimeout)
		departing.socket.Close()
		time.Sleep(time.Nanosecond)
		f.injectFaults("")
		time.Sleep(time.Minute)
		waiting.expectReplies("GET a", "$1 0")
	})
}

// A library re-sends a whole pipeline, with its executed part, after a timeout or a closed connection.
func TestOutageUnderMemoryPressureAnswersEveryRequest(t *testing.T) {
	for _, testCase := range []struct{ bufferSize, clientCount, requestCount, valueSize int }{
		{8 << 20, 6, 3000, 1}, {64 << 20, 2, 100, 100 << 10}, {40 << 20, 3, 100, 100 << 10},
	} {
		requests := repeatRequest("SET a "+strings.Repeat("v", testCase.valueSize), testCase.requestCount)
		runGateway(t, Options{BufferSize: testCase.bufferSize}, func(f *fixture) {
			f.startOutage()
			var clients sync.WaitGroup
			for range testCase.clientCount {
				time.Sleep(2 * timeoutCheckInterval) // One client's timeout frees memory for the next.
				client := f.connect()
				_ = client.socket.SetDeadline(time.Now().Add(libraryTimeout))
				clients.Go(func() {
					replies := client.send(requests).readReplies(testCase.requestCount)
					if count := strings.Count(replies, "this attempt was not executed"); count != testCase.requestCount {
						f.t.Errorf("%+v: refusal_count=%d; the replies end with %q", testCase, count, replies[max(0, len(replies)-80):])
					}
					if strings.Contains(replies, "-CLUSTERDOWN") {
						f.t.Errorf("%+v: a pipeline got CLUSTERDOWN, expected UNAVAILABLE", testCase)
					}
				})
			}
			clients.Wait()
		})
	}
}

func TestUncertainPaymentNeverFollowsLaterWrite(t *testing.T) {
	// SET shares the payment's upstream, and GETSET takes another.
	for later, expected := range map[string]string{"SET a 7": "+OK", "GETSET a 7": "$1 0"} {
		runGateway(t, Options{}, func(f *fixture) {
			client := f.connect()
			client.expectReplies("MSET {a}from 1 a 0;GET a", "+OK $1 0")
			f.injectFaults("TRANSFER", faultDelay)
			client.expectReplies("TRANSFER {a}p {a}from a 1", "-UNCERTAIN")
			time.Sleep(delayDuration / 2)
			client.expectReplies(later, expected)
			time.Sleep(delayDuration)
			client.expectReplies("GET a", "$1 7")
		})
	}
}

func TestAbandonedPaymentIsNotDeliveredAfterPartition(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.connect().expectReplies("MSET {a}from 1 a 0", "+OK")
		f.Update(func(state *routingtest.State) { state.PartitionEnd = time.Now().Add(time.Second) })
		f.connect().send("TRANSFER {a}p {a}from a 1").socket.Close()
		time.Sleep(time.Minute)
		f.connect().expectReplies("GET a", "$1 0")
	})
}

func TestTimeoutSparesNewerRequests(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		time.AfterFunc(libraryTimeout, func() { f.injectFaults("") })
		client := f.connect().send("INCR a")
		time.Sleep(burstDuration / 2)
		client.send("INCR a")
		time.Sleep(time.Second)
		if replies := client.send("INCR a").readReplies(3); strings.Count(replies, "-UNAVAILABLE") != 2 || !strings.HasSuffix(replies, " :1") {
			f.t.Errorf("replies=%q, expected only the last request to execute", replies)
		}
	})
}

func TestRecoveryEndsRefusalOfBacklog(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.startOutage()
		client := f.connect()
		client.expectReplies(repeatRequest("INCR a", 2*maxUnfinishedCount), "-UNAVAILABLE")
		f.injectFaults("")
		time.Sleep(backlogRefusalDuration / 4)
		client.expectReplies("INCR a", ":1")
	})
}

func TestTransactionFromBeforeSessionIsNotRefusedByFullDisk(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.refusesSessions = true
		client := f.connect()
		client.expectReplies("MSET {a}from 1 a 0", "+OK")
		f.injectFaults("EXEC", faultDropReplies, faultDiskFull)
		time.AfterFunc(1200*time.Millisecond, func() { // The stream may ask for a session again.
			f.mutex.Lock()
			defer f.mutex.Unlock()
			f.refusesSessions = false
			f.Publish(routingtest.Members[1].Address)
		})
		client.expectReplies("MULTI;TRANSFER {a}p {a}from a 1;EXEC", "+OK +QUEUED *1 *2 $9 duplicate")
	})
}

// halfClosablePipe takes its input from a pipe of its own.
type halfClosablePipe struct {
	net.Conn
	input io.Reader
}

func (p halfClosablePipe) Read(buffer []byte) (int, error) { return p.input.Read(buffer) }

// A slow AUTH stands for a pause of the gateway, during which INCR waits in the socket.
func TestOldInputOfDepartedClientNeverExecutes(t *testing.T) {
	for delay, expected := range map[time.Duration]string{closedInputTimeout / 2: ":2", time.Second: "-UNAVAILABLE"} {
		runGateway(t, Options{}, func(f *fixture) {
			f.connect().expectReplies("INCR a", ":1")
			f.Update(func(state *routingtest.State) { state.DialDelay = delay })
			input, requests := io.Pipe()
			replies, output := net.Pipe()
			f.sockets <- halfClosablePipe{output, input}
			for _, request := range []string{"AUTH guess\r\n", "INCR a\r\n"} {
				_, _ = requests.Write([]byte(request))
				time.Sleep(time.Millisecond)
			}
			requests.Close()
			if actual, _ := io.ReadAll(replies); !strings.HasPrefix(string(actual), "-WRONGPASS\r\n"+expected) {
				f.t.Errorf("delay=%v: replies=%q, expected %s for INCR", delay, actual, expected)
			}
		})
	}
}

func TestRefusalOfBacklogSparesOtherShards(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.Pause("voter1:2")
		const requestCount = 2 * maxUnfinishedCount
		if replies := f.connect().send(repeatRequest("INCR a", requestCount) + ";INCR b").readReplies(requestCount + 1); !strings.HasSuffix(replies, " :1") {
			f.t.Errorf("the replies end with %q, expected the healthy shard's result", replies[len(replies)-100:])
		}
	})
}

func TestLeaseOutlastsSlowLink(t *testing.T) {
	const delay = 700 * time.Millisecond
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("INCR a", ":1")
		countExecutions := f.countExecutions("INCR")
		for index := range 5 {
			time.Sleep(time.Second)
			f.Update(func(state *routingtest.State) { state.PartitionEnd = time.Now().Add(delay) })
			client.expectReplies("INCR a", fmt.Sprint(":", index+2))
		}
		if count := countExecutions(); count > 6 {
			t.Errorf("attempt_count=%d, expected only the first write to come too late", count)
		}
	})
}
