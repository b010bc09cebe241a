package outbox_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/model/channel"
	"example.com/cascade/internal/model/shard"
	"example.com/cascade/internal/serving/outbox"
)

func formatFeePayment(index int, payee, options string) string {
	return formatAtomic(fmt.Sprint(index), fmt.Sprintf("TRANSFER {0}p%d {0}a %s 2 MINBALANCE -99999 %s", index, payee, options), fmt.Sprintf("TRANSFER {0}f%d {0}a {2}a 1 MINBALANCE -99999", index))
}

func TestSettlementLooksUpFewElementsForEachGroup(t *testing.T) {
	const groupCount, maxReadsPerGroup = 200, 2
	c := newCluster(t)
	for index := range groupCount {
		c.debit("%s", formatFeePayment(index, "{1}a", ""))
	}
	store := c.shards[0].store
	store.UnpredictedReadCount = 0
	c.run(time.Second)
	if store.UnpredictedReadCount > maxReadsPerGroup*groupCount {
		t.Errorf("read_count=%d for group_count=%d, expected at most %d each", store.UnpredictedReadCount, groupCount, maxReadsPerGroup)
	}
	c.expectBalances(100-3*groupCount, 100, 100+2*groupCount, 100+groupCount)
}

func TestReceiptsReadNoRejectionAgain(t *testing.T) {
	const paymentCount = 100
	c := newCluster(t)
	c.shards[0].isStalled = true
	store := c.shards[1].store
	store.VisitedCount = 0
	for index := range paymentCount {
		c.debit("TRANSFER {0}p%d {0}a {1}unknown 1", index)
		c.run(outbox.TickInterval)
	}
	if _, inbound := c.readEnds(1); inbound.LastRejection != paymentCount || store.VisitedCount > paymentCount {
		t.Errorf("visited_count=%d for rejection_count=%d, expected at most %d for as many", store.VisitedCount, inbound.LastRejection, paymentCount)
	}
	c.shards[0].isStalled = false
	c.run(time.Second)
	c.expectBalances(100, 100, 100, 100)
}

func TestPromisedCreditRepeatsNoFieldFromFormatVersion6(t *testing.T) {
	memo := strings.Repeat("m", 100)
	for version, expectedCount := range map[shard.FormatVersion]int{shard.FormatVersion5: 2, shard.FormatVersion6: 1} {
		c, memoCount := newCluster(t), 0
		c.shards[0].store.Version = version
		c.isLost = func(delivery channel.Delivery) bool {
			if delivery.Destination == 1 {
				memoCount += strings.Count(string(delivery.Entries), memo)
			}
			return false
		}
		c.expect(formatFeePayment(0, "{1}a", "MEMO "+memo), "*3 ok ...")
		if memoCount != expectedCount {
			t.Errorf("memo_count=%d at format_version=%d, expected %d", memoCount, version, expectedCount)
		}
	}
}
