package server

import (
	"strings"
	"testing"
	"time"
)

// The payment has committed on another connection, whose reply the library has lost.
func TestResentPaymentIsNotReportedAsUnexecuted(t *testing.T) {
	const payment = "TRANSFER {a}p {a}from {a}to 1"
	runServer(t, Options{}, func(f *fixture) {
		f.connect().send("MSET {a}from 1 {a}to 0", payment).takeReplies()
		c := f.connect().watchKeys("{a}")
		c.send("GET {a}to").expectReplies("1")
		f.Follow(2, "other")
		c.send(payment).expectReplies("-UNCERTAIN")
		c.send("GET {a}to").expectReplies("-UNAVAILABLE")
	})
}

func TestRefusalThatLibrariesRetryDescribesOneAttemptOfPayment(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Depose()
		c := f.connect().send("MULTI", "TRANSFER {a}p {a}from {a}to 1").send("EXEC")
		time.Sleep(time.Minute)
		if replies := strings.Join(c.takeReplies(), ";"); !strings.Contains(replies, "-TRYAGAIN") || !strings.HasSuffix(replies, "this attempt was not executed") {
			t.Errorf("replies=%q, expected a TRYAGAIN for this attempt", replies)
		}
	})
}
