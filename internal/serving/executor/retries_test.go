package executor

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/executor/executortest"
)

func TestRetryAfterStallDoesNotWaitForLedgerClock(t *testing.T) {
	const payment = "TRANSFER {a}p {a}x {a}y 1"
	runWithAccount(t, shard.MaxFormatVersion, func(f *holdFixture) {
		f.expectPrefix("ACCOUNT.OPEN {a}y CURRENCY EUR", "[ok")
		f.SetBehavior(executortest.Behavior{})
		first := f.newClient().submit(payment)
		f.advanceClock(f.executor.limits.commitTimeout + 100*time.Millisecond)
		first.expectReplies("-uncertain")

		retry, other := f.newClient().submit(payment), f.newClient()
		newPayment, orderedRetry := other.submit("TRANSFER {a}q {a}x {a}y 1"), other.submit(payment)
		f.Commit() // The stall ends. No later frame commits.
		retry.expectNoReply()
		f.Confirm()
		if replies := retry.getReplies(); len(replies) != 1 || replies[0][:len("[duplicate")] != "[duplicate" {
			t.Errorf("replies=%q, expected duplicate", replies)
		}
		newPayment.expectNoReply()
		orderedRetry.expectNoReply()
		f.finishStaging()
	})
}
