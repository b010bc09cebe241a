package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

func TestReceiptOmitsBlockedCreditsThatTheSourceKnows(t *testing.T) {
	const count = 100
	c := newCluster(t)
	for index := range count {
		c.debit("%s", formatAtomic(fmt.Sprint(index), fmt.Sprintf("TRANSFER {0}l%d {0}a {1}a 1 MINBALANCE -999", index), fmt.Sprintf("TRANSFER {0}m%d {0}a {0b}a 1 MINBALANCE -999", index)))
	}
	c.shards[0].isStalled = true // The payee promises, and is then replaced.
	c.run(time.Second)
	c.expect("SET {1}a text", "+OK")
	c.shards[0].isStalled = false
	var last channel.Delivery
	c.isLost = func(delivery channel.Delivery) bool {
		if delivery.ID == (channel.ID{Destination: 1}) {
			last = delivery
		}
		return false
	}
	c.run(30 * time.Second)
	listedCount := len(c.deliver(last).Blocked)
	knownissuetest.ExpectFailure(t, last.Settled == 2*count && listedCount == count, "a receipt lists blocked_count=%d credits that are settled", listedCount)
}

// A primary with a larger budget stands for release 0.5.0, which has accepted groups of any size.
func TestHeirRestoresGroupThatExceedsAFrame(t *testing.T) {
	const child = shardCount
	c := newCluster(t)
	request := c.prepareCaptures("{0}"+strings.Repeat("x", 400), 40, 1)
	loseFork := c.saveUnsplitShard(0)
	c.expect(request, "*3 ok ...")
	c.split("{0}")
	c.publishSplits()
	loseFork()
	c.run(time.Second)
	loseRepair := c.saveShard(child)
	c.repairAll([]int{0, 1, 2, child})
	c.stepBudget = smallBudget
	loseRepair()

	id, store, maxWriteSize := channel.ID{Destination: 1}, c.shards[child].store, 0
	for _, lost := range c.listHeirLosses(id) {
		for _, batch := range c.readJournal(1, id, lost.After) {
			call, err := command.NewHeirRepairCall(*lost.Required, batch)
			if err != nil || store.ExecuteCall(call) != nil {
				t.Fatalf("repair the heir: error=%v", err)
			}
			maxWriteSize = max(maxWriteSize, store.Writes.Size())
		}
	}
	knownissuetest.ExpectFailure(t, maxWriteSize > 32*smallBudget, "the heir's repair has write_size=%d, and a frame %d bytes", maxWriteSize, 32*smallBudget)
}
