package outbox_test

import (
	"math"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/resp"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/outbox"
)

func TestRetryInOtherProtocolVersionShowsOutcomeOfLegs(t *testing.T) {
	c := newCluster(t)
	expectRetry := func(request, expected string) {
		t.Helper()
		connection := &commandtest.Connection{Store: c.shards[0].store, Version: resp.Version3}
		if reply, err := connection.Execute(strings.Fields(tags.Replace(request))...); err != nil || !strings.Contains(reply, expected) {
			t.Errorf("request=%q has reply=%q and error=%v, expected %q", request, reply, err, expected)
		}
	}
	paid, refunded := formatAtomic("paid", "TRANSFER {0}p {0}a {1}a 1"), formatAtomic("refunded", "TRANSFER {0}q {0}a {1}a 1", "TRANSFER {0}r {0}a {1}missing 1")
	c.isLost = dropTo(1)
	for _, request := range []string{paid, refunded} {
		c.expect(request, "*3 pending...")
		expectRetry(request, "pending")
	}
	c.isLost = nil
	c.run(10 * time.Second)
	expectRetry(paid, "-EXECUTED")
	expectRetry(refunded, "-EXECABORT index=1 code=NOACCOUNT")
}

func TestOKStaysOK(t *testing.T) {
	c := newCluster(t)
	sentAt := c.now
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @1")
	if delay := c.now - sentAt; delay > outbox.TickInterval {
		t.Errorf("the reply took delay=%v, expected a settlement at once", delay)
	}
	c.isLost = dropTo(1)
	c.failOver(0)
	c.expect("HGET {0}p status", "ok")
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 duplicate @0 @1")
	c.expect("ATOMIC {0} 1800000000000 ship MEMBEREQ {0}p status ok DO 3 SET {0}shipped 1", "*3 ok ...")
}

func TestFormerPrimaryEndsWaitsThatItCannotSettle(t *testing.T) {
	c := newCluster(t)
	c.shards[0].isStalled = true
	sentAt := c.now
	if c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0"); c.now-sentAt > outbox.TickInterval {
		t.Errorf("the reply took delay=%v, expected none", c.now-sentAt)
	}
}

// The payer moves between the credit and its settlement, and the new shard cannot reach the payee's.
func TestSourceReportsNoOutcomeThatItsChildLacks(t *testing.T) {
	c := newCluster(t)
	c.isReceiptLost = func(delivery channel.Delivery) bool {
		if len(delivery.Entries) > 0 && len(c.shards) == shardCount {
			c.split("{0}")
		}
		return delivery.Source == shardCount
	}
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
	c.expect("HGET {0}p status", "pending")
	c.expect("GET {1}a", "101")
}

// expectKept checks that expiry stops before debitedAt on the shard at index until finish has let its payments end.
func (c *cluster) expectKept(index int, debitedAt gtid.Sequence, finish func()) {
	c.Helper()
	if oldest, err := command.FindOldestUnsettled(c.shards[index].store); oldest > debitedAt || err != nil {
		c.Errorf("oldest=%d error=%v, expected at most the debit's sequence=%d", oldest, err, debitedAt)
	}
	finish()
	c.run(15 * time.Second)
	for _, s := range c.shards {
		if oldest, err := command.FindOldestUnsettled(s.store); oldest != math.MaxInt64 || err != nil {
			c.Errorf("shard=%d has oldest=%d error=%v, expected none", s.index, oldest, err)
		}
	}
}

func TestResentPaymentHoldsBackExpiry(t *testing.T) {
	for movedTag, owner := range map[string]int{"{1}": 0, "{0}": shardCount} {
		c := newCluster(t)
		debitedAt := c.shards[0].store.Next.Sequence
		c.isLost = dropTo(1)
		c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
		c.split(movedTag)
		c.isLost = func(delivery channel.Delivery) bool {
			return len(delivery.Entries) > 0 && (delivery.Source == shardCount || delivery.Destination == shardCount)
		}
		c.run(10 * time.Second)
		c.expect("HGET {0}p status", "pending")
		c.expectKept(owner, debitedAt, func() { c.isLost = nil })
	}
}

func TestBlockedPaymentHoldsBackExpiry(t *testing.T) {
	c := newCluster(t)
	debitedAt := c.shards[0].store.Next.Sequence
	c.blockCredit()
	if oldest, err := command.FindOldestUnsettled(c.shards[1].store); oldest != math.MaxInt64 || err != nil {
		t.Errorf("the payee's shard has oldest=%d error=%v, expected none", oldest, err)
	}
	c.expectKept(0, debitedAt, func() { c.expect("SET {1}a 0", "+OK") })
}
