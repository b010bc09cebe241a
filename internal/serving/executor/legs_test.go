package executor

import (
	"fmt"
	"testing"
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
