package outbox_test

import (
	"errors"
	"fmt"
	"math"
	"runtime"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/outbox"
)

// smallBudget scales a frame to 112 KiB, the read limit to 1 MiB, and the legs of a group to 2 KiB.
const smallBudget = 4 << 10

// setStepBudget replaces every primary.
func (c *cluster) setStepBudget(size int) {
	c.stepBudget = size
	for index := range c.shards {
		c.failOver(index)
	}
	c.run(outbox.TickInterval)
}

// debit sends a request to shard 0 that must become pending, and does not wait for its outcome.
func (c *cluster) debit(format string, values ...any) {
	c.Helper()
	s := c.shards[0]
	reply, err := (&commandtest.Connection{Store: s.store}).Execute(strings.Fields(tags.Replace(fmt.Sprintf(format, values...)))...)
	if err != nil || !strings.Contains(reply, "pending") {
		c.Fatalf("reply=%q error=%v, expected pending", reply, err)
	}
	s.dispatcher.HandleEntries(s.store.GetInterpreter().GetEntries())
}

// prepareCaptures opens accounts, and returns an ATOMIC that captures holds of payer. The first remoteCount pay shard 1.
func (c *cluster) prepareCaptures(payer string, count, remoteCount int) string {
	for _, key := range []string{payer, "{0}shop", "{1}shop"} {
		c.expect("ACCOUNT.OPEN "+key+" CURRENCY EUR FLOOR -1000", "*2 ok ...")
	}
	var captures []string
	for index := range count {
		c.expect(fmt.Sprintf("HOLD {0}h%d %s 1 TIMEOUT 3600000", index, payer), "*2 ok ...")
		payee := "{0}shop"
		if index < remoteCount {
			payee = "{1}shop"
		}
		captures = append(captures, fmt.Sprintf("CAPTURE {0}c%d {0}h%d %s 1", index, index, payee))
	}
	return formatAtomic("captures", captures...)
}

func TestPaymentsToLargeValueAreDeclined(t *testing.T) {
	const count = 300
	c := newCluster(t)
	c.setStepBudget(smallBudget)
	c.expect("SET {1}large "+strings.Repeat("x", 8*smallBudget), "+OK")
	sentCount := 0
	c.isLost = func(delivery channel.Delivery) bool {
		for range delivery.Entries.List() {
			sentCount++
		}
		return false
	}
	for index := range count {
		c.debit("TRANSFER {0}p%d {0}a {1}large 1 MINBALANCE -9999", index)
	}
	c.failOver(0)
	c.events = nil // The next primary delivers them together.
	c.run(outbox.TickInterval)
	c.expect("TRANSFER {0}next {0}a {1}a 1 MINBALANCE -9999", "*3 ok @0 @1")
	c.run(time.Second)
	c.expect("TRANSFER {0}p0 {0}a {1}large 1", "-ERR value is not an integer ...")
	c.expectBalances(99, 100, 101, 100)
	if sentCount > 5*count {
		t.Errorf("sent_count=%d entries were delivered for count=%d payments", sentCount, count)
	}
}

func TestRefundsToLargeValueArePostedOnceItIsGone(t *testing.T) {
	c := newCluster(t)
	c.setStepBudget(smallBudget)
	var legs []string
	for index := range 40 {
		legs = append(legs, fmt.Sprintf("TRANSFER {0}l%d {0}a {0}b 1", index))
		c.debit("TRANSFER {0}p%d {0}a {1}unknown 1", index)
	}
	c.expect("SET {0}b 0", "+OK")
	c.debit("%s", formatAtomic("legs", append(legs, "TRANSFER {0}last {0}a {1}unknown 1")...))
	c.expect("SET {0}a "+strings.Repeat("x", 8*smallBudget), "+OK")
	c.expect("TRANSFER {0b}next {0b}a {1}unknown 1", "-NOACCOUNT ...")
	c.expect("SET {0}a 19", "+OK")
	c.run(2 * time.Second)
	c.expectBalances(100, 100, 100, 100)
	c.expectNothingInTransit()
}

