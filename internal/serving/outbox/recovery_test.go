package outbox_test

import (
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/outbox"
)

func TestLostDebitsStopTheChannelUntilTheyAreRestored(t *testing.T) {
	c := newCluster(t)
	c.expect("TRANSFER {0}kept {0}a {1}a 1", "*3 ok @0 @1")
	forceFailover := c.saveShard(0)
	c.expect("TRANSFER {0}lost {0}a {1}a 60 MEMO rent", "*3 ok @0 @1")
	c.expect("TRANSFER {0}rejected {0}a {1}unknown 5", "-NOACCOUNT ...")
	forceFailover()
	c.expect("TRANSFER {0}lost {0}a {1}a 60 MEMO rent", "-CHANNEL unconfirmed")
	c.run(time.Second)
	c.expect("TRANSFER {0}other {0}a {2}a 50", "*3 ok @0 @2")
	c.failOver(0)
	c.expect("TRANSFER {0}lost {0}a {1}a 60 MEMO rent", "-CHANNEL lost_debits") // Not INSUFFICIENT, which would be final.
	c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a {2}a 1", "TRANSFER {0}l2 {0}a {1}a 1"), "-CHANNEL lost_debits")

	c.repair(1)
	c.run(2 * time.Second)
	c.expectOverdrafts(0, channel.Overdraft{Account: "{0}a", Balance: -11, Available: -11})
	c.expectBalances(-11, 100, 161, 150)
	c.expect("TRANSFER {0}lost {0}a {1}a 60 MEMO rent", "*3 duplicate @0 @1")
	c.expect("TRANSFER {0}rejected {0}a {1}unknown 5", "-NOACCOUNT ...")
	c.expect("TRANSFER {0}new {0}a {1}a 1 MINBALANCE -99", "*3 ok @0 @1")
}

func TestLostCreditsStopTheChannelUntilTheyAreReplayed(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(1)
	c.expect("SET {1}opened 0", "+OK")
	c.expect("TRANSFER {0}lost {0}a {1}opened 10", "*3 ok @0 @1")
	c.expect("TRANSFER {0}rejected {0}a {1}late 5", "-NOACCOUNT ...")
	c.run(time.Second)
	forceFailover()
	c.expect("SET {1}late 0", "+OK")
	c.expect("TRANSFER {0}waiting {0}a {1}a 2", "*2 pending @0")
	c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL lost_credits")
	c.expectBalances(88, 100, 100, 100)

	c.repair(1)
	c.run(2 * time.Second)
	c.expect("MGET {1}a {1}opened {1}late", "*3 102 10 0")
	c.expect("TRANSFER {0}new {0}a {1}a 1", "*3 ok @0 @1")
}

func TestIdleChannelNoticesLostCredits(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(1)
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "*3 ok @0 @1")
	c.run(time.Second)
	forceFailover()
	c.run(11 * time.Second)
	c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL lost_credits")
	c.repair(1)
	c.run(time.Second)
	if outbound, _ := c.readEnds(1); outbound.CreditedAt.Epoch != c.shards[1].store.Next.Epoch {
		t.Fatalf("outbound=%+v gives retries a credit token of the lost history", outbound)
	}
}

func TestUnsettledLossesNeedNoRepair(t *testing.T) {
	c := newCluster(t)
	c.isLost = dropTo(1)
	c.expect("TRANSFER {0}paid {0}a {1}a 10", "*2 pending @0")
	c.expect("TRANSFER {0}rejected {0}a {1}unknown 5", "*2 pending @0")
	loseSettlements, loseCredits := c.saveShard(0), c.saveShard(1)
	c.isLost, c.shards[0].isStalled = nil, true
	c.run(5 * time.Second)
	loseCredits()
	c.failOver(0)
	c.run(5 * time.Second)
	c.expectBalances(90, 100, 110, 100)
	loseSettlements()
	c.run(5 * time.Second)
	c.expectBalances(90, 100, 110, 100)
	c.expect("TRANSFER {0}new {0}a {1}a 1", "*3 ok @0 @1")
}

