package outbox_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/model/split"
)

// trySplit gives the slot of tag to a new shard. Only the two shards know of that until publishSplits.
func (c *cluster) trySplit(tag string) error {
	slot := hashslot.Compute([]byte(tags.Replace(tag)))
	source, child := c.shards[c.slots.GetOwner(slot)], len(c.shards)
	epoch := source.store.Next.Epoch
	if err := source.store.GetInterpreter().CheckSplit(source.store, epoch); err != nil {
		return err
	}
	fork := split.Fork{Last: source.store.Next}
	fork.Split = split.Split{ID: fmt.Sprint(child), Source: source.index, Child: child, Slots: hashslot.Ranges{{First: slot, Last: slot}}, ChildEpoch: epoch.ComputeForkEpoch(gtid.Epoch(child) << 20)}
	source.store.Next.Sequence++
	forks := append(slices.Clone(c.ownerships[source.index].ListForks()), fork)
	c.ownerships[source.index], c.ownerships[child] = split.NewOwnership(source.index, uint64(len(forks)), forks), split.NewOwnership(child, 0, forks)
	c.shards, c.slots = append(c.shards, nil), c.slots.Assign(child, fork.Slots)
	c.startEpoch(child, source.store.Clone(), source.history.Extend(fork.Last), fork.ChildEpoch+1)
	c.shards[child].dispatcher.Tick(c.now)
	return nil
}

func (c *cluster) publishSplits() { c.routedSlots = c.slots }

func (c *cluster) split(splitTags ...string) {
	c.Helper()
	for _, tag := range splitTags {
		if err := c.trySplit(tag); err != nil {
			c.Fatal(err)
		}
	}
}

// expectNothingInTransit checks that every channel is open and settled, and that the totals of all shards cancel.
func (c *cluster) expectNothingInTransit() {
	c.Helper()
	var total uint64
	for index := range c.shards {
		state := c.readChannels(index)
		if total += state.HeldTotal; state.HeldLegCount != 0 || state.BlockedCount != 0 {
			c.Fatalf("shard=%d has held=%+v", index, state.Held)
		}
		for _, end := range state.Outbound {
			inbound := c.readChannels(end.Destination).FindInbound(end.ID)
			if end.Stop != "" || end.Sent != end.Settled || end.Sent != inbound.Applied || end.Sent.Total != end.RefundedTotal+inbound.CreditedTotal {
				c.Fatalf("outbound=%+v inbound=%+v", end, inbound)
			}
		}
	}
	if total != 0 {
		c.Fatalf("the shards hold total=%d", int64(total))
	}
}

func (c *cluster) repairAll(order []int) {
	for range 2 {
		for _, source := range order {
			for _, destination := range order {
				if source != destination && max(source, destination) < len(c.shards) {
					c.repairChannel(source, destination)
					c.run(100 * time.Millisecond)
				}
			}
		}
	}
	c.run(11 * time.Second)
}

// splitRequests pay from {0} to {1} and {0b}. The second and the last are refunded.
var splitRequests = []struct{ text, reply string }{
	{"TRANSFER {0}paid {0}a {1}a 1 MEMO rent", "*3 duplicate ..."},
	{"TRANSFER {0}refunded {0}a {1}unknown 2", "-NOACCOUNT ..."},
	{formatAtomic("paid", "TRANSFER {0}l1 {0}a {1}a 4", "TRANSFER {0}l2 {0}a {0b}a 8", "TRANSFER {0}l3 {0}a {1}a 16"), "*3 ok ..."},
	{formatAtomic("refunded", "TRANSFER {0}r1 {0}a {2}a 32", "TRANSFER {0}r2 {0}a {1}unknown 3"), "-EXECABORT index=1 code=NOACCOUNT ..."},
}

// startSplitRequests leaves the requests where they are once each channel has applied up to appliedCount entries, and settled up to settledCount.
func (c *cluster) startSplitRequests(appliedCount, settledCount uint64) {
	c.isLost = func(delivery channel.Delivery) bool {
		return len(delivery.Entries) > 0 && delivery.Previous.Number >= appliedCount
	}
	c.isReceiptLost = func(delivery channel.Delivery) bool { return delivery.Previous.Number >= settledCount }
	for _, request := range splitRequests {
		c.send(request.text)
	}
}

func (c *cluster) expectSplitRequestsDone() {
	c.Helper()
	for _, request := range splitRequests {
		c.expect(request.text, request.reply)
	}
	c.expect("HGET {0}paid status", "ok")
	c.expect("HGET {0}refunded status", "noaccount")
	c.expect("HGET {0}l3 status", "ok")
	c.expectBalances(71, 108, 121, 100)
	c.expectNothingInTransit()
}