func TestBlockedAmountFollowsOthersThatSpendTheBudget(t *testing.T) {
	c := newCluster(t)
	c.setStepBudget(smallBudget)
	c.debit("TRANSFER {0}p {0}a {1}unknown 1")
	c.debit("TRANSFER {0b}p {0b}a {1}unknown 1")
	c.expect("SET {0}a "+strings.Repeat("x", 8*smallBudget), "+OK")
	c.expect("SET {0b}a text", "+OK")
	c.run(5 * time.Second)
	c.expect("SET {0b}a 99", "+OK")
	c.run(3 * time.Second)
	c.expect("GET {0b}a", "100")
}

func TestOversizedGroupIsRefusedBeforeItsDebit(t *testing.T) {
	c := newCluster(t)
	payer := "{0}" + strings.Repeat("x", 4000)
	request := c.prepareCaptures(payer, 140, command.MaxCrossSlotLegCount)
	for range 2 {
		c.expect(request, "-EXECABORT index=129 code=ERR Transaction discarded because a command failed: the payments of an ATOMIC with a to_key in another slot exceed the limit of 524288 bytes...")
	}
	c.expect("ACCOUNT.GET "+payer, "*12 balance :0 held :140...")
	c.expectNothingInTransit()

	c = newCluster(t)
	c.expect(c.prepareCaptures(payer, 129, command.MaxCrossSlotLegCount), "*3 ok ...")
	c.expect("GET {1}shop", "16")
}

// A primary with a larger budget stands for release 0.5.0, which has accepted groups of any size.
func TestStoredOversizedGroupIsRefunded(t *testing.T) {
	c := newCluster(t)
	payer := "{0}" + strings.Repeat("x", 400)
	request := c.prepareCaptures(payer, 30, command.MaxCrossSlotLegCount)
	c.isLost = dropTo(1)
	c.expect(request, "*3 pending ...")
	c.setStepBudget(smallBudget)
	c.isLost = nil
	c.run(3 * time.Second)
	c.expect(request, "-EXECABORT index=0 code=ABORTED ...")
	c.expect("TRANSFER {0}next {0}a {1}unknown 1", "-NOACCOUNT ...")
	c.expect("GET "+payer, "0")
	c.expect("GET {1}shop", "0")
	c.expectNothingInTransit()
}

func TestOversizedGroupWithRestoredCreditIsReleased(t *testing.T) {
	c := newCluster(t)
	payer := "{0}" + strings.Repeat("x", 200)
	request := c.prepareCaptures(payer, 16, command.MaxCrossSlotLegCount)
	c.expect("ACCOUNT.OPEN {2}shop CURRENCY EUR", "*2 ok ...")
	request = strings.Replace(request, "{1}shop", "{2}shop", 1)
	c.debit("%s", request)
	forceFailover := c.saveShard(0)
	c.isLost = func(delivery channel.Delivery) bool {
		return delivery.Destination == 1 && delivery.Previous.Number >= 15
	}
	c.run(time.Second)
	c.expect("GET {2}shop", "1")
	c.stepBudget = smallBudget
	forceFailover()
	c.isLost = nil
	c.run(time.Second)
	c.repair(2)
	c.run(5 * time.Second)
	c.expect("GET "+payer, "-16")
	c.expect("GET {1}shop", "15")
	c.expectNothingInTransit()
}

func TestRestoreTakesSeveralTransactions(t *testing.T) {
	const count = 100
	c := newCluster(t)
	forceFailover := c.saveShard(0)
	for index := range count {
		c.debit("TRANSFER {0}p%d {0}a {1}a 1", index)
	}
	c.failOver(0)
	c.events = nil // The next primary delivers them together.
	c.run(time.Second)
	c.stepBudget = smallBudget / 16
	forceFailover()
	c.run(time.Second)
	c.repair(1)
	c.run(time.Second)
	c.expectBalances(0, 100, 200, 100)
	c.expectNothingInTransit()
}