// delayDeliveries drops the deliveries to shard 1 that have entries, and returns where it keeps the first.
func (c *cluster) delayDeliveries() *channel.Delivery {
	var delayed channel.Delivery
	c.isLost = func(delivery channel.Delivery) bool {
		if delayed.Entries == nil && len(delivery.Entries) > 0 {
			delayed = delivery
		}
		return delivery.Destination == 1 && len(delivery.Entries) > 0
	}
	return &delayed
}

func TestPrimaryOfALostHistoryCannotDeliver(t *testing.T) {
	c := newCluster(t)
	forceFailover, delayed := c.saveShard(0), c.delayDeliveries()
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "*2 pending @0")
	forceFailover()
	c.isLost = nil
	c.run(time.Second)
	c.deliver(*delayed)
	c.expectBalances(100, 100, 100, 100)
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "*3 ok @0 @1")
}

func TestReceiptOfAnEarlierEpochOpensNoChannel(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(0)
	early := c.deliver(channel.Delivery{Header: channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: c.shards[0].store.Next.Epoch}})
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "*3 ok @0 @1")
	forceFailover()
	c.shards[0].commit(command.NewSettlementCall(early))
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "-CHANNEL unconfirmed")
}

func TestRestoreToAnEarlierEpochIsFencedUntilRepaired(t *testing.T) {
	c := newCluster(t)
	first := c.shards[0]
	c.saveShard(0)()
	c.run(time.Second)
	c.startEpoch(0, first.store, first.history, c.shards[0].store.Next.Epoch-1)
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "-CHANNEL fenced")
	c.commitRepair(1, command.NewReplayCall, channel.ID{Destination: 1}, channel.Batch{})
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
}

func TestEndsWithDifferentEntriesStayStopped(t *testing.T) {
	for _, hasBacklog := range []bool{false, true} {
		c := newCluster(t)
		restoreSource, restoreDestination := c.saveShard(0), c.saveShard(1)
		c.expect("TRANSFER {0}first {0}a {1}a 10", "*3 ok @0 @1")
		returnToFirstHistory := c.saveShard(1)
		restoreSource()
		restoreDestination()
		c.run(time.Second)
		if hasBacklog {
			c.isLost = dropTo(1)
			c.expect("TRANSFER {0}second {0}a {1}a 20", "*2 pending @0")
			c.expect("TRANSFER {0}third {0}a {1}a 30", "*2 pending @0")
		}
		returnToFirstHistory()
		c.isLost = nil
		c.expect("TRANSFER {0}second {0}a {1}a 20", "*2 pending @0")
		c.run(5 * time.Second)
		c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL diverged")
		c.expect("HGET {0}second status", "pending")
		c.expect("GET {1}a", "110")
	}
}

func TestEndsWithDifferentOutcomesStayStopped(t *testing.T) {
	c := newCluster(t)
	forceFailover, delayed := c.saveShard(1), c.delayDeliveries()
	c.expect("SET {1}opened 0", "+OK")
	c.expect("TRANSFER {0}p {0}a {1}opened 10", "*2 pending @0")
	c.isLost = nil
	c.run(5 * time.Second)
	forceFailover()
	if receipt := c.deliver(*delayed); receipt.Applied.Number != 0 {
		t.Fatalf("receipt=%+v for a delivery to the lost history", receipt)
	}
	delayed.DestinationEpoch = c.shards[1].store.Next.Epoch
	c.deliver(*delayed) // It is rejected this time, and the source has settled it as credited.
	c.run(11 * time.Second)
	c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL diverged")
}

func TestDestinationDecidesOnlyItsOwnSlots(t *testing.T) {
	c := newCluster(t)
	entry := channel.Entry{Kind: channel.KindCredit, Amount: 1, Key: []byte("p"), From: []byte("a"), To: []byte(tags.Replace("{2}a"))}
	header := channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: c.shards[0].store.Next.Epoch}
	if receipt := c.deliver(channel.Delivery{Header: header, DestinationEpoch: c.shards[1].store.Next.Epoch, Entries: entry.Append(nil)}); receipt.Applied.Number != 0 {
		t.Fatalf("receipt=%+v for an account of another shard", receipt)
	}
}

