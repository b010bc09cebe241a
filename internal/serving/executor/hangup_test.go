package executor

import (
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/serving/executor/executortest"
)

// submitAndHangUp queues requests behind a large write, which waits until the fixture applies frames.
func (f *fixture) submitAndHangUp(requests ...string) *testGroup {
	f.newClient().submit("MSET {a}from 10 {a}to 0")
	c := f.newClient()
	c.submit(largeWrite)
	group := c.submit(requests...)
	f.newClient().submit("SET {a}earlier 1")
	time.Sleep(time.Millisecond)
	f.executor.RecordHangUp(&c.stream)
	time.Sleep(time.Millisecond)
	return group
}

func TestOnlyOvertakenWriteIsRefusedAfterHangUp(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		f.executor.RecordHangUp(&f.newClient().stream)
		late := f.submitAndHangUp("INCR {a}earlier", "INCR {a}earlier", "TRANSFER {a}p1 {a}from {a}to 1", "SET {a}key late", "SET {a}next 1")
		f.newClient().submit("TRANSFER {a}p2 {a}from {a}to 1", "SET {a}key later")
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		late.expectReplies("2", "3", "[ok 0:1:9]", "-overtaken", "-follows_refusal")
		f.newClient().submit("MGET {a}key {a}next").expectReplies("[later nil]")
	})
}

func TestAbandonedPaymentDoesNotPayAfterItsRetryGotDiskFull(t *testing.T) {
	runOnPrimary(t, func(f *fixture) {
		const payment = "TRANSFER {a}p {a}from {a}to 1"
		late := f.submitAndHangUp(payment)
		f.executor.checkSpace = func() error { return errors.New("the disk is full") }
		retry := f.newClient().submit(payment)
		f.executor.checkSpace = func() error { return nil }
		f.SetBehavior(executortest.Behavior{IsAutomatic: true})
		retry.expectReplies("-disk_full")
		late.expectReplies("-overtaken")
	})
}

func TestWriteAfterHangUpIsRefusedOnlyIfItOverwrites(t *testing.T) {
	const refusal = "-overtaken"
	for _, test := range []struct{ late, later, expected string }{
		{"MULTI;TRANSFER {a}p1 {a}from {a}to 1;GET {a}to;EXEC", "TRANSFER {a}p2 {a}from {a}to 1", "[[ok 0:1:6] 2]"},
		{"MULTI;TRANSFER {a}p1 {a}from {a}to 1;SET {a}to 0;EXEC", "TRANSFER {a}p2 {a}from {a}to 1", refusal},
		{"INCR {a}key;SET {a}key 0", "INCR {a}key", "2;" + refusal},
		{"HSET {a}key first 1;DEL {a}key", "HSET {a}key second 2", "1;" + refusal},
		{"HSET {a}key first 1 second 1", "HSET {a}key second 2", refusal},
		{"HSET {a}key first 1", "DEL {a}key", refusal},
		{"ZPOPMIN {a}key", "ZADD {a}key 1 member", refusal},
	} {
		t.Run(test.late, func(t *testing.T) {
			runOnPrimary(t, func(f *fixture) {
				f.executor.RecordHangUp(&f.newClient().stream)
				late := f.submitAndHangUp(strings.Split(test.late, ";")...)
				f.newClient().submit(test.later)
				f.SetBehavior(executortest.Behavior{IsAutomatic: true})
				late.expectReplies(strings.Split(test.expected, ";")...)
			})
		})
	}
}
