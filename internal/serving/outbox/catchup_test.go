package outbox_test

import (
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/hashslot"
	"example.com/cascade/internal/serving/command"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/outbox"
)

// laggingShard is a primary whose storage, and whose reports of commits, a test can hold back.
type laggingShard struct {
	*testShard
	// applied, if set, answers the reads.
	applied    *commandtest.Store
	callCounts map[string]int
	// heldResults collects those of calls while isHolding.
	isHolding   bool
	heldResults []func()
}

// startLaggingPrimary replaces the primary of shard 0.
func (c *cluster) startLaggingPrimary() *laggingShard {
	c.failOver(0)
	c.events = nil
	s := &laggingShard{testShard: c.shards[0], callCounts: map[string]int{}}
	s.dispatcher = outbox.NewDispatcher(outbox.Options{Epoch: s.store.Next.Epoch, GetSlots: func() *hashslot.Map { return c.routedSlots }, Effects: s})
	return s
}

func (s *laggingShard) Execute(call *command.Call, done func(isCommitted bool)) {
	switch s.callCounts[call.Name()]++; {
	case !call.IsWrite() && s.applied != nil:
		s.cluster.schedule(func() { done(s.applied.ExecuteCall(call) == nil) })
	case s.isHolding:
		s.testShard.Execute(call, func(isCommitted bool) { s.heldResults = append(s.heldResults, func() { done(isCommitted) }) })
	default:
		s.testShard.Execute(call, done)
	}
}

func TestNewPrimaryDeliversEntriesThatItsStorageLacks(t *testing.T) {
	c := newCluster(t)
	applied := c.shards[0].store.Clone()
	c.debit("TRANSFER {0}p {0}a {1}a 1")
	c.startLaggingPrimary().applied = applied
	c.run(outbox.TickInterval)
	c.expect("GET {1}a", "101")
}

func TestNewPrimaryLoadsOnlyTheEntriesOfItsPredecessor(t *testing.T) {
	c := newCluster(t)
	c.debit("TRANSFER {0}p {0}a {1}a 1")
	s := c.startLaggingPrimary()
	s.applied = s.store.Clone()
	for index := range 10 {
		c.debit("TRANSFER {0}p%d {0}a {1}a 1", index)
	}
	c.run(outbox.TickInterval)
	if c.expect("GET {1}a", "111"); s.callCounts["cascade.load"] != 1 {
		t.Errorf("load_count=%d, expected 1", s.callCounts["cascade.load"])
	}
}

func TestSettlementDoesNotWaitForTheCommitOfAnEarlierOne(t *testing.T) {
	c := newCluster(t)
	s := c.startLaggingPrimary()
	c.run(time.Second)
	s.isHolding = true
	for index := range 3 {
		c.debit("TRANSFER {0}p%d {0}a {1}unknown 1", index)
		c.run(outbox.TickInterval)
	}
	c.expect("GET {0}a", "100")
	for index := range s.heldResults {
		s.heldResults[len(s.heldResults)-1-index]()
	}
	s.isHolding = false
	c.expect("TRANSFER {0}next {0}a {1}a 1", "*3 ok @0 @1")
	c.expectNothingInTransit()
}

func TestSlowDestinationGetsFewerDeliveries(t *testing.T) {
	const tickCount, paymentsPerTick = 40, 2
	c := newCluster(t)
	c.expect("TRANSFER {0}fast {0}a {1}a 1", "*3 ok @0 @1")
	deliveryCount := 0
	c.receiptDelay, c.isLost = tickCount*outbox.TickInterval, func(delivery channel.Delivery) bool {
		deliveryCount += min(len(delivery.Entries), 1)
		return false
	}
	// The first receipts arrive in the second round.
	for round, maxDeliveryCount := range []int{tickCount + 3, tickCount / 4} {
		deliveryCount = 0
		for index := range tickCount * paymentsPerTick {
			if c.debit("TRANSFER {0}p%d-%d {0}a {1}a 1 MINBALANCE -999", round, index); index%paymentsPerTick == paymentsPerTick-1 {
				c.run(outbox.TickInterval)
			}
		}
		if deliveryCount > maxDeliveryCount {
			t.Errorf("round=%d has delivery_count=%d, expected at most %d", round, deliveryCount, maxDeliveryCount)
		}
	}
	c.run(5 * outbox.TickInterval)
	c.expect("GET {1}a", "261")
}