func TestFullDiskTakesDebitedPaymentsAndStopsNewOnes(t *testing.T) {
	c := newCluster(t)
	c.spaceErrors[1] = errors.New("the disk is almost full")
	c.expect("TRANSFER {0}first {0}a {1}a 1", "*3 ok @0 @1")
	c.run(time.Second)
	c.expect("TRANSFER {0}second {0}a {1}a 1", "-CHANNEL ")
	c.expect("TRANSFER {0}first {0}a {1}a 1", "*3 duplicate @0 @1")
	c.expect("TRANSFER {0}other {0}a {2}a 1", "*3 ok @0 @2")
	if report := c.shards[0].dispatcher.GetReport(); len(report.Channels) != 1 || !report.Channels[0].IsDiskFull {
		t.Errorf("report=%+v, expected a full disk", report)
	}
	delete(c.spaceErrors, 1)
	c.run(time.Second)
	c.expect("TRANSFER {0}second {0}a {1}a 1", "*3 ok @0 @1")
}

func TestExhaustedDisksKeepTheEndsInAgreement(t *testing.T) {
	c := newCluster(t)
	c.expect("TRANSFER {1}first {1}a {0}a 1", "*3 ok @1 @0")
	c.debit("%s", formatAtomic("legs", "TRANSFER {0}l1 {0}a {2}a 1", "TRANSFER {0}l2 {0}a {0b}a 2"))
	c.debit("TRANSFER {0}p {0}a {1}a 4")
	c.spaceErrors[0], c.spaceErrors[1] = command.ErrNoSpaceForRemovals, command.ErrNoSpaceForRemovals
	c.run(time.Minute)
	c.expectBalances(94, 100, 99, 100)
	for index := range 2 {
		if agreedAt, isKnown := c.shards[index].dispatcher.GetAgreementTime(c.readChannels(index), c.now); !isKnown || c.now-agreedAt > 11*time.Second {
			t.Errorf("shard=%d counts ages from agreed_at=%v at now=%v, so nothing expires", index, agreedAt, c.now)
		}
	}
	clear(c.spaceErrors)
	c.run(2 * time.Second)
	c.expectBalances(94, 102, 103, 101)
	if oldest, err := command.FindOldestUnsettled(c.shards[0].store); oldest != math.MaxInt64 || err != nil {
		t.Errorf("oldest=%d error=%v, expected that all is settled", oldest, err)
	}
}

func TestWaitingGroupsAreReleasedWithoutPauses(t *testing.T) {
	const count = 200
	c := newCluster(t)
	for index := range count {
		c.debit("%s", formatAtomic(fmt.Sprint(index), fmt.Sprintf("TRANSFER {0}l%d {0}a {1}a 1 MINBALANCE -999", index), fmt.Sprintf("TRANSFER {0}m%d {0}a {0b}a 1 MINBALANCE -999", index)))
	}
	c.spaceErrors[0] = command.ErrNoSpaceForRemovals
	c.run(time.Second)
	c.expect("GET {1}a", "100")
	clear(c.spaceErrors)
	c.run(1100 * time.Millisecond)
	c.expectBalances(100-2*count, 100+count, 100+count, 100)
}

func TestLateReceiptsCount(t *testing.T) {
	const count = 2000
	for _, delay := range []time.Duration{3 * time.Second, 25 * time.Second} {
		c := newCluster(t)
		c.receiptDelay = delay
		for index := range count {
			c.debit("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -9999", index)
		}
		sentAt := c.now
		c.run(delay + time.Second)
		if agreedAt, isKnown := c.shards[0].dispatcher.GetAgreementTime(c.readChannels(0), c.now); !isKnown || agreedAt > sentAt {
			t.Errorf("delay=%v: agreed_at=%v is_known=%t, expected the time of the delivery, %v", delay, agreedAt, isKnown, sentAt)
		}
		c.run(2 * delay)
		c.expectBalances(100-count, 100, 100+count, 100)
		c.expectNothingInTransit()
	}
}

func TestReportShowsChannelThatDoesNotSettle(t *testing.T) {
	c := newCluster(t)
	c.shards[0].isStalled = true
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
	c.run(6 * time.Second)
	if report := c.shards[0].dispatcher.GetReport(); len(report.Channels) != 1 || report.Channels[0].UnsettledCount != 1 || report.Channels[0].SettlementDelayMs != 6000 {
		t.Errorf("report=%+v, expected one entry that has waited for 6 s", report)
	}
	c.shards[0].isStalled = false
	if c.run(time.Second); len(c.shards[0].dispatcher.GetReport().Channels) != 0 {
		t.Errorf("report=%+v after the settlement", c.shards[0].dispatcher.GetReport())
	}
}

