package gateway

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

// paymentReply matches what may differ between two executions of a payment.
var paymentReply = regexp.MustCompile(`\$\d (ok|duplicate) \$\d+ \d+:\d+:\d+`)

// generatePipeline returns requests on keys of both shards, whose replies depend on the order of all earlier ones.
func generatePipeline(random *rand.Rand, clientIndex int) []string {
	templates := []string{
		"INCR @n", "GET @n", "APPEND @s #", "GET @s", "GETSET @s #", "MSET @x 1 @y 0", "MGET @x @y", "PING",
		"TRANSFER @p# @x @y 1", "TRANSFER @p# @y @x 1", "MULTI;GET @x;INCR @n;TRANSFER @p# @x @y 1;EXEC", "MULTI;GET @s;GET @n;EXEC",
		"ZINCRBY @z 1 m", "ZRANGE @z 0 -1 WITHSCORES",
	}
	templates = templates[:len(templates)-clientIndex%2] // Only a range needs a dedicated upstream.
	var requests []string
	for range 1 + random.IntN(30) {
		prefix := fmt.Sprintf("{%c}%d", 'a'+random.IntN(2), clientIndex)
		request := strings.NewReplacer("@", prefix, "#", fmt.Sprint(random.Uint32())).Replace(templates[random.IntN(len(templates))])
		requests = append(requests, strings.Split(request, ";")...)
	}
	return requests
}

func TestFaultsChangeNoReply(t *testing.T) {
	const seedCount, clientCount, pipelineCount, requestsPerFault = 20, 4, 20, 30
	for seed := range uint64(seedCount) {
		runGateway(t, Options{RequestTimeout: time.Minute}, func(f *fixture) {
			faults := rand.New(rand.NewPCG(seed, clientCount))
			f.setFaults(func([]string) fault {
				if faults.IntN(requestsPerFault) > 0 {
					return faultNone
				}
				return faultRefuse + fault(faults.IntN(int(faultReject-faultRefuse)))
			})
			var clients sync.WaitGroup
			for index := range clientCount {
				client, random := f.connect(), rand.New(rand.NewPCG(seed, uint64(index)))
				model := &commandtest.Connection{Store: commandtest.NewStore()}
				clients.Go(func() {
					for range pipelineCount {
						compareWithModel(client, model, generatePipeline(random, index))
					}
				})
			}
			clients.Wait()
		})
	}
}

func compareWithModel(client *testClient, model *commandtest.Connection, requests []string) {
	client.send(strings.Join(requests, ";"))
	for index, request := range requests {
		expected, _ := model.Execute(strings.Fields(request)...)
		expected = strings.TrimSpace(strings.ReplaceAll(expected, "\r\n", " "))
		if actual := client.readReplies(1); paymentReply.ReplaceAllString(actual, "") != paymentReply.ReplaceAllString(expected, "") {
			client.t.Errorf("index=%d of %q\n  actual:   %s\n  expected: %s", index, requests, actual, expected)
		}
	}
}

func TestRejectedRetryLeavesTheWriteUncertain(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		f.injectFaults("INCR", faultReject, faultCloseAfterCommit, faultReject)
		client.expectReplies("INCR a", "-UNCERTAIN cause=oom ")
		client.expectReplies("INCR a", "-UNCERTAIN")
		client.expectReplies("GET a", "$1 1")
	})
}

func TestWriteWaitsForSentReadOfItsKey(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		f.injectFaults("GET", faultSilentAfterCommit)
		client.send("GET a")
		time.Sleep(time.Millisecond)
		if replies := client.send("INCR a").readReplies(2); replies != "$-1 :1" {
			f.t.Errorf("replies=%q, expected the read not to see the write", replies)
		}
	})
}

// The fault stands for a failover, and for another client that overwrites the data once the lock is gone.
func TestRepeatedReadPrecedesLaterWriteOfAnotherKey(t *testing.T) {
	for _, parts := range [][]string{
		{"GET {a}data;GET {a}data;DEL {a}lock"},
		{"GET {a}data;GET {a}data", "DEL {a}lock"},
		{"GET {a}data", "GET {a}data;DEL {a}lock"},
	} {
		runGateway(t, Options{}, func(f *fixture) {
			client, other := f.connect(), &commandtest.Connection{Store: f.store}
			client.expectReplies("MSET {a}data old {a}lock 1;GETSET a 1", "+OK $-1")
			time.Sleep(time.Second)
			selected := faultDropReplies
			f.setFaults(func([]string) fault { return selected })
			for _, part := range parts {
				client.send(part)
				time.Sleep(time.Millisecond)
			}
			f.mutex.Lock()
			if reply, _ := other.Execute("SETNX", "{a}lock", "2"); reply == ":1\r\n" {
				_, _ = other.Execute("SET", "{a}data", "new")
			}
			selected = faultNone
			f.mutex.Unlock()
			f.Publish(routingtest.Members[1].Address)
			if replies := client.readReplies(3); replies != "$3 old $3 old :1" {
				f.t.Errorf("parts=%q: replies=%q, expected both reads to precede DEL", parts, replies)
			}
		})
	}
}

