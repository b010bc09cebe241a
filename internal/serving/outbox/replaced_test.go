package outbox_test

import (
	"maps"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/serving/command/commandtest"
	"example.com/cascade/internal/serving/outbox"
)

// Shards 0 and 1 have a forced failover with a false --confirm-stopped, and each new primary reaches only the
// other shard's old one. The old destination lacks the payee, so it would reject what the new one would credit.
func TestGroupIsPaidOnceIfReplacedVotersOfBothShardsKeepRunning(t *testing.T) {
	request := formatAtomic("legs", "TRANSFER {0}l1 {0}a {1}opened 1", "TRANSFER {0}l2 {0}a {1}a 2")
	for _, order := range [][]int{{0, 1}, {1, 0}} {
		for _, hasOldRoutes := range []bool{false, true} {
			c := newCluster(t)
			c.isLost = dropTo(1)
			c.expect(request, "*3 pending @0 *0")
			c.replaced = []*testShard{c.shards[0], c.shards[1]}
			published := map[int]gtid.Epoch{0: c.shards[0].store.Next.Epoch, 1: c.shards[1].store.Next.Epoch}
			oldRoutes := maps.Clone(published)
			for _, index := range order {
				c.saveShard(index)()
				published[index], c.replaced[index].isStalled = c.shards[index].store.Next.Epoch, false
				if c.shards[index].publishedEpochs = maps.Clone(published); hasOldRoutes {
					c.shards[index].publishedEpochs = oldRoutes
				}
			}
			c.expect("SET {1}opened 0", "+OK")
			c.isLost, c.getReceiver = nil, func(sender *testShard, destination int) *testShard {
				if destination == 1 && sender == c.shards[0] {
					return c.replaced[1]
				}
				return c.shards[destination]
			}
			c.run(10 * time.Second)
			isDeclined := c.send(request)[0] == '-'

			c.replaced, c.getReceiver = nil, nil
			c.shards[0].publishedEpochs, c.shards[1].publishedEpochs = published, published
			c.run(11 * time.Second)
			c.repair(1)
			c.run(5 * time.Second)
			if isDeclined {
				c.expect(request, "-EXECABORT ...")
				c.expectBalances(100, 100, 100, 100)
			} else {
				c.expect(request, "*3 ok ...")
				c.expectBalances(97, 100, 102, 100)
			}
			c.expect("TRANSFER {0}new {0}a {1}a 1", "*3 ok @0 @1")
		}
	}
}

// A deposed primary's storage can have its successor's entries. Its delivery of one could be older than the debit.
func TestDispatcherDeliversNoEntryOfALaterPrimary(t *testing.T) {
	c := newCluster(t)
	c.isLost = dropTo(1)
	c.expect("TRANSFER {0}own {0}a {1}a 1", "*2 pending @0")
	c.failOver(0)
	c.shards[0].dispatcher.Tick(c.now)
	survey := c.events[len(c.events)-1]
	c.events = nil
	survey()
	if _, err := (&commandtest.Connection{Store: c.shards[0].store}).Execute(strings.Fields(tags.Replace("TRANSFER {0}later {0}a {1}a 2"))...); err != nil {
		t.Fatal(err)
	}
	c.isLost = nil
	c.run(outbox.TickInterval)
	c.expect("GET {1}a", "101")
}
