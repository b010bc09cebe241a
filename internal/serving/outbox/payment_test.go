package outbox_test

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
)

func TestRepliesDoNotDependOnTheShardOfThePayee(t *testing.T) {
	for tag, token := range map[string]string{"{0b}": "@0", "{1}": "@1"} {
		c := newCluster(t)
		c.expect("HSET "+tag+"hash field value", ":1")
		c.expect("MSET "+tag+"text x "+tag+"full 9223372036854775800", "+OK")
		for _, step := range []struct{ terms, first, retry, status string }{
			{"a 10", "*3 ok @0 " + token, "*3 duplicate @0 " + token, "ok"},
			{"unknown 1000", "-INSUFFICIENT ...", "", "insufficient"},
			{"unknown 10", "-NOACCOUNT to_key does not exist; the decline is final for this payment_key", "", "noaccount"},
			{"hash 10", "-WRONGTYPE ...", "", "wrongtype"},
			{"text 10", "-ERR value is not an integer ...", "", "wrongtype"},
			{"full 10", "-OVERFLOW ...", "", "overflow"},
		} {
			key := "{0}" + strings.ReplaceAll(step.terms, " ", "")
			request := fmt.Sprintf("TRANSFER %s {0}a %s%s", key, tag, step.terms)
			c.expect(request, step.first)
			if step.retry == "" {
				step.retry = step.first
				c.expect("GET {0}a", "90")
			}
			c.expect(request, step.retry)
			c.run(time.Second)
			c.expect(request, step.retry)
			c.expect(request+" MEMO other", "-CONFLICT ...")
			c.expect("HGET "+key+" status", step.status)
		}
		c.expect("GET "+tag+"a", "110")
		if keys := c.send("SCAN 0 COUNT 1000"); strings.Contains(keys, "cascade") {
			t.Fatalf("SCAN shows a reserved key: %q", keys)
		}
	}
}

func TestRequestsThatCannotLeaveTheSlotAreRefused(t *testing.T) {
	c := newCluster(t)
	c.expect("WITHGTID {0} TRANSFER {0}p {0}a {1}a 1", "-CROSSSLOT ...")
	c.expect("IDEMPOTENT {0} 1800000000000 id TRANSFER {0}p {0}a {0b}a 1", "-CROSSSLOT ...")
	c.expect("TRANSFER {0}p {1}a {0}a 1", "-CROSSSLOT ...")
	c.expect("TRANSFER {0}p {0}a \xff\x00cascade0123456789abcdef 1", "-ERR keys that start with ...")
	c.expect(formatAtomic("write", "TRANSFER {0}p {0}a {1}a 1", "HSET {0}h f v"), "-ERR index=1 an ATOMIC with a to_key in another slot takes only ...")
	c.expect(formatAtomic("twice", "TRANSFER {0}p {0}a {1}a 1", "TRANSFER {0}p {0}a {1}a 1"), "-ERR index=1 repeats a payment_key...")
	var legs []string
	for index := range 17 {
		legs = append(legs, fmt.Sprintf("TRANSFER {0}p%d {0}a {%d}a 1", index, 1+index%2))
	}
	c.expect(formatAtomic("many", legs...), "-ERR index=16 more than 16 ...")
	c.expect(formatAtomic("most", legs[:16]...), "*3 ok @0 *16 *3 ok @0 @1 *3 ok @0 @2 ...")
	c.shards[0].store.Version = shard.FormatVersion4
	c.expect("TRANSFER {0}p {0}a {0b}a 1", "-CHANNEL unconfirmed")
	c.expectBalances(84, 100, 108, 108)
}

func TestChannelOpensOnlyToFormatVersion5(t *testing.T) {
	c := newCluster(t)
	c.shards[1].store.Version = shard.FormatVersion4
	c.saveShard(0)()
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "-CHANNEL unconfirmed")
	c.shards[1].store.Version = shard.FormatVersion5
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @1")
}