func TestLostGroupIsRestoredWithAllItsLegs(t *testing.T) {
	for _, isDebitLost := range []bool{true, false} {
		for _, isSecondCreditDelivered := range []bool{true, false} {
			c := newCluster(t)
			c.expect("SET {0}b 0", "+OK")
			forceFailover := c.saveShard(0)
			c.isLost = dropTo(2)
			c.expect(formatAtomic("legs", fourLegs...), "*3 pending @0 *0")
			if !isDebitLost {
				forceFailover = c.saveShard(0)
			}
			c.isLost = func(delivery channel.Delivery) bool {
				return !isSecondCreditDelivered && delivery.Destination == 2 && delivery.Previous.Number > 0
			}
			c.run(5 * time.Second)
			c.expect("GET {1}a", "101")
			forceFailover()
			c.isLost = nil
			c.run(5 * time.Second)
			if reply := c.send(formatAtomic("legs", fourLegs...)); reply != "-CHANNEL lost_debits" && reply != "*3 pending @0 *0" {
				t.Fatalf("reply=%q before the repair", reply)
			}
			for _, destination := range []int{1, 2} {
				c.repair(destination)
				c.run(5 * time.Second)
			}
			c.expectBalances(85, 102, 101, 104)
			c.expect("GET {0}b", "8")
			c.expect(formatAtomic("retry", fourLegs...), "*3 duplicate @0 *0")
			if state := c.readChannels(0); state.Held != (channel.Held{}) || state.Outbound[0].Stop != "" || state.Outbound[1].Stop != "" {
				t.Fatalf("state=%+v after the repair", state)
			}
		}
	}
}

// A deposed primary has debited payments that never left it. Its successor has made some of them, and others, before it was lost.
func TestUndeliveredEntriesGiveWayToThoseOfTheDestination(t *testing.T) {
	group := formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2", "TRANSFER {0}l3 {0}a {0b}a 4")
	requests := map[rune]string{
		'a': "TRANSFER {0}both {0}a {1}a 8", 'b': "TRANSFER {0}deposed {0}a {1}a 16", 'c': "TRANSFER {0}successor {0}a {1}a 32",
		'r': "TRANSFER {0}rejected {0}a {1}unknown 5", 'g': group,
	}
	for _, histories := range [][2]string{{"abg", "car"}, {"rbag", "gc"}, {"b", "rcag"}, {"abgr", "agc"}} {
		c := newCluster(t)
		c.expect("TRANSFER {0}settled {0}a {1}a 1", "*3 ok @0 @1")
		electSuccessor := c.saveShard(0)
		c.isLost = func(channel.Delivery) bool { return true }
		for _, name := range histories[0] {
			c.send(requests[name])
		}
		forceFailover := c.saveShard(0)
		electSuccessor()
		c.isLost = nil
		c.run(time.Second)
		for _, name := range histories[1] {
			c.send(requests[name])
		}
		forceFailover()
		c.run(2 * time.Second)
		c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL ...")
		for _, destination := range []int{2, 1} {
			c.repair(destination)
			if destination == 1 {
				c.expect("HGET {0}deposed status", "pending")
			}
			c.run(5 * time.Second)
		}
		c.expectBalances(36, 104, 158, 102)
		for _, name := range "abc" {
			c.expect(requests[name], "*3 duplicate @0 @1")
		}
		c.expect(requests['r'], "-NOACCOUNT ...")
		c.expect(strings.Replace(group, "legs", "retry", 1), "*3 duplicate @0 *0")
		if report := c.shards[0].dispatcher.GetReport(); len(report.Channels) > 0 || c.readChannels(0).Held != (channel.Held{}) {
			t.Fatalf("report=%+v and held=%+v after the repair", report, c.readChannels(0).Held)
		}
		c.readJournal(0, channel.ID{Destination: 1}, 0)
	}
}

