//go:build knownissues

package knownissues

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/cascade/client"
)

func newPayment(key string, amount int64) client.Payment {
	return client.Payment{Key: key, From: "{a}from", To: "{a}to", Amount: amount}
}

func TestFeedListsDeclineOfOccupiedPaymentKey(t *testing.T) {
	f := startFixture(t)
	c := f.connectClient(client.Options{})
	reply, start := c.Write(f.ctx, "MSET", "{a}from", "1", "{a}to", "0", "{a}occupied", "text")
	requireNoError(t, reply.Error())
	for _, payment := range []client.Payment{newPayment("{a}occupied", 1), newPayment("{a}insufficient", 2)} {
		if _, err := c.Transfer(f.ctx, payment); !strings.Contains(fmt.Sprint(err), "the decline is final") {
			t.Fatalf("payment key=%s got error=%v, expected a final decline", payment.Key, err)
		}
	}
	var keys []string
	for change, err := range c.Changes(f.ctx, 0, client.ChangeOptions{After: &start, Follow: true}) {
		requireNoError(t, err)
		for _, payment := range change.Payments {
			keys = append(keys, payment.Key)
		}
		if slices.Contains(keys, "{a}insufficient") {
			break
		}
	}
	expectFailure(t, slices.Equal(keys, []string{"{a}insufficient"}), "the feed has payment keys=%v, expected both declines", keys)
}

func TestTransferAtomicNamesInvalidLeg(t *testing.T) {
	f := startFixture(t)
	c := f.connectClient(client.Options{})
	reply, _ := c.Write(f.ctx, "MSET", "{a}from", "1", "{a}to", "0")
	requireNoError(t, reply.Error())
	if _, err := c.TransferAtomic(f.ctx, newPayment("{a}1", 1), newPayment("{a}2", 1)); !errors.As(err, new(*client.LegError)) {
		t.Fatalf("a declined leg got error=%v, expected a *LegError", err)
	}
	_, err := c.TransferAtomic(f.ctx, newPayment("{a}3", 1), newPayment("{a}4", 0))
	isRefused := strings.Contains(fmt.Sprint(err), "amount must be an integer")
	expectFailure(t, isRefused && !errors.As(err, new(*client.LegError)), "a leg with amount=0 got error=%v, expected a *LegError", err)
}