func TestEntriesOfStuckChannelPinNoOtherMemory(t *testing.T) {
	c := newCluster(t)
	c.isLost = dropTo(1)
	interpreter, memo := c.shards[0].store.GetInterpreter(), strings.Repeat("m", 1000)
	var stuck []channel.Queued
	for index := range 1000 {
		c.debit("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -9999", index)
		stuck = append(stuck, interpreter.GetEntries()...)
		c.debit("TRANSFER {0}q%d {0}a {2}a 1 MINBALANCE -9999 MEMO %s", index, memo)
	}
	measureHeap := func() int {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int(statistics.HeapAlloc)
	}
	c.shards, c.events = nil, nil
	size := measureHeap()
	runtime.KeepAlive(stuck)
	if size -= measureHeap(); size > 400<<10 {
		t.Errorf("1000 entries of about 30 bytes keep size=%d bytes alive", size)
	}
}

func TestQueuesShareTheMemoryBudget(t *testing.T) {
	const memoryBudget, count = 20_000, 200
	c := newCluster(t)
	s := c.shards[0]
	s.dispatcher = outbox.NewDispatcher(outbox.Options{Epoch: s.store.Next.Epoch, GetSlots: func() *hashslot.Map { return c.slots }, Effects: s, MemoryBudget: memoryBudget})
	c.run(time.Second)
	inFlightSize := 0
	c.isLost = func(delivery channel.Delivery) bool {
		inFlightSize += len(delivery.Entries)
		return true
	}
	for index := range count {
		c.debit("TRANSFER {0}p%d {0}a {%d}a 1 MINBALANCE -9999 MEMO %s", index, 1+index%2, strings.Repeat("m", 1000))
	}
	c.run(2 * time.Second)
	inFlightSize = 0
	if c.run(2 * time.Second); inFlightSize == 0 || inFlightSize > 2*memoryBudget {
		t.Errorf("the queues hold size=%d bytes, with memory_budget=%d", inFlightSize, memoryBudget)
	}
	c.isLost = nil
	c.run(5 * time.Second)
	c.expectBalances(100-count, 100, 100+count/2, 100+count/2)
}

func TestBacklogCountsMemosAndLegs(t *testing.T) {
	const memoSize, expectedCount = smallBudget / 4, 128 * 4
	memo := strings.Repeat("m", memoSize)
	for name, formatRequest := range map[string]func(index int) string{
		"memos": func(index int) string {
			return fmt.Sprintf("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -9999 MEMO %s", index, memo)
		},
		"legs": func(index int) string {
			return formatAtomic(fmt.Sprint(index), fmt.Sprintf("TRANSFER {0}p%d {0}a {1}a 1 MINBALANCE -9999", index), fmt.Sprintf("TRANSFER {0}q%d {0}a {0b}a 1 MINBALANCE -9999 MEMO %s", index, memo))
		},
	} {
		c := newCluster(t)
		c.setStepBudget(smallBudget)
		c.isLost = dropTo(1)
		count := 0
		for ; count <= expectedCount && strings.Contains(c.send(formatRequest(count)), "pending"); count++ {
		}
		if count > expectedCount || count < expectedCount*9/10 {
			t.Fatalf("%s: the channel has taken count=%d requests, expected about %d", name, count, expectedCount)
		}
		c.isLost = nil
		c.run(5 * time.Second)
		c.expect(formatRequest(count), "*3 ok ...")
	}
}

func TestReceiptsListFewRejections(t *testing.T) {
	const count, burstSize = 4000, 250
	c := newCluster(t)
	c.shards[0].isStalled = true
	for index := range count {
		if c.debit("TRANSFER {0}p%d {0}a {1}unknown 1 MINBALANCE -9999", index); index%burstSize == 0 {
			c.run(outbox.TickInterval)
		}
	}
	c.run(time.Second)
	if _, inbound := c.readEnds(1); inbound.Applied.Number > 2048+burstSize {
		t.Errorf("rejection_count=%d await their refunds, and each receipt lists them", inbound.Applied.Number)
	}
	c.shards[0].isStalled = false
	c.run(time.Second)
	c.expectBalances(100, 100, 100, 100)
}
