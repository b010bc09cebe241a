package outbox_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

var allShards = []int{0, 1, 2, 3, 4}

// loseFork makes payments to and from {1}, gives that tag to a new shard for each of splitTags, and takes shard 1 and those back to before the payments.
func (c *cluster) loseFork(splitTags ...string) {
	forceFailovers := c.saveUnsplitShard(1)
	c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 ok @0 @1")
	c.expect("TRANSFER {0}q {0}a {1}a 20", "*3 ok @0 @1")
	c.expect("TRANSFER {1}r {1}a {2}a 4", "*3 ok @1 @2")
	c.run(time.Second)
	c.split(splitTags...)
	c.publishSplits()
	forceFailovers()
	c.run(time.Second)
}

// Second forced failovers lose the repair of each set of shards among the source and its descendants.
func TestRepairOfChildIsRepeatedAfterItsSecondForcedFailover(t *testing.T) {
	t.Parallel()
	for _, splitTags := range [][]string{{"{1}"}, {"{1}", "{1}"}} {
		family := []int{1, 3, 4}[:1+len(splitTags)]
		for mask := 1; mask < 1<<len(family); mask++ {
			t.Run(fmt.Sprintf("%s mask=%b", strings.Join(splitTags, " "), mask), func(t *testing.T) {
				c := newCluster(t)
				c.loseFork(splitTags...)
				var forceFailovers []func()
				for bit, index := range family {
					if mask>>bit&1 == 1 {
						forceFailovers = append(forceFailovers, c.saveShard(index))
					}
				}
				c.repairAll(allShards)
				c.expectBalances(70, 100, 126, 104)
				for _, forceFailover := range forceFailovers {
					forceFailover()
				}
				if c.run(30 * time.Second); mask>>len(splitTags) == 1 { // The payer's owner has lost the debit.
					c.expect("TRANSFER {1}r {1}a {2}a 4", "-CHANNEL ...")
					c.expect("TRANSFER {1}new {1}a {0}a 1", "-CHANNEL imposed_split")
				}
				c.repairAll(allShards)
				c.expect("TRANSFER {1}r {1}a {2}a 4", "*3 duplicate ...")
				c.expect("TRANSFER {1}new {1}a {0}a 1", "*3 ok ...")
				c.run(time.Second)
				c.expectBalances(71, 100, 125, 104)
				c.expectNothingInTransit()
			})
		}
	}
}

// The child loses the first batch of its repair, and then gets the second.
func TestHeirRefusesBatchAfterOneThatItHasLost(t *testing.T) {
	c, id := newCluster(t), channel.ID{Source: 0, Destination: 1}
	c.loseFork("{1}")
	forceFailover := c.saveShard(3)
	c.repairChannel(0, 1)
	forceFailover()
	lost := c.listHeirLosses(id)[0]
	call, err := command.NewHeirRepairCall(*lost.Required, c.readJournal(1, id, lost.After+1)[0])
	if err != nil {
		t.Fatal(err)
	}
	if err := c.shards[3].commit(call).Err; !errors.Is(err, command.ErrBatchMismatch) {
		t.Errorf("error=%v, expected %v", err, command.ErrBatchMismatch)
	}
	c.repairAll(allShards)
	c.expectBalances(70, 100, 126, 104)
}

// After the repair, the source loses it, and the payer's shard loses its debits or only their settlement. The last heir is slow to answer.
func TestCreditsThatOnlyAnHeirHasArePaidOnce(t *testing.T) {
	t.Parallel()
	for index := range 4 {
		keepsDebit, splitTags := index%2 == 1, []string{"{1}", "{1}"}[:1+index/2]
		t.Run(fmt.Sprintf("keeps_debit=%t %s", keepsDebit, splitTags), func(t *testing.T) {
			c := newCluster(t)
			forceFailovers, losePayment := c.saveUnsplitShard(1), c.saveShard(0)
			c.isLost = dropTo(1)
			if c.expect("TRANSFER {0}p {0}a {1}a 10", "*2 pending @0"); keepsDebit {
				losePayment = c.saveShard(0)
			}
			c.isLost = nil
			c.run(5 * time.Second)
			c.split(splitTags...)
			c.publishSplits()
			forceFailovers()
			heir, secondFailovers := len(c.shards)-1, []func(){losePayment, c.saveShard(1)}
			if heir > 3 {
				secondFailovers = append(secondFailovers, c.saveShard(3))
			}
			c.repairAll(allShards)
			for _, forceFailover := range secondFailovers {
				forceFailover()
			}
			for _, c.isLost = range []func(channel.Delivery) bool{func(d channel.Delivery) bool { return d.Source == 1 && d.Destination == heir }, nil} {
				c.run(15 * time.Second)
				c.send("TRANSFER {0}p {0}a {1}a 10")
				c.expect("GET {1}a", "110")
			}
			c.repairAll(allShards)
			c.expect("TRANSFER {0}p {0}a {1}a 10", "*3 duplicate ...")
			c.expect("TRANSFER {0}q {0}a {1}a 1", "*3 ok ...")
			c.run(time.Second)
			c.expectBalances(89, 100, 111, 100)
			c.expectNothingInTransit()
		})
	}
}