func TestShardWithoutSessionsRepeatsOnlyIdempotentWrites(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.refusesSessions = true
		client := f.connect()
		f.injectFaults("EXEC", faultRefuse, faultNone, faultCloseAfterCommit, faultCloseAfterCommit)
		client.expectReplies("SET {a}b 0;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *1 :1")
		client.expectReplies("MULTI;INCR a;EXEC", "+OK +QUEUED -UNCERTAIN")
		client.expectReplies("MULTI;TRANSFER {a}p a {a}b 1;GET a;EXEC", "+OK +QUEUED +QUEUED *2 *2 $9 duplicate $5 0:1:5 $1 1")
	})
}

func TestEvictedSessionIsReplaced(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("INCR a;SET {a}to 0", ":1 +OK")
		f.mutex.Lock()
		clear(f.store.Elements)
		f.mutex.Unlock()
		client.expectReplies("INCR a;INCR a;TRANSFER {a}p a {a}to 3", ":2 :3 *2 $2 ok")
	})
}

func TestWatchOutlivesItsUpstream(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("WATCH a;INCR a;UNWATCH;MULTI;INCR a;EXEC", "+OK :1 +OK +OK +QUEUED *1 :2")
		client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *1 :3")

		f.injectFaults("GET", faultCloseAfterCommit)
		client.expectReplies("WATCH a;GET a", "+OK $1 3")
		f.connect().expectReplies("SET a 2", "+OK")
		client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *-1")

		f.injectFaults("EXEC", faultRefuse)
		client.expectReplies("WATCH a;MULTI;INCR a;EXEC", "+OK +OK +QUEUED *1 :3")
		client.expectReplies("WATCH a;INCR a;MULTI;INCR a;EXEC;DECR a", "+OK :4 +OK +QUEUED *-1 :3")
		client.expectReplies("CASCADE.WATCH a", "-ERR")
		client.expectReplies("WATCH a;MULTI;INCR b;EXEC", "+OK +OK +QUEUED -CROSSSLOT")

		f.injectFaults("EXEC", faultCloseAfterCommit)
		client.expectReplies("WATCH a;MULTI;INCR a;EXEC;GET a", "+OK +OK +QUEUED *1 :4 $1 4")
	})
}

// The clock advances only when every goroutine is blocked, so the elapsed time
// shows that neither a retry delay nor a dial was on the path.
func TestClientsShareOpenConnectionsThroughFailover(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		const clientCount = 100
		f.connect().expectReplies("INCR a", ":1")
		time.Sleep(time.Second)
		f.injectFaults("INCRBY", faultSilentAfterCommit)
		f.Update(func(state *routingtest.State) { state.DialCount = 0 })
		start := time.Now()
		var clients sync.WaitGroup
		for index := range clientCount {
			clients.Go(func() {
				f.connect().expectReplies(fmt.Sprintf("INCRBY {a}%d 1%02[1]d", index), fmt.Sprintf(":1%02d", index))
			})
		}
		clients.Wait()
		f.Update(func(state *routingtest.State) {
			if elapsed := time.Since(start); elapsed > 2*routing.BatchingInterval || state.DialCount != 0 {
				f.t.Errorf("the failover took elapsed=%v and dial_count=%d, expected neither", elapsed, state.DialCount)
			}
		})
	})
}

func TestRetryOnFullDiskHasCertainOutcome(t *testing.T) {
	for _, write := range []string{"TRANSFER {a}p {a}from a 1", "INCR a"} {
		runGateway(t, Options{}, func(f *fixture) {
			client := f.connect()
			client.expectReplies("MSET {a}from 1 a 0", "+OK")
			f.injectFaults(strings.Fields(write)[0], faultDelay, faultDiskFull)
			time.AfterFunc(time.Millisecond, func() { f.Publish(routingtest.Members[1].Address) })
			client.expectReplies(write, "-UNCERTAIN cause=diskfull ")
			time.Sleep(2 * delayDuration)
			client.expectReplies("GET a", "$1 0")
		})
	}
}

func TestWriteOfEvictedSessionStaysUncertain(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("INCR a", ":1")
		f.injectFaults("INCR", faultDropReplies)
		time.AfterFunc(dialDelay, func() {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			clear(f.store.Elements)
			f.Publish(routingtest.Members[1].Address)
		})
		client.expectReplies("INCR a", "-UNCERTAIN")
		client.expectReplies("GET a", "$1 2")
	})
}