func forEachSplit(t *testing.T, listSettledCounts func(appliedCount uint64) []uint64, run func(c *cluster, splitTags []string)) {
	for _, splitTags := range []string{"{0}", "{1}", "{0b}", "{0} {1}", "{1} {0} {0b}", "{0} {0}", "{1} {1}", "{0} {1} {0} {1}"} {
		for appliedCount := range uint64(7) {
			for _, settledCount := range listSettledCounts(appliedCount) {
				t.Run(fmt.Sprintf("%s applied=%d settled=%d", splitTags, appliedCount, settledCount), func(t *testing.T) {
					t.Parallel()
					c := newCluster(t)
					c.startSplitRequests(appliedCount, settledCount)
					run(c, strings.Fields(splitTags))
				})
			}
		}
	}
}

func TestPaymentsFinishOnceWhateverSplitsAtAnyStep(t *testing.T) {
	t.Parallel()
	listAll := func(appliedCount uint64) []uint64 { return []uint64{0, 1, 2, 3, 4, 5, 6}[:appliedCount+1] }
	forEachSplit(t, listAll, func(c *cluster, splitTags []string) {
		for _, tag := range splitTags {
			c.split(tag)
			c.run(3 * time.Second)
		}
		c.isLost, c.isReceiptLost = nil, nil
		c.run(5 * time.Second)
		c.publishSplits()
		c.expectSplitRequestsDone()
	})
}

// Each shard in turn loses all that has followed the splits. The operator repairs the channels in either order.
func TestRepairAfterSplitsPaysOnce(t *testing.T) {
	t.Parallel()
	listHalf := func(appliedCount uint64) []uint64 { return []uint64{appliedCount / 2} }
	forEachSplit(t, listHalf, func(c *cluster, splitTags []string) {
		c.split(splitTags...)
		c.publishSplits()
		var forceFailovers []func()
		for index := range c.shards {
			forceFailovers = append(forceFailovers, c.saveShard(index))
		}
		c.isLost, c.isReceiptLost = nil, nil
		c.run(5 * time.Second)
		order := []int{0, 1, 2, 3, 4, 5, 6}
		for index := range 2 * len(c.shards) {
			forceFailovers[index/2]()
			slices.Reverse(order)
			c.repairAll(order)
			c.expectSplitRequestsDone()
		}
	})
}

// saveUnsplitShard returns a function that takes a shard and all its later descendants back to its present data, and imposes their forks there.
func (c *cluster) saveUnsplitShard(index int) (forceFailovers func()) {
	store, history := c.shards[index].store.Clone(), c.shards[index].history
	return func() {
		for _, s := range slices.Clone(c.shards) {
			forks := slices.Clone(c.ownerships[s.index].ListForks())
			if s.index != index && c.ownerships[s.index].FindAncestorFork(index) == nil {
				continue
			}
			for forkIndex := range forks {
				forks[forkIndex].IsImposed, forks[forkIndex].Last = true, store.Next
			}
			c.ownerships[s.index] = split.NewOwnership(s.index, uint64(len(forks)), forks)
			c.startEpoch(s.index, store.Clone(), history, s.store.Next.Epoch.NextGeneration()+1)
		}
	}
}

// The payer's or the payee's shard goes back to before the requests, or to a step of them, after it has split.
func TestRepairAfterAnImposedForkPaysOnce(t *testing.T) {
	t.Parallel()
	for _, splitTags := range []string{"{0}", "{1}", "{0b}", "{0} {1}", "{0} {0}", "{1} {1} {0}"} {
		for _, test := range listImposedForkTests() {
			t.Run(fmt.Sprintf("%s %+v", splitTags, test), func(t *testing.T) {
				t.Parallel()
				c := newCluster(t)
				forceFailovers := c.saveUnsplitShard(test.lostShard)
				if c.startSplitRequests(test.appliedCount, test.appliedCount/2); test.keepsStep {
					forceFailovers = c.saveUnsplitShard(test.lostShard)
				}
				if test.finishesBeforeFork {
					c.isLost, c.isReceiptLost = nil, nil
					c.run(3 * time.Second)
				}
				c.split(strings.Fields(splitTags)...)
				c.publishSplits()
				c.isLost, c.isReceiptLost = nil, nil
				c.run(3 * time.Second)
				forceFailovers()
				c.run(time.Second)
				order := []int{0, 1, 2, 3, 4, 5}
				if test.appliedCount%2 == 0 {
					slices.Reverse(order)
				}
				for _, request := range splitRequests { // These early retries must not pay again.
					c.send(request.text)
				}
				c.repairAll(order)
				for _, request := range splitRequests { // A lost refusal left no trace, so its request runs again.
					c.send(request.text)
				}
				c.run(time.Second)
				c.expectBalances(71, 108, 121, 100)
				c.expectNothingInTransit()
			})
		}
	}
}

