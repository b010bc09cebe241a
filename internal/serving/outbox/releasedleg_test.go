package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
)

// Each request makes the payments that its name lists.
var releasedLegRequests = map[string]string{
	"1":   "TRANSFER {0}l1 {0}a {1}a 1",
	"2":   "TRANSFER {0}l2 {0}a {2}a 2",
	"1f":  formatAtomic("1f", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}fee {0}a {0b}a 4"),
	"12":  formatAtomic("12", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2"),
	"12f": formatAtomic("12f", "TRANSFER {0}l1 {0}a {1}a 1", "TRANSFER {0}l2 {0}a {2}a 2", "TRANSFER {0}fee {0}a {0b}a 4"),
}

func hasPromisedCredit(delivery channel.Delivery) bool {
	for entry := range delivery.Entries.List() {
		if entry.Kind == channel.KindPromisedCredit {
			return true
		}
	}
	return false
}

// abandonReleasedGroup makes a forced failover of shard 0 that loses request, an ATOMIC
// with released but undelivered legs. It returns a second one, back to that history.
func (c *cluster) abandonReleasedGroup(request string) (returnToGroup func()) {
	c.Helper()
	loseGroup := c.saveShard(0)
	c.isLost = hasPromisedCredit
	c.expect(request, "*3 pending @0 *0")
	if held := c.readChannels(0).Held; held != (channel.Held{}) {
		c.Fatalf("held=%+v, expected a released group", held)
	}
	returnToGroup = c.saveShard(0)
	loseGroup()
	c.isLost = nil
	c.repairAll([]int{0, 1, 2})
	return returnToGroup
}

// expectPaidOnce takes the names of releasedLegRequests.
func (c *cluster) expectPaidOnce(names ...string) {
	c.Helper()
	getAmount := func(payment string, amount int64) int64 {
		if strings.Contains(strings.Join(names, ""), payment) {
			return amount
		}
		return 0
	}
	first, second, fee := getAmount("1", 1), getAmount("2", 2), getAmount("f", 4)
	for _, name := range names {
		if reply := c.send(releasedLegRequests[name]); !strings.HasPrefix(reply, "*3 ok ") && !strings.HasPrefix(reply, "*3 duplicate ") {
			c.Fatalf("request=%s has reply=%q after the repair", name, reply)
		}
	}
	c.expectBalances(100-first-second-fee, 100+fee, 100+first, 100+second)
	c.expectNothingInTransit()
}

func TestRepairPaysReleasedLegOnceAfterItsRetry(t *testing.T) {
	for _, abandoned := range []string{"1f", "12", "12f"} {
		for _, retries := range [][]string{{"1f"}, {"12"}, {"12f"}, {"1"}, {"2", "1"}, {"2", "1f"}} {
			for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}} {
				t.Run(fmt.Sprint(abandoned, retries, order), func(t *testing.T) {
					c := newCluster(t)
					returnToGroup := c.abandonReleasedGroup(releasedLegRequests[abandoned])
					for _, name := range retries {
						c.expect(releasedLegRequests[name], "*3 ok ...")
					}
					// The second return repeats the repair, from the same journals and the entries that the first has added.
					for range 2 {
						returnToGroup()
						c.run(time.Second)
						c.repairAll(order)
						c.expectPaidOnce(append(retries, abandoned)...)
					}
				})
			}
		}
	}
}

// The retry has another channel than the released leg, which stays in its channel while the deliveries to shard 1 are dropped.
func TestRepairPaysReleasedLegOnceAfterItsPayeeHasMoved(t *testing.T) {
	for _, retry := range []string{"1f", "12f", "1"} {
		for _, droppedShard := range []int{1, 2} {
			t.Run(fmt.Sprint(retry, "/", droppedShard), func(t *testing.T) {
				c := newCluster(t)
				returnToGroup := c.abandonReleasedGroup(releasedLegRequests["1f"])
				c.split("{1}")
				c.publishSplits()
				c.run(time.Second)
				c.expect(releasedLegRequests[retry], "*3 ok ...")
				returnToGroup()
				c.isLost = dropTo(droppedShard)
				c.run(time.Second)
				c.repair(3)
				c.isLost = nil
				c.repairAll([]int{0, 1, 2, 3})
				c.expectPaidOnce(retry, "1f")
			})
		}
	}
}

// The group of the retry is restored in steps, and holds none of the legs that it is restored from.
func TestRepairPaysReleasedLegOnceAfterItsRetryInLargeGroup(t *testing.T) {
	c := newCluster(t)
	returnToGroup := c.abandonReleasedGroup(releasedLegRequests["12"])
	c.expect(releasedLegRequests["12f"], "*3 ok ...")
	c.stepBudget = 64
	returnToGroup()
	c.run(time.Second)
	c.repairAll([]int{0, 1, 2})
	c.expectPaidOnce("12f", "12")
}

// The group has paid its fee, so its leg must not take the refund of the retry.
func TestReleasedLegIsPaidAfterItsRetryWasRefunded(t *testing.T) {
	c := newCluster(t)
	returnToGroup := c.abandonReleasedGroup(releasedLegRequests["1f"])
	c.expect("DEL {1}a", ":1")
	c.expect(releasedLegRequests["1"], "-NOACCOUNT ...")
	c.expect("SET {1}a 100", "+OK")
	returnToGroup()
	c.run(time.Second)
	c.repairAll([]int{0, 1, 2})
	c.expectPaidOnce("1f", "1")
}