func TestNoTimeoutRefundsAndEachPaymentAppliesOnce(t *testing.T) {
	c := newCluster(t)
	c.isReceiptLost = dropTo(1)
	c.expect("TRANSFER {0}paid {0}a {1}a 10", "*2 pending @0")
	c.expect("TRANSFER {0}rejected {0}a {1}late 20", "*2 pending @0")
	c.run(5 * time.Second)
	c.failOver(0)
	c.failOver(1)
	c.run(time.Minute)
	c.expect("SET {1}late 0", "+OK")
	c.expect("TRANSFER {0}other {0}a {2}a 1", "*3 ok @0 @2")
	c.expect("HGET {0}paid status", "pending")
	c.expect("TRANSFER {0}rejected {0}a {1}late 20", "*2 pending @0")
	c.expectBalances(69, 100, 110, 101)

	c.expect("DEL {0}paid", ":1") // The entry needs no record.
	c.isReceiptLost = nil
	c.run(5 * time.Second)
	c.expectBalances(89, 100, 110, 101)
	c.expect("GET {1}late", "0")
	c.expect("TRANSFER {0}rejected {0}a {1}late 20", "-NOACCOUNT ...")
}

func TestDeclineWaitsForItsRefund(t *testing.T) {
	c := newCluster(t)
	c.shards[0].isStalled = true
	c.expect("TRANSFER {0}paid {0}a {1}a 10", "*2 pending @0")
	c.expect("TRANSFER {0}rejected {0}a {1}unknown 20", "*2 pending @0")
	c.expect("GET {0}a", "70")
	c.shards[0].isStalled = false
	c.expect("TRANSFER {0}rejected {0}a {1}unknown 20", "-NOACCOUNT ...")
	c.expect("GET {0}a", "90")
}

func TestBacklogIsBoundedAndDrainsFromStorage(t *testing.T) {
	const backlogSize, memoSize = 100_000, 2000
	c := newCluster(t)
	c.maxBacklogSize = backlogSize
	c.failOver(0)
	c.isLost = dropTo(1)
	count, memo := int64(0), strings.Repeat("m", memoSize)
	for ; c.send(fmt.Sprintf("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -9999 MEMO %s", count, memo)) == "*2 pending @0"; count++ {
		if count > backlogSize/20 { // An entry has at least 20 bytes beside its memo.
			t.Fatalf("the channel has taken count=%d payments", count)
		}
	}
	c.expect(fmt.Sprintf("EXISTS {0}p%d", count), ":0")
	c.expect("TRANSFER {0}other {0}a {2}a 1 MINBALANCE -9999", "*3 ok @0 @2")
	if report := c.shards[0].dispatcher.GetReport(); len(report.Channels) != 1 || report.Channels[0].BacklogCount != uint64(count) || report.Channels[0].DelayMs < 1000 {
		t.Fatalf("report=%+v, expected backlog_count=%d", report, count)
	}
	if c.now > 10*time.Second {
		t.Fatalf("payments to a stuck channel have waited until now=%v", c.now)
	}
	c.failOver(0)
	c.isLost = nil
	c.run(5 * time.Second)
	c.expectBalances(99-count, 100, 100+count, 101)
	for _, batch := range c.readJournal(1, channel.ID{Destination: 1}, 0) {
		for entry := range batch.Entries.List() {
			if string(entry.Memo) != memo {
				t.Fatalf("key=%s has arrived with memo_size=%d", entry.Key, len(entry.Memo))
			}
		}
	}
	if outbound, _ := c.readEnds(1); outbound.Settled.Number != uint64(count) || len(c.shards[0].store.Elements) > int(count)/2 {
		t.Fatalf("outbound=%+v with element_count=%d, expected that count=%d entries are settled, and most deleted", outbound, len(c.shards[0].store.Elements), count)
	}
}

func TestRefundWaitsForItsAccount(t *testing.T) {
	c := newCluster(t)
	c.isLost = dropTo(1)
	c.expect("MSET {0}deleted 5 {0}full 7", "+OK")
	c.expect("TRANSFER {0}p1 {0}deleted {1}unknown 5", "*2 pending @0")
	c.expect("TRANSFER {0}p2 {0}full {1}unknown 7", "*2 pending @0")
	c.expect("DEL {0}deleted", ":1")
	c.expect(fmt.Sprint("SET {0}full ", math.MaxInt64-1), "+OK")
	c.isLost = nil
	c.run(10 * time.Second)
	c.expect("GET {0}deleted", "5")
	state := c.readChannels(0)
	if state.Held != (channel.Held{HeldTotal: 7, BlockedCount: 1}) || len(state.Blocked) != 1 || c.shards[0].dispatcher.GetReport().BlockedCount != 1 {
		t.Fatalf("state=%+v, expected one blocked amount of 7", state)
	}
	c.expect("TRANSFER {0}p2 {0}full {1}unknown 7", "*2 pending @0")
	c.expect("SET {0}full 1", "+OK")
	c.run(10 * time.Second)
	c.expect("TRANSFER {0}p2 {0}full {1}unknown 7", "-NOACCOUNT ...")
	c.expect("GET {0}full", "8")
	if held := c.readChannels(0).Held; held != (channel.Held{}) {
		t.Fatalf("held=%+v after the refund", held)
	}
}