// A repair restores a group from its first leg, and releases the second. The source and the first payee then lose everything.
func TestGroupIsRestoredWholeFromALegThatARepairHasReleased(t *testing.T) {
	c, request := newCluster(t), formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2")
	loseGroup, loseFirstCredit := c.saveShard(0), c.saveShard(1)
	c.isLost = func(delivery channel.Delivery) bool { return delivery.Destination == 2 && delivery.Previous.Number > 0 }
	c.send(request)
	c.expectBalances(97, 100, 101, 100)
	loseGroup()
	c.isLost = nil
	c.repairAll([]int{0, 1, 2})
	c.expectBalances(97, 100, 101, 102)
	loseGroup()
	loseFirstCredit()
	c.repairAll([]int{0, 1, 2})
	c.expectBalances(97, 100, 101, 102)
	c.expectNothingInTransit()
}

func TestGroupWithALostReleaseIsNotRefunded(t *testing.T) {
	request := formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}opened 2")
	for _, isRejectedBeforeRepair := range []bool{true, false} {
		c := newCluster(t)
		losePromise := c.saveShard(2)
		c.expect("SET {2}opened 0", "+OK")
		c.isLost = dropTo(2)
		c.expect(request, "*3 pending @0 *0")
		loseRelease := c.saveShard(0)
		c.isLost = nil
		c.run(5 * time.Second)
		c.expectBalances(97, 100, 101, 100)
		losePromise()
		if loseRelease(); !isRejectedBeforeRepair {
			c.isLost = dropTo(2)
		}
		c.run(5 * time.Second)
		c.expect(request, "*3 pending @0 *0")
		c.repair(1)
		c.isLost = nil
		c.run(5 * time.Second)
		c.expect(request, "*3 ok @0 ...")
		c.expectBalances(97, 100, 101, 100)
		c.expect("GET {2}opened", "2")
	}
}

func TestMemoSurvivesARepairOfEachEndInTurn(t *testing.T) {
	const request = "TRANSFER {0}p {0}a {1}a 10 MEMO rent"
	c := newCluster(t)
	loseDebit, loseCredit := c.saveShard(0), c.saveShard(1)
	c.expect(request, "*3 ok @0 @1")
	for _, forceFailover := range []func(){loseCredit, loseDebit} {
		c.run(time.Second)
		forceFailover()
		c.run(11 * time.Second)
		c.repair(1)
	}
	c.run(time.Second)
	c.expect(request, "*3 duplicate @0 @1")
	c.expectBalances(90, 100, 110, 100)
}

func TestDestinationDecidesOnlyWhatContinuesItsEntries(t *testing.T) {
	c := newCluster(t)
	entry := channel.Entry{Kind: channel.KindCredit, Amount: 1, Key: []byte("p"), From: []byte("a"), To: []byte(tags.Replace("{1}a"))}
	delivery := channel.Delivery{Previous: channel.Position{Hash: 1}, Entries: entry.Append(nil), DestinationEpoch: c.shards[1].store.Next.Epoch}
	delivery.Header = channel.Header{ID: channel.ID{Destination: 1}, SourceEpoch: c.shards[0].store.Next.Epoch}
	c.deliver(delivery)
	c.expect("GET {1}a", "100")
	delivery.Previous.Hash = 0
	c.deliver(delivery)
	c.deliver(delivery)
	c.expect("GET {1}a", "101")
}

