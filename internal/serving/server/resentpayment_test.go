package server

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/disk/storage"
	"example.com/cascade/internal/serving/executor"
)

// The payment may have committed on another connection, whose reply the library has lost.
func TestResentPaymentIsNotReportedAsUnexecuted(t *testing.T) {
	runServer(t, Options{}, func(f *fixture) {
		f.Depose()
		c := f.connect().send("TRANSFER {a}p {a}from {a}to 1", "SETNX {a} 1", "INCR {a}", "SCAN 0")
		time.Sleep(holdDuration)
		c.expectReplies("-UNCERTAIN", "-UNCERTAIN", "-UNAVAILABLE", "-UNAVAILABLE")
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

func TestFullDiskGivesPaymentNoOutcome(t *testing.T) {
	const payment = "TRANSFER {a}p {a}from {a}to 1"
	runSuccession(t, Options{}, func(s *succession) {
		direct, forwarded := s.successor.connect(), s.former.connect()
		direct.send("MSET {a}from 1 {a}to 0").expectReplies("OK")
		s.former.Follow(2, "other")
		s.successor.isDiskFull.Store(true)
		for _, c := range []*client{direct, forwarded} {
			c.send(payment).send("GET {a}to").expectReplies("-UNCERTAIN cause=diskfull this attempt did nothing", "0")
		}
		s.successor.connect().send("CASCADE.RESUME", payment).expectReplies("OK", "-DISKFULL")
		s.successor.isDiskFull.Store(false)
		direct.send(payment, payment, "GET {a}to").expectReplies("[ok 1:1:3]", "[duplicate 1:1:3]", "1")
	})
}

func TestRefusalOfCollidingKeyNamesItsCause(t *testing.T) {
	text := new(Server).describeError(executor.NewFailure(nil, fmt.Errorf("read key: %w", storage.ErrHashCollisions)))
	if !strings.Contains(text, "use another key") {
		t.Errorf("text=%q", text)
	}
}