type imposedForkTest struct {
	lostShard                     int
	appliedCount                  uint64
	keepsStep, finishesBeforeFork bool
}

func listImposedForkTests() (tests []imposedForkTest) {
	for index := range 2 * 2 * 2 * 7 {
		tests = append(tests, imposedForkTest{index % 2, uint64(index / 8), index/2%2 == 1, index/4%2 == 1})
	}
	return tests
}

func TestPaymentFollowsAMovedPayeeWithoutTheRoutes(t *testing.T) {
	c := newCluster(t)
	c.split("{1}")
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @3")
	c.expect("TRANSFER {0}q {0}a {1}unknown 1", "-NOACCOUNT ...")
	c.failOver(0)
	c.run(time.Second)
	c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 2", "TRANSFER {0}l2 {0}a {2}a 4"), "*3 ok @0 *2 *3 ok @0 @3 *3 ok @0 @2")
	c.failOver(0)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 duplicate @0 @3")
	c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 2", "TRANSFER {0}l2 {0}a {2}a 4"), "-CHANNEL unconfirmed") // Not a token of shard 1.
	c.publishSplits()
	c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 2", "TRANSFER {0}l2 {0}a {2}a 4"), "*3 ok @0 *2 *3 ok @0 @3 *3 ok @0 @2")
}

func TestSlotsOfOneShardPayEachOtherAtOnceAfterASplit(t *testing.T) {
	c := newCluster(t)
	c.expect("TRANSFER {0}before {0}a {0b}a 1", "*3 ok @0 @0")
	c.split("{0}")
	c.expect("TRANSFER {0}after {0}a {0b}a 2", "*3 ok @3 @0")
	c.expect("TRANSFER {0b}after {0b}a {0}a 4", "*3 ok @0 @3")
	c.expect("TRANSFER {0}before {0}a {0b}a 1", "*3 duplicate @0 @0")
	c.expectBalances(101, 99, 100, 100)
}

func TestChildFinishesItsPaymentsWhileTheSourceAndAnotherShardAreDown(t *testing.T) {
	c := newCluster(t)
	c.isLost = func(channel.Delivery) bool { return true }
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
	c.expect("TRANSFER {0}waiting {0}a {2}a 2", "*2 pending @0")
	c.split("{0}")
	c.isLost = func(delivery channel.Delivery) bool { return delivery.Source == 0 || delivery.Destination != 1 }
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 duplicate @0 @1")
	c.expect("TRANSFER {0}queued {0}a {2}a 4", "*2 pending @3")
	c.isLost = nil
	c.run(5 * time.Second)
	c.expectBalances(93, 100, 101, 106)
	c.expectNothingInTransit()
}

func TestDelayedOriginOfATakeoverCreditsNothing(t *testing.T) {
	c := newCluster(t)
	delayed := c.delayDeliveries()
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
	c.split("{0}")
	c.isLost = func(delivery channel.Delivery) bool { return delivery.Source == 0 }
	c.run(time.Second)
	c.deliver(*delayed)
	c.expectBalances(99, 100, 101, 100)
}

// The destination loses a rejection that the child has refunded, and the source has yet to deliver the origin.
func TestSourceDecidesNoPaymentOfAMovedPayer(t *testing.T) {
	c := newCluster(t)
	c.isLost = func(delivery channel.Delivery) bool { return delivery.Source == 0 }
	c.expect("TRANSFER {0}p {0}a {1}late 1", "*2 pending @0")
	c.split("{0}")
	forceFailover := c.saveShard(1)
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}late 1", "-NOACCOUNT ...")
	forceFailover()
	c.expect("SET {1}late 0", "+OK")
	c.isLost = nil
	c.run(5 * time.Second)
	c.expect("GET {1}late", "0")
}

func TestRetryAfterARecoveryWaitsForThePayeesEarlierOwner(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(0)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @1")
	c.split("{1}")
	c.publishSplits()
	forceFailover()
	c.run(time.Second)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "-CHANNEL lost_debits")
	c.repairAll([]int{0, 1, 3})
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 duplicate @0 @3")
	c.expectBalances(99, 100, 101, 100)
}