func TestRestoreOverridesTheDeclineOfADeposedPrimary(t *testing.T) {
	lone, group := "TRANSFER {0}p {0}a {1}a 150", formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 200")
	c := newCluster(t)
	electSuccessor := c.saveShard(0)
	c.expect(lone, "-INSUFFICIENT ...")
	c.expect(group, "-EXECABORT index=1 code=INSUFFICIENT ...")
	forceFailover := c.saveShard(0)
	electSuccessor()
	c.run(time.Second)
	c.expect("SET {0}a 1000", "+OK")
	c.expect(lone, "*3 ok @0 @1")
	c.expect(group, "*3 ok ...")
	forceFailover()
	c.run(time.Second)
	c.expect(lone, "-CHANNEL lost_debits")
	c.expect(group, "-CHANNEL lost_debits")
	c.repair(1)
	c.repair(2)
	c.run(5 * time.Second)
	c.expect(lone, "*3 duplicate @0 @1")
	c.expect(group, "*3 duplicate @0 *0")
	c.expect("HGET {0}p status", "ok")
	c.expectBalances(-251, 100, 251, 300)
}

// A deposed primary has decided two entries, and its successor has decided each the other way.
func TestReplayOverrulesTheDecisionsOfADeposedPrimary(t *testing.T) {
	c := newCluster(t)
	c.expect("TRANSFER {0}earlier {0}a {1}unknown 1", "-NOACCOUNT ...")
	electSuccessor := c.saveShard(1)
	c.expect("SET {1}deposed 0", "+OK")
	c.isReceiptLost = dropTo(1)
	c.expect("TRANSFER {0}paid {0}a {1}successor 10", "*2 pending @0")
	c.expect("TRANSFER {0}refunded {0}a {1}deposed 20", "*2 pending @0")
	c.run(5 * time.Second)
	forceFailover := c.saveShard(1)
	electSuccessor()
	c.expect("SET {1}successor 0", "+OK")
	c.isReceiptLost = nil
	c.run(5 * time.Second)
	forceFailover()
	c.run(11 * time.Second)
	c.expect("TRANSFER {0}new {0}a {1}a 1", "-CHANNEL diverged")
	c.repair(1)
	c.run(time.Second)
	c.expect("MGET {1}successor {1}deposed", "*2 10 0")
	c.expect("TRANSFER {0}new {0}a {1}a 1", "*3 ok @0 @1")
	if outbound, inbound := c.readEnds(1); outbound.Sent.Total-outbound.RefundedTotal != inbound.CreditedTotal {
		t.Fatalf("outbound=%+v and inbound=%+v disagree about the credits", outbound, inbound)
	}
}

func TestFeedShowsARestoredDebitThatHasNoRecord(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(0)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
	forceFailover()
	c.run(time.Second)
	c.expect("SET {0}p taken", "+OK")
	id := channel.ID{Destination: 1}
	c.commitRepair(0, command.NewRestoreCall, id, c.readJournal(1, id, 0)[0])
	var writes []writeset.Write
	for iterator := writeset.NewIterator(c.shards[0].store.Pending()); iterator.Next(); {
		writes = append(writes, iterator.Write)
	}
	var changes command.Changes
	err := changes.Decode(writes)
	if unrecorded := c.listWarnings(0).Unrecorded; err != nil || len(unrecorded) != 1 || len(changes.Payments) != 1 || changes.Payments[0].Status != "sent" {
		t.Fatalf("payments=%+v unrecorded=%q error=%v, expected one sent payment without a record", changes.Payments, unrecorded, err)
	}
}

func TestAgreementTimeStandsStillUntilTheRepair(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(1)
	c.expect("TRANSFER {0}lost {0}a {1}a 10", "*3 ok @0 @1")
	c.run(time.Second)
	forceFailover()
	lostAt := c.now
	c.run(time.Minute)
	if agreedAt, hasAgreed := c.shards[0].dispatcher.GetAgreementTime(c.readChannels(0), c.now); !hasAgreed || agreedAt > lostAt {
		t.Fatalf("agreed_at=%v has_agreed=%t, expected a time before lost_at=%v", agreedAt, hasAgreed, lostAt)
	}
	c.repair(1)
	c.run(time.Second)
	if agreedAt, _ := c.shards[0].dispatcher.GetAgreementTime(c.readChannels(0), c.now); agreedAt < c.now-time.Second {
		t.Fatalf("agreed_at=%v after the repair at %v", agreedAt, c.now-time.Second)
	}
}

