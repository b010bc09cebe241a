package gateway

import (
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/frontend"
	"example.com/cascade/internal/serving/routing"
	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestUncertainWriteNeverFollowsWriteOfAnotherSender(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("SET a initial", "+OK")
		f.injectFaults("SET", faultDelay)
		client.expectReplies("SET a abandoned", "-UNCERTAIN")
		f.mutex.Lock()
		_, _ = (&commandtest.Connection{Store: f.store}).Execute("SET", "a", "later")
		f.mutex.Unlock()
		time.Sleep(2 * delayDuration)
		client.expectReplies("GET a", "$5 later")
	})
}

func TestRepeatedPaymentPrecedesLaterWrite(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		client := f.connect()
		client.expectReplies("MSET {a}from 1 a 0", "+OK")
		f.injectFaults("TRANSFER", faultDropReplies)
		time.AfterFunc(dialDelay, func() { f.Publish(routingtest.Members[1].Address) })
		client.expectReplies("TRANSFER {a}p {a}from a 1;DEL {a}p", "*2 $2 ok")
	})
}

func TestStoredErrorSurvivesLostReply(t *testing.T) {
	runGateway(t, Options{}, func(f *fixture) {
		f.injectFaults("IDEMPOTENT", faultCloseAfterCommit)
		f.connect().expectReplies("SET a x;IDEMPOTENT a 1000 id HSET a f v", "+OK -WRONGTYPE")
	})
}

func TestMalformedReplyNeverReachesAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.Cluster = routingtest.NewCluster(t.Context(), 2, func() routingtest.Handler {
			handle := f.newHandler()
			return func(address string, command []string) string {
				if command[0] != "HGETALL" {
					return handle(address, command)
				}
				time.Sleep(dialDelay)
				return "*0\r\n+surplus\r\n"
			}
		})
		f.startGateway(Options{}, routing.Identity{})
		first := f.connect().send("HGETALL a")
		time.Sleep(dialDelay / 2)
		f.connect().expectReplies("GET a", "$-1")
		if reply := first.readReplies(1); !strings.HasPrefix(reply, "-IOERR") {
			t.Errorf("HGETALL got reply=%q, expected IOERR", reply)
		}
	})
}

func TestReadsKeepTheirOrderAtTheMemoryLimit(t *testing.T) {
	const valueSize, pairCount = 100 << 10, 16
	runGateway(t, Options{BufferSize: 4 << 20}, func(f *fixture) {
		client, other := f.connect(), &commandtest.Connection{Store: f.store}
		f.connect().expectReplies("SET a "+strings.Repeat("v", valueSize), "+OK")
		f.setFaults(func([]string) fault {
			_, _ = other.Execute("APPEND", "a", "v")
			return faultNone
		})
		client.send(repeatRequest("GET a;STRLEN a", pairCount))
		time.Sleep(frontend.StallTimeout / 2)
		for index, previous := 0, 0; index < 2*pairCount; index++ {
			header, _, _ := strings.Cut(client.readReplies(1), " ")
			length, _ := strconv.Atoi(header[1:])
			if length <= previous {
				f.t.Fatalf("index=%d has header=%q after length=%d", index, header, previous)
			}
			previous = length
		}
	})
}
