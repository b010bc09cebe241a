package outbox_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/serving/command"
)

func (c *cluster) listWarnings(index int) (warnings channel.RepairWarnings) {
	for cursor, isDone := []byte(nil), false; !isDone; isDone = len(cursor) == 0 {
		page := c.shards[index].commit(command.NewRepairWarningsCall(cursor)).Warnings
		warnings.Append(page.RepairWarnings)
		cursor = page.Next
	}
	return warnings
}

func (c *cluster) expectOverdrafts(index int, expected ...channel.Overdraft) {
	c.Helper()
	for position := range expected {
		expected[position].Account = tags.Replace(expected[position].Account)
	}
	if actual := c.listWarnings(index).Overdrafts; !slices.Equal(actual, expected) {
		c.Fatalf("shard=%d has overdrafts=%v, expected %v", index, actual, expected)
	}
}

func TestRepairWarnsOfAnOverdraftBehindAHold(t *testing.T) {
	c := newCluster(t)
	for _, account := range []string{"{0}bank CURRENCY EUR FLOOR -1000", "{0}payer CURRENCY EUR", "{1}shop CURRENCY EUR"} {
		c.expect("ACCOUNT.OPEN "+account, "*2 ok ...")
	}
	c.expect("TRANSFER {0}deposit {0}bank {0}payer 100", "*2 ok @0")
	forceFailover := c.saveShard(0)
	c.expect("TRANSFER {0}p {0}payer {1}shop 100", "*3 ok @0 @1")
	c.expect("TRANSFER {0}q {0}bank {1}shop 1", "*3 ok @0 @1") // It stays above its floor.
	forceFailover()
	c.run(time.Second)
	c.expect("HOLD {0}hold {0}payer 100 TIMEOUT 600000", "*2 ok @0")
	c.repairAll(allShards)
	c.failOver(0)
	c.expectOverdrafts(0, channel.Overdraft{Account: "{0}payer", Balance: 0, Available: -100})
}

func TestRepairWarnsOfNoOverdraftThatItsLaterStepsEnd(t *testing.T) {
	c := newCluster(t)
	forceFailover := c.saveShard(0)
	c.expect("TRANSFER {0}refunded {0}a {1}unknown 100", "-NOACCOUNT ...")
	c.expect("TRANSFER {2}deposit {2}a {0}a 50", "*3 ok @2 @0")
	c.expect("TRANSFER {0}p {0}a {1}a 150", "*3 ok @0 @1")
	forceFailover()
	c.run(time.Second)
	c.repairAll(allShards)
	c.expectBalances(0, 100, 250, 50)
	c.expectOverdrafts(0)
}

func TestRepairWarnsOfAPayeeThatHasSpentAReversedCredit(t *testing.T) {
	c := newCluster(t)
	electSuccessor := c.saveShard(1)
	c.expect("SET {1}deposed 0", "+OK")
	c.isReceiptLost = dropTo(1)
	c.expect("TRANSFER {0}refunded {0}a {1}deposed 20", "*2 pending @0")
	forceFailover := c.saveShard(1)
	electSuccessor()
	c.isReceiptLost = nil
	c.run(15 * time.Second)
	forceFailover()
	c.expect("TRANSFER {1}spent {1}deposed {1}a 20", "*2 ok @1")
	c.run(11 * time.Second)
	c.repair(1)
	c.expectOverdrafts(1, channel.Overdraft{Account: "{1}deposed", Balance: -20, Available: -20})
}

func TestRepairListsEveryOverdraftOfItsRecovery(t *testing.T) {
	c := newCluster(t)
	for round, accountCount := range []int{1, 600} {
		forceFailover := c.saveShard(0)
		var expected []channel.Overdraft
		for index := range accountCount {
			account := fmt.Sprintf("{0}r%d-%03d", round, index)
			c.expect("SET "+account+" 1", "+OK")
			c.expect("TRANSFER "+account+"p "+account+" {1}a 1", "*3 ok @0 @1")
			expected = append(expected, channel.Overdraft{Account: account, Balance: -1, Available: -1})
		}
		forceFailover()
		c.run(time.Second)
		c.repairAll(allShards)
		c.expectOverdrafts(0, expected...)
	}
}