// The destination loses a credit whose receipt the source cannot settle for a minute.
func TestLateSettlementDoesNotAdvanceAgreementTime(t *testing.T) {
	for name, hasLaterReceipt := range map[string]bool{"old receipt": false, "receipt that is not compared": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			forceFailover := c.saveShard(1)
			c.shards[0].isStalled = true
			c.expect("TRANSFER {0}lost {0}a {1}a 10", "*2 pending @0")
			c.expect("GET {1}a", "110")
			forceFailover()
			lostAt := c.now
			var delayed []channel.Delivery
			c.isLost = func(delivery channel.Delivery) bool {
				if delivery.ID == (channel.ID{Destination: 1}) {
					delayed = append(delayed, delivery)
				}
				return delivery.Destination == 1
			}
			c.run(time.Minute)
			for count := len(delayed); len(delayed) == count; {
				c.run(outbox.TickInterval)
			}
			c.shards[0].isStalled = false
			c.run(time.Second / 4)
			if hasLaterReceipt { // Its delivery precedes the settlement, so it may have been overtaken.
				c.shards[0].dispatcher.HandleReceipt(c.deliver(delayed[len(delayed)-1]))
				c.run(time.Second / 4)
			}
			if outbound := c.readChannels(0).Outbound[0]; outbound.Settled.Number != 1 || outbound.Stop != "" {
				t.Fatalf("outbound=%+v, expected an open channel with one settled entry", outbound)
			}
			if agreedAt, hasAgreed := c.shards[0].dispatcher.GetAgreementTime(c.readChannels(0), c.now); !hasAgreed || agreedAt > lostAt {
				t.Fatalf("agreed_at=%v has_agreed=%t, expected a time before lost_at=%v", agreedAt, hasAgreed, lostAt)
			}
		})
	}
}

// The deposed primary lacks the holds, so its declines name no payer.
func TestRestoreOverridesTheDeclineOfACaptureWithoutItsHold(t *testing.T) {
	lone := "CAPTURE {0}p {0}hold {1}shop 5"
	group := formatAtomic("legs", "CAPTURE {0}l1 {0}legHold {1}shop 7", "TRANSFER {0}l2 {0}a {2}a 1")
	c := newCluster(t)
	c.expect("ACCOUNT.OPEN {0}payer CURRENCY EUR FLOOR -100", "*2 ok @0")
	c.expect("ACCOUNT.OPEN {1}shop CURRENCY EUR", "*2 ok @1")
	electSuccessor := c.saveShard(0)
	c.expect(lone, "-NOHOLD ...")
	c.expect(group, "-EXECABORT index=0 code=NOHOLD ...")
	forceFailover := c.saveShard(0)
	electSuccessor()
	c.run(time.Second)
	c.expect("HOLD {0}hold {0}payer 10 TIMEOUT 60000", "*2 ok @0")
	c.expect("HOLD {0}legHold {0}payer 10 TIMEOUT 60000", "*2 ok @0")
	c.expect(lone, "*3 ok @0 @1")
	c.expect(group, "*3 ok ...")
	forceFailover()
	c.run(time.Second)
	c.expect(lone, "-CHANNEL lost_debits")
	c.repair(1)
	c.repair(2)
	c.run(5 * time.Second)
	c.expect(lone, "*3 duplicate @0 @1")
	c.expect(group, "*3 duplicate ...")
	c.expect("CAPTURE {0}p {0}otherHold {1}shop 5", "-CONFLICT ...")
	exported := c.send("CASCADE.EXPORT {0} 0")
	for _, key := range []string{"{0}p", "{0}l1"} {
		c.expect("HMGET "+key+" status from", tags.Replace("*2 ok {0}payer"))
		if expected := tags.Replace(key + " {0}payer {1}shop"); !strings.Contains(exported, expected) {
			t.Fatalf("export=%q, expected payment=%q", exported, expected)
		}
	}
	c.expect("GET {0}payer", "-12")
	c.expect("GET {1}shop", "12")
	c.expectNothingInTransit()
}
