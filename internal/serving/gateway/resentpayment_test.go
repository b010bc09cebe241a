package gateway

import (
	"testing"
	"time"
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

// The asyncio RedisCluster of redis-py sends COMMAND before it re-sends a payment.
func TestHandshakeReportsNoRequestAsUnexecuted(t *testing.T) {
	runWithRestart(t, func(f *fixture, restart func()) {
		f.Pause("voter1:1")
		restart()
		f.connect().expectReplies("CLIENT SETINFO LIB-NAME redis-py;COMMAND", "+OK -UNCERTAIN")
	})
}