var fourLegs = []string{"TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {0b}a 2", "GET {0}b", "TRANSFER {0}l3 {0}a {2}a 4", "TRANSFER {0}l4 {0}a {0}b 8"}

func TestNoLegIsCreditedBeforeEveryPromise(t *testing.T) {
	const paid = "*3 ok @0 *5 *3 ok @0 @1 *3 ok @0 @0 0 *3 ok @0 @2 *2 ok @0"
	c := newCluster(t)
	c.expect("SET {0}b 0", "+OK")
	c.isLost = dropTo(2)
	c.expect(formatAtomic("first", fourLegs...), "*3 pending @0 *0")
	c.failOver(0)
	c.run(time.Minute)
	c.expect(formatAtomic("second", fourLegs...), "*3 pending @0 *0")
	c.expect(formatAtomic("part", fourLegs[4]), "*3 pending @0 *0")
	c.expect("HGET {0}l4 status", "pending")
	c.expectBalances(85, 100, 100, 100)
	c.expect("DEL {1}a", ":1") // A promised credit cannot be rejected.
	c.isLost = nil
	c.run(5 * time.Second)
	c.expectBalances(85, 102, 1, 104)
	c.expect("GET {0}b", "8")
	c.expect(formatAtomic("first", fourLegs...), paid)
	c.expect(formatAtomic("third", fourLegs...), "*3 duplicate @0 *0")
	c.expect("TRANSFER {0}l3 {0}a {2}a 4", "*3 duplicate @0 @2")

	c = newCluster(t)
	c.expect("SET {0}b 0", "+OK")
	c.expect(formatAtomic("first", fourLegs...), paid)
	c.expectBalances(85, 102, 101, 104)
}

func TestGroupIsPendingWhileACreditIsBlocked(t *testing.T) {
	for _, tag := range []string{"{0b}", "{1}"} {
		c := newCluster(t)
		request := formatAtomic("legs", "TRANSFER {0}l1 {0}a "+tag+"a 1", "TRANSFER {0}l2 {0}a {2}a 2")
		c.isLost = dropTo(2)
		c.expect(request, "*3 pending @0 *0")
		c.expect("SET "+tag+"a text", "+OK")
		c.failOver(0) // Its predecessor no longer lets clients wait for shard 2.
		c.isLost = nil
		c.expect(request, "*3 pending @0 *0")
		c.run(time.Minute)
		c.expect(request, "*3 pending @0 *0")
		c.expect("SET "+tag+"a 5", "+OK")
		c.run(15 * time.Second)
		c.expect(request, "*3 ok @0 ...")
		c.expect("GET "+tag+"a", "6")
	}
}

func TestReleasedGroupHoldsBackExpiry(t *testing.T) {
	c := newCluster(t)
	store := c.shards[0].store
	c.isLost = func(delivery channel.Delivery) bool { return delivery.Previous.Number > 0 }
	debitedAt := store.Next.Sequence
	c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {0b}a 2"), "*3 pending @0 *0")
	c.expectBalances(97, 102, 100, 100)
	if oldest, err := command.FindOldestUnsettled(store); oldest != debitedAt || err != nil {
		t.Fatalf("oldest=%d error=%v, expected the debit's sequence=%d", oldest, err, debitedAt)
	}
	c.isLost = nil
	c.run(5 * time.Second)
	if oldest, err := command.FindOldestUnsettled(store); oldest != math.MaxInt64 || err != nil {
		t.Fatalf("oldest=%d error=%v after the credit", oldest, err)
	}
}

