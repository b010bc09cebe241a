package executor

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/executor/executortest"
)

func formatFeePayment(index int, rest string) string {
	return fmt.Sprintf("ATOMIC {b} 1 r%[1]d DO 5 TRANSFER {b}p%[1]d {b}a {c}a 2 DO 5 TRANSFER {b}f%[1]d {b}a {c}fees 1 %s", index, rest)
}

func TestLegsOfAtomicCostAsPayments(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		var payments, mixed []string
		for index := range (maxGroupRequests + 2) / 3 {
			payments, mixed = append(payments, formatFeePayment(index, "")), append(mixed, formatFeePayment(index, "DO 3 HGET {b}h x"))
		}
		if group := f.newClient().prefetch(payments...); group.isExpensive() || !group.IsFull() {
			t.Errorf("a group of payments has is_expensive=%t and is_full=%t, expected false and true", group.isExpensive(), group.IsFull())
		}
		if !f.newClient().prefetch(mixed...).isExpensive() {
			t.Error("the commands beside the legs have no cost")
		}
	})
}

// settleBesideLargeWrite starts a large write of key, and then the settlement of all entries. The destination has rejected the last one if isRejected.
func (f *channelFixture) settleBesideLargeWrite(key string, isRejected bool) {
	const noAccount = 3
	f.newClient().submit("MULTI", "SET "+key+" 1000", "SET "+key+"large "+strings.Repeat("x", minStagedSize), "EXEC")
	f.commitParts(1)
	receipt := channel.Receipt{Header: channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: 2}, Applied: f.entries[len(f.entries)-1].Position}
	if rejection := (channel.Rejection{Number: receipt.Applied.Number, Reason: noAccount}); isRejected {
		receipt.Rejected, receipt.RejectionHash = channel.Rejections{rejection}, rejection.ExtendHash(0)
	}
	f.executor.SubmitCall(NewOwnStream(), command.NewSettlementCall(receipt), func(err error) {
		if err != nil {
			f.t.Error(err)
		}
	})
	synctest.Wait()
}

func TestRefundPassesLargeWriteOfOtherSlot(t *testing.T) {
	for _, key := range []string{"{f}other", "{b}other"} {
		runWithChannels(t, func(f *channelFixture) {
			f.execute("TRANSFER {b}p {b}a {c}unknown 30")
			f.settleBesideLargeWrite(key, true)
			executortest.CheckReplies(t, f.execute("HGET {b}p status", "GET {b}a"), "noaccount", "100")
			f.finishStaging()
		})
	}
}

func TestRefundWaitsForLargeWriteOfItsPayer(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		f.execute("TRANSFER {b}p {b}a {c}unknown 30")
		f.settleBesideLargeWrite("{b}a", true)
		executortest.CheckReplies(t, f.execute("HGET {b}p status"), "pending")
		f.finishStaging()
		executortest.CheckReplies(t, f.execute("HGET {b}p status", "GET {b}a"), "noaccount", "1030")
	})
}

// The settlement has released the first group when it meets the locked payee of the second, and is undone.
func TestReleasesWaitForLargeWriteOfLocalPayee(t *testing.T) {
	runWithChannels(t, func(f *channelFixture) {
		for _, name := range []string{"first", "second"} {
			f.execute("SET {f}" + name + " 0")
			f.execute(fmt.Sprintf("ATOMIC {b} 1 %[1]s DO 5 TRANSFER {b}p%[1]s {b}a {c}a 2 DO 5 TRANSFER {b}f%[1]s {b}a {f}%[1]s 1", name))
		}
		f.settleBesideLargeWrite("{f}second", false)
		f.finishStaging()
		executortest.CheckReplies(t, f.execute("GET {f}first", "GET {f}second"), "1", "1001")
		if state, err := command.ReadChannels(&f.Engine, 0); err != nil || state.Held != (channel.Held{}) || len(f.entries) != 4 {
			t.Errorf("held=%+v entry_count=%d error=%v, expected nothing held and 4 entries", state.Held, len(f.entries), err)
		}
	})
}
