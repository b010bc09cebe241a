package outbox_test

import (
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/gtid"
	"example.com/cascade/internal/model/writeset"
	"example.com/cascade/internal/serving/command"
)

func (c *cluster) recordCredits() *[]string { return c.recordSteps("credited", "") }

// recordSteps returns the list to which the keys of all later lines with status and reason of every shard's feed are added.
func (c *cluster) recordSteps(status, reason string) *[]string {
	keys := new([]string)
	c.onCommit = func(s *testShard) {
		var writes []writeset.Write
		for iterator := writeset.NewIterator(s.store.Pending()); iterator.Next(); {
			writes = append(writes, iterator.Write)
		}
		var changes command.Changes
		if err := changes.Decode(writes); err != nil {
			c.Fatal(err)
		}
		for _, payment := range changes.Payments {
			if payment.Status == status && payment.Reason == reason {
				*keys = append(*keys, string(payment.Key[len("{a}"):]))
			}
		}
	}
	return keys
}

func (c *cluster) expectCredits(actual *[]string, expected ...string) {
	c.Helper()
	if !slices.Equal(slices.Sorted(slices.Values(*actual)), expected) {
		c.Fatalf("the feeds have credited=%q, expected %q", *actual, expected)
	}
}

func TestFeedsCreditOnceAfterAnImposedFork(t *testing.T) {
	for _, splitTags := range [][]string{{"{1}"}, {"{1}", "{1}"}} {
		c := newCluster(t)
		c.loseFork(splitTags...)
		credited := c.recordCredits()
		c.repairAll(allShards)
		c.expectBalances(70, 100, 126, 104)
		c.expectCredits(credited, "p", "q")
	}
}

func TestFeedShowsABlockedCreditOnceItArrives(t *testing.T) {
	for _, tag := range []string{"{0b}", "{1}"} {
		c := newCluster(t)
		credited := c.recordCredits()
		c.isLost = dropTo(2)
		c.expect(formatAtomic("legs", "TRANSFER {0}l1 {0}a "+tag+"a 1", "TRANSFER {0}l2 {0}a {2}a 2"), "*3 pending @0 *0")
		c.expect("SET "+tag+"a text", "+OK")
		c.isLost = nil
		c.run(time.Minute)
		c.expectCredits(credited, "l2")
		c.expect("SET "+tag+"a 5", "+OK")
		c.run(15 * time.Second)
		c.expectCredits(credited, "l1", "l2")
	}
}

func TestFeedShowsABlockedRefundOnceItArrives(t *testing.T) {
	for _, request := range []string{"TRANSFER {0}p {0}a {1}unknown 1", formatAtomic("legs", "TRANSFER {0}p {0}a {1}unknown 1", "TRANSFER {0}q {0}a {2}a 2")} {
		c := newCluster(t)
		refunded := c.recordSteps("refunded", "noaccount")
		c.debit("%s", request)
		c.expect("SET {0}a text", "+OK")
		c.run(time.Minute)
		c.expectCredits(refunded)
		c.expect("SET {0}a 5", "+OK")
		c.run(15 * time.Second)
		c.expectCredits(refunded, "p")
		c.expect("HGET {0}p status", "noaccount")
	}
}

// The source's survivor has crashed before its storage first flushed, and executes before that has applied a frame.
func TestHeirWaitsForASourceWhoseStorageHasAppliedNothing(t *testing.T) {
	c := newCluster(t)
	forceFailovers := c.saveUnsplitShard(1)
	c.expect("TRANSFER {1}r {1}a {2}a 4", "*3 ok @1 @2")
	c.split("{1}")
	c.publishSplits()
	forceFailovers()
	history := c.shards[1].history
	c.shards[1].history = gtid.Set{}
	c.run(5 * time.Second)
	c.shards[1].history = history
	c.expect("TRANSFER {1}r {1}a {2}a 4", "-CHANNEL ...")
	c.repairAll(allShards)
	c.expect("TRANSFER {1}r {1}a {2}a 4", "*3 duplicate ...")
	c.expectBalances(100, 100, 96, 104)
}