func TestOneRejectionRefundsEveryLeg(t *testing.T) {
	for _, tag := range []string{"{0b}", "{2}"} {
		c := newCluster(t)
		c.expect(fmt.Sprint("SET "+tag+"full ", math.MaxInt64-10), "+OK")
		for name, step := range map[string]struct{ last, code string }{
			"unknown":  {"{0}a " + tag + "unknown 1", "NOACCOUNT"},
			"sum":      {"{0}a " + tag + "full 6", "OVERFLOW"},
			"credited": {"{0}b " + tag + "a 3", "INSUFFICIENT"},
		} {
			c.expect("SET {0}b 0", "+OK")
			legs := []string{"{0}a {1}a 1", "{0}a {0}b 3", "{0}a " + tag + "full 6", step.last}
			for index, terms := range legs {
				legs[index] = fmt.Sprintf("TRANSFER {0}%s%d %s", name, index, terms)
			}
			for _, id := range []string{"first", "first", "second"} {
				c.expect(formatAtomic(name+id, legs...), "-EXECABORT index=3 code="+step.code+" ...")
				c.expectBalances(100, 100, 100, 100)
				c.expect("GET {0}b", "0")
			}
		}
		if c.run(time.Second); c.readChannels(0).Held != (channel.Held{}) {
			t.Fatalf("held=%+v after the refunds", c.readChannels(0).Held)
		}
	}
}

func TestAbortDoesNotDependOnTheShardsOfThePayees(t *testing.T) {
	payees := []string{"{0}", "{0b}", "{1}", "{2}"}
	for _, first := range payees[1:] {
		for _, second := range payees {
			c := newCluster(t)
			c.expect("HSET "+second+"hash field value", ":1")
			legs := []string{"TRANSFER {0}l0 {0}a " + first + "a 1", "TRANSFER {0}l1 {0}a " + first + "unknown 1", "TRANSFER {0}l2 {0}a " + second + "hash 1"}
			c.expect(formatAtomic("debit", legs[1], "TRANSFER {0}large {0}a "+second+"hash 100"), "-EXECABORT index=1 code=INSUFFICIENT ...")
			c.expect(formatAtomic("first", legs...), "-EXECABORT index=1 code=NOACCOUNT ...")
			c.expect(formatAtomic("second", legs...), "-EXECABORT index=1 code=NOACCOUNT ...")
			c.expect(legs[0], "-ABORTED ...")
			c.expect(legs[1], "-NOACCOUNT ...")
			c.expect(legs[2], "-ABORTED ...")
			c.expectBalances(100, 100, 100, 100)
		}
	}
}

func TestLoneLegNeedsNoPromise(t *testing.T) {
	c := newCluster(t)
	c.expect(formatAtomic("paid", "GET {0}a", "TRANSFER {0}p {0}a {1}a 1"), "*3 ok @0 *2 100 *3 ok @0 @1")
	c.expect(formatAtomic("again", "GET {0}a", "TRANSFER {0}p {0}a {1}a 1"), "*3 duplicate @0 *0")
	for range 2 {
		c.expect(formatAtomic("rejected", "GET {0}a", "TRANSFER {0}q {0}a {1}unknown 1"), "-EXECABORT index=1 code=NOACCOUNT ...")
	}
	if outbound, _ := c.readEnds(1); outbound.Sent.Number != 2 {
		t.Fatalf("outbound=%+v, expected one entry for each payment", outbound)
	}
}

func TestAtomicOfPendingPaymentsOfSeparateRequestsConflicts(t *testing.T) {
	c := newCluster(t)
	legs := []string{"TRANSFER {0}paid {0}a {2}a 1", "TRANSFER {0}refunded {0}a {1}unknown 2"}
	c.isLost = dropTo(1)
	c.expect(legs[0], "*3 ok @0 @2")
	c.expect(legs[1], "*2 pending @0")
	c.expect(formatAtomic("both", legs...), "-CONFLICT ...")
	c.isLost = nil
	c.run(5 * time.Second)
	c.expect(formatAtomic("both", legs...), "-CONFLICT ...")
	c.expectBalances(99, 100, 100, 101)
}

func TestMultiDoesNotTakeAPendingLegForPaid(t *testing.T) {
	c := newCluster(t)
	c.expect("SET {0}b 0", "+OK")
	c.isLost = dropTo(1)
	c.expect(formatAtomic("legs", "TRANSFER {0}local {0}a {0}b 1", "TRANSFER {0}remote {0}a {1}unknown 2"), "*3 pending @0 *0")
	connection, err := &commandtest.Connection{Store: c.shards[0].store}, error(nil)
	for _, request := range []string{"MULTI", "SET {0}invoice paid", "TRANSFER {0}local {0}a {0}b 1", "EXEC"} {
		_, err = connection.Execute(strings.Fields(tags.Replace(request))...)
	}
	if !errors.As(err, new(*command.ChannelError)) {
		t.Fatalf("EXEC has error=%v, expected a ChannelError", err)
	}
	c.expect("EXISTS {0}invoice", ":0")
}
