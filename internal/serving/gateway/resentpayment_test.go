package gateway

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/routing/routingtest"
)

func TestResentPaymentIsNotReportedAsUnexecuted(t *testing.T) {
	const payment = "CLIENT SETINFO LIB-NAME go-redis;TRANSFER {a}p {a}from {a}to 1"
	for name, startOutage := range map[string]func(*fixture){
		"refusing primary": (*fixture).startOutage,
		"no reached node":  func(f *fixture) { f.Pause("voter1:1") },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRestart(t, func(f *fixture, restart func()) {
				client := f.connect()
				client.expectReplies("MSET {a}from 1 {a}to 0", "+OK")
				f.connect().send(payment)
				time.Sleep(dialDelay)
				client.expectReplies("GET {a}to", "$1 1")
				startOutage(f)
				restart()
				client = f.connect()
				client.expectReplies(payment, "+OK -UNCERTAIN")
				client.expectReplies("GET a", "-UNAVAILABLE")
				f.connect().expectReplies("TRANSFER {a}p {a}from {a}to 1", "-UNCERTAIN") // A library may hide its name.
			})
		})
	}
}

func TestUncheckedCredentialsReportNoRequestAsUnexecuted(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		f.Pause("voter1:1")
		restart()
		f.connect().expectReplies("AUTH application secret", "-UNCERTAIN")
	})
}

// transaction() of redis-py starts again with WATCH, because the gateway was killed before it replied to EXEC.
func TestRepeatedWatchOfCommittedPaymentIsNotReportedAsUnexecuted(t *testing.T) {
	const setName = "CLIENT SETINFO LIB-NAME redis-py"
	repeatWatch := func(partitionDuration time.Duration) (reply string) {
		runWithRestart(t, func(f *fixture, restart func()) {
			client := f.connect()
			client.expectReplies(setName+";MSET a 5 {a}to 0", "+OK +OK")
			client.expectReplies("WATCH a", "+OK")
			client.send("MULTI;TRANSFER {a}p a {a}to 1;EXEC")
			time.Sleep(dialDelay)
			f.connect().expectReplies("GET {a}to", "$1 1")
			f.Update(func(state *routingtest.State) { state.PartitionEnd = time.Now().Add(partitionDuration) })
			restart()
			client = f.connect()
			client.expectReplies(setName, "+OK")
			reply = client.send("WATCH a").readReplies(1)
			time.Sleep(partitionDuration)
		})
		return reply
	}
	for _, partitionDuration := range []time.Duration{0, time.Minute} {
		if reply := repeatWatch(partitionDuration); !strings.HasPrefix(reply, "-UNCERTAIN") {
			t.Errorf("reply=%q after partition_duration=%v, expected UNCERTAIN", reply, partitionDuration)
		}
	}
}

// The asyncio RedisCluster of redis-py sends COMMAND before it re-sends a payment.
func TestHandshakeReportsNoRequestAsUnexecuted(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		f.Pause("voter1:1")
		restart()
		f.connect().expectReplies("CLIENT SETINFO LIB-NAME redis-py;COMMAND", "+OK -UNCERTAIN")
	})
}
