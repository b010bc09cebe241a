package outbox_test

import (
	"strings"
	"testing"
	"time"
)

// lostLegs are a leg that its destination keeps, one to a shard that loses it too, and one within the payer's shard.
var lostLegs = []string{"TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}opened 2", "TRANSFER {0}l3 {0}a {0b}a 4"}

// loseGroup pays lostLegs, and then takes the shards 0 and 2 back to before that. It returns a function that takes shard 0 back again.
func (c *cluster) loseGroup() (loseDebits func()) {
	loseDebits, loseCredit := c.saveShard(0), c.saveShard(2)
	c.expect("SET {2}opened 0", "+OK")
	c.expect(formatAtomic("legs", lostLegs...), "*3 ok ...")
	loseDebits()
	loseCredit()
	c.run(2 * time.Second)
	return loseDebits
}

func (c *cluster) expectLostLegsPaidOnce() {
	c.Helper()
	c.expectBalances(93, 104, 101, 100)
	c.expect("GET {2}opened", "2")
	c.expect(formatAtomic("legs", lostLegs...), "*3 duplicate ...")
	for _, leg := range lostLegs {
		c.expect(leg, "*3 duplicate ...")
	}
	c.expectNothingInTransit()
}

func TestRepairSkipsLegsThatRetriesHavePaid(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		c := newCluster(t)
		loseDebits := c.loseGroup()
		c.expect("SET {2}opened 0", "+OK")
		if isPending {
			c.isLost = dropTo(2)
		}
		c.expect(lostLegs[0], "-CHANNEL lost_debits")
		c.send(lostLegs[1])
		c.expect(lostLegs[2], "*3 ok @0 @0")
		c.expect(formatAtomic("legs", lostLegs...), "-CHANNEL lost_debits") // A CONFLICT would be stored.
		c.repair(1)
		c.expect("GET {0}a", "93")
		if reply := c.send(formatAtomic("legs", lostLegs...)); !strings.HasPrefix(reply, "*3 pending") {
			t.Fatalf("reply=%q before the restored group is released, expected pending", reply)
		}
		c.isLost = nil
		c.run(15 * time.Second)
		c.expectLostLegsPaidOnce()
		loseDebits()
		c.repairAll([]int{0, 1, 2})
		c.expectLostLegsPaidOnce()
	}
}

func TestRestoredGroupPaysALegWhoseRetryIsRefunded(t *testing.T) {
	for _, isPending := range []bool{false, true} {
		for _, destinations := range [][]int{{1, 2}, {2, 1}} {
			c := newCluster(t)
			loseDebits := c.loseGroup()
			if isPending {
				c.isLost = dropTo(2)
			}
			c.send(lostLegs[1])
			c.repair(1)
			c.run(5 * time.Second)
			c.isLost = nil
			c.run(15 * time.Second)
			c.expectLostLegsPaidOnce()
			loseDebits()
			c.run(2 * time.Second)
			for _, destination := range destinations {
				c.repair(destination)
				c.run(5 * time.Second)
			}
			c.expectLostLegsPaidOnce()
		}
	}
}

func TestRestoreOverridesTheFalseConditionOfADeposedPrimary(t *testing.T) {
	request := strings.Replace(formatAtomic("order", "TRANSFER {0}p {0}a {1}a 10"), " DO", " XX {0}ready DO", 1)
	c := newCluster(t)
	electSuccessor := c.saveShard(0)
	c.expect(request, "-CONDITION ...")
	forceFailover := c.saveShard(0)
	electSuccessor()
	c.run(time.Second)
	c.expect("SET {0}ready 1", "+OK")
	c.expect(request, "*3 ok ...")
	forceFailover()
	c.run(time.Second)
	c.expect(request, "-CHANNEL lost_debits")
	c.repair(1)
	c.run(5 * time.Second)
	c.expect(request, "*3 duplicate ...")
	c.expectBalances(90, 100, 110, 100)
}
