package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/reconcile"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/command"
)

// A primary with a larger budget stands for release 0.5.0, which has accepted groups of any size.
func TestGroupThatExceedsAFrameIsRestoredInSteps(t *testing.T) {
	const count = 40
	c := newCluster(t)
	payer, id := "{0}"+strings.Repeat("x", 400), channel.ID{Destination: 1}
	request := c.prepareCaptures(payer, count, 1)
	forceFailover := c.saveShard(0)
	c.expect(request, "*3 ok ...")
	c.stepBudget = smallBudget
	forceFailover()
	c.run(time.Second)

	batches := c.readJournal(1, id, 0)
	c.commitRepair(0, command.NewRestoreCall, id, batches[0])
	interrupted, _ := command.NewRestoreCall(id, batches[1])
	c.shards[0].commit(interrupted)
	c.failOver(0)
	c.run(5 * time.Second)
	c.expect("HGET {0}c1 status", "pending")
	c.expect("GET {0}shop", "0")
	c.expect(request, "-CHANNEL lost_debits")

	c.repair(1)
	c.run(5 * time.Second)
	c.expect("MGET {0}shop "+payer, fmt.Sprintf("*2 %d %d", count-1, -count))
	c.expect("GET {1}shop", "1")
	c.expect(request, "*3 duplicate ...")
	c.expectNothingInTransit()
}

// A deposed primary of the destination has accepted a payment that its successor has rejected. Many rejections precede and follow it.
func TestReplayReadsOnlyTheRejectionsSinceACheckpoint(t *testing.T) {
	const earlierCount, laterCount = 1500, 400
	for version, maxVisitedCount := range map[shard.FormatVersion]int{shard.FormatVersion5: 2 * earlierCount, shard.FormatVersion6: earlierCount} {
		c := newCluster(t)
		c.shards[1].store.Version = version
		sendRejected := func(prefix string, count int) {
			for index := range count {
				c.debit("TRANSFER {0}%s%d {0}a {1}unknown 1 MINBALANCE -9999", prefix, index)
			}
		}
		sendRejected("earlier", earlierCount)
		c.failOver(0)
		c.events = nil // The next primary delivers them together.
		c.run(time.Second)

		c.debit("TRANSFER {0}first {0}a {1}first 1")
		sendRejected("later", laterCount)
		c.debit("TRANSFER {0}second {0}a {1}second 1 MINBALANCE -9999")
		loseDecisions := c.saveShard(1)
		c.expect("MSET {1}first 0 {1}second 0", "+OK")
		c.isReceiptLost = func(delivery channel.Delivery) bool {
			return len(delivery.Entries) > 0 || delivery.Previous.Number > earlierCount
		}
		c.events = nil
		c.failOver(0)
		c.run(time.Second)
		keepDeposedDecisions := c.saveShard(1)
		c.isReceiptLost = nil
		loseDecisions()
		c.run(15 * time.Second)
		c.expect("HGET {0}second status", "noaccount")
		keepDeposedDecisions()
		c.run(15 * time.Second)

		id, store := channel.ID{Destination: 1}, c.shards[1].store
		batches, unread := c.readJournal(0, id, earlierCount), reconcile.Range{After: earlierCount}
		for _, unread.Last = range []uint64{earlierCount + laterCount + 1, earlierCount + laterCount + 2} {
			taken, err := unread.Take(batches)
			if err != nil || len(taken) != 1 {
				t.Fatalf("batch_count=%d error=%v", len(taken), err)
			}
			store.VisitedCount = 0
			if c.commitRepair(1, command.NewReplayCall, id, taken[0]); store.VisitedCount > maxVisitedCount {
				t.Errorf("format_version=%d: a replay has visited_count=%d elements", version, store.VisitedCount)
			}
		}
		c.run(15 * time.Second)
		c.expect("MGET {1}first {1}second", "*2 0 0")
		c.expect("GET {0}a", "100")
		c.expectNothingInTransit()
	}
}
