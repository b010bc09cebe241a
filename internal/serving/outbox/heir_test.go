package outbox_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/control/reconcile"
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
				if err := c.checkInheritedCredits(len(c.shards) - 1); err != nil {
					t.Error(err)
				}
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
	call, err := command.NewHeirRepairCall(lost.Required, c.readJournal(1, id, lost.After+1)[0])
	if err != nil {
		t.Fatal(err)
	}
	if err := c.shards[3].commit(call).Err; !errors.Is(err, command.ErrBatchMismatch) {
		t.Errorf("error=%v, expected %v", err, command.ErrBatchMismatch)
	}
	c.repairAll(allShards)
	c.expectBalances(70, 100, 126, 104)
}

func (c *cluster) checkInheritedCredits(heir int) (err error) {
	for _, applied := range reconcile.SelectInheritedCredits(heir, c.readChannels(heir)) {
		err = errors.Join(err, reconcile.CheckInheritedCredits(heir, applied, c.readCut(applied.ID)))
	}
	return err
}

// loseBothEndsAfterRepair leaves shard 3 with the only trace of the payments from {0}.
func (c *cluster) loseBothEndsAfterRepair() {
	forcePayerFailover := c.saveShard(0)
	c.loseFork("{1}")
	forceSourceFailover := c.saveShard(1)
	c.repairAll(allShards)
	forcePayerFailover()
	forceSourceFailover()
	c.repairAll(allShards)
}

func TestAuditReportsCreditsThatOnlyAnHeirHas(t *testing.T) {
	c := newCluster(t)
	c.loseBothEndsAfterRepair()
	const expected = "shard=3 has credits from the entries after number=0 up to number=2 of channel=0->1"
	if err := c.checkInheritedCredits(3); err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error=%v, expected %q", err, expected)
	}
}