func TestPaymentThatFollowedItsPayeeIsRestoredOnce(t *testing.T) {
	for _, order := range [][]int{{0, 1, 3}, {0, 3, 1}} {
		c := newCluster(t)
		c.split("{1}")
		forceFailover := c.saveShard(0)
		c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @3")
		c.publishSplits()
		forceFailover()
		c.repairAll(order)
		c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 duplicate @0 @3")
		c.expectBalances(99, 100, 101, 100)
		c.expectNothingInTransit()
	}
}

func TestSplitIsRefusedUntilTheChannelsAgreeAfterARecovery(t *testing.T) {
	for index, tag := range []string{"{0}", "{1}"} {
		c := newCluster(t)
		forceFailover := c.saveShard(index)
		c.expect("TRANSFER {0}p {0}a {1}a 1", "*3 ok @0 @1")
		c.run(time.Second)
		forceFailover()
		if c.run(time.Minute); c.trySplit(tag) == nil {
			t.Fatalf("shard=%d has split before the repair", index)
		}
		c.repairAll([]int{0, 1})
		c.split(tag)
		c.expectBalances(99, 100, 101, 100)
	}
}

// blockCredit returns a request whose promised credit of 1 to {1}a is blocked.
func (c *cluster) blockCredit() (request string) {
	request = formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2")
	c.isLost = dropTo(2)
	c.expect(request, "*3 pending @0 *0")
	c.expect(fmt.Sprint("SET {1}a ", math.MaxInt64), "+OK")
	c.isLost = nil
	c.run(5 * time.Second)
	c.expect(request, "*3 pending @0 *0")
	return request
}

func TestSplitIsRefusedWhileACreditIsBlocked(t *testing.T) {
	c := newCluster(t)
	c.blockCredit()
	if c.trySplit("{0}") == nil || c.trySplit("{1}") == nil {
		t.Fatal("a shard has split, although the credit is blocked")
	}
	c.expect("SET {1}a 100", "+OK")
	c.run(12 * time.Second)
	c.split("{0}", "{1}")
	c.expectBalances(97, 100, 101, 102)
}

func TestAmountThatWasBlockedAtAnImposedForkArrivesOnce(t *testing.T) {
	for index, tag := range []string{"{0}", "{1}"} {
		c := newCluster(t)
		request := c.blockCredit()
		forceFailovers := c.saveUnsplitShard(index)
		c.expect("SET {1}a 100", "+OK")
		c.run(12 * time.Second)
		c.split(tag)
		c.publishSplits()
		forceFailovers()
		c.repairAll([]int{0, 1, 2, 3})
		if index == 1 {
			c.expect(request, "*3 pending ...")
			c.expect("SET {1}a 100", "+OK")
			c.run(12 * time.Second)
		}
		c.expect(request, "*3 ok ...")
		c.expectBalances(97, 100, 101, 102)
		c.expectNothingInTransit()
	}
}

// The source has settled a credit that the payee's shard loses with its fork, while the payer's new owner still asks for it.
func TestTakeoverWaitsForTheReplayOfItsOrigin(t *testing.T) {
	c := newCluster(t)
	forceFailovers := c.saveUnsplitShard(1)
	c.isReceiptLost = dropTo(1)
	c.expect("TRANSFER {0}p {0}a {1}a 1", "*2 pending @0")
	c.isLost, c.isReceiptLost = func(delivery channel.Delivery) bool { return delivery.Source == 3 }, nil
	c.split("{0}", "{1}")
	c.publishSplits()
	c.run(5 * time.Second)
	forceFailovers()
	c.isLost = nil
	c.run(5 * time.Second)
	c.repairAll([]int{0, 1, 2, 3, 4})
	c.expectBalances(99, 100, 101, 100)
	c.expectNothingInTransit()
}

func TestCreditThatAForcedFailoverBlocksAgainIsPending(t *testing.T) {
	for _, splitTags := range [][]string{nil, {"{0}"}} {
		c := newCluster(t)
		group, lone := c.blockCredit(), "TRANSFER {0}p {0}a {1}a 4"
		forceFailover := c.saveShard(1)
		c.expect("SET {1}a 100", "+OK")
		c.run(12 * time.Second)
		c.expect(group, "*3 ok ...")
		c.expect(lone, "*3 ok @0 @1")
		c.run(time.Second)
		c.split(splitTags...)
		c.publishSplits()
		forceFailover()
		c.repairAll([]int{0, 1, 3})
		c.expect(group, "*3 pending ...")
		c.expect(lone, "*2 pending ...")
		c.expect("HGET {0}p status", "pending")
		c.expect("SET {1}a 100", "+OK")
		c.run(12 * time.Second)
		c.expect(group, "*3 ok ...")
		c.expect(lone, "*3 duplicate ...")
		c.expectBalances(93, 100, 105, 102)
	}
}
