package outbox_test

import (
	"fmt"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

// blockCredits returns the requests of count groups, whose credits to {1}a and {1}b are blocked in turn.
func (c *cluster) blockCredits(count int) (requests []string) {
	c.expect("SET {1}b 0", "+OK")
	for index := range count {
		payee := []string{"{1}a", "{1}b"}[index%2]
		requests = append(requests, formatAtomic(fmt.Sprint(index), fmt.Sprintf("TRANSFER {0}l%d {0}a %s 1 MINBALANCE -999", index, payee), fmt.Sprintf("TRANSFER {0}m%d {0}a {0b}a 1 MINBALANCE -999", index)))
		c.debit("%s", requests[index])
	}
	c.shards[0].isStalled = true // The payees promise, and are then replaced.
	c.run(time.Second)
	c.expect("MSET {1}a text {1}b text", "+OK")
	c.shards[0].isStalled = false
	return requests
}

func TestReceiptOmitsBlockedCreditsThatTheSourceKnows(t *testing.T) {
	const count = 100
	c := newCluster(t)
	c.blockCredits(count)
	var last channel.Delivery
	c.isLost = func(delivery channel.Delivery) bool {
		if delivery.ID == (channel.ID{Destination: 1}) {
			last = delivery
		}
		return false
	}
	c.run(30 * time.Second)
	source, destination := c.shards[0].store, c.shards[1].store
	source.VisitedCount, destination.VisitedCount = 0, 0
	if listedCount := len(c.deliver(last).Blocked); last.Settled != 2*count || listedCount > 0 || destination.VisitedCount >= count {
		t.Errorf("a receipt after settled=%d has blocked_count=%d and visited_count=%d, expected none", last.Settled, listedCount, destination.VisitedCount)
	}
	c.expect("SET {1}c 0", "+OK")
	if c.expect("TRANSFER {0}p {0}a {1}c 1 MINBALANCE -999", "*3 ok ..."); source.VisitedCount >= count {
		t.Errorf("a payment beside blocked_count=%d credits has visited_count=%d on its source", count, source.VisitedCount)
	}
	last.KnownBlocked = channel.BlockedVersion{} // As from a new primary, or one of release 0.5.0.
	if listedCount := len(c.deliver(last).Blocked); listedCount != count {
		t.Errorf("blocked_count=%d for a source that knows none, expected %d", listedCount, count)
	}
}

func TestSourceLearnsOfEachChangeAmongBlockedCredits(t *testing.T) {
	for _, failedShard := range []int{0, 1, 2} {
		c := newCluster(t)
		requests := c.blockCredits(2)
		c.run(30 * time.Second)
		c.expect(requests[0], "*3 pending ...")
		c.failOver(failedShard)
		c.run(30 * time.Second)
		c.expect("SET {1}a 0", "+OK")
		c.run(15 * time.Second)
		c.expect(requests[0], "*3 ok ...")
		c.expect(requests[1], "*3 pending ...")
		c.expect("SET {1}b 0", "+OK")
		c.run(15 * time.Second)
		c.expect(requests[1], "*3 ok ...")
	}
}
