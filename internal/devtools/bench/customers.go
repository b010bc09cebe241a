package bench

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

// customers gives each account a hash tag of its own, and sends a share of the payments to other shards.
// A shard's number is its index in Options.Shards.
type customers struct {
	// prefix starts every hash tag, and is unique to the run.
	prefix            string
	crossShardPercent uint64
	// tagNumbers holds, for each shard and account, the number that ends its hash tag.
	tagNumbers [][]uint32
	ledgers    []*ledger
	// balances is set by settle.
	balances [][]int64
}

func newCustomers(clusterClient *client.Client, options *Options) (*customers, error) {
	percent := options.CrossShardPercent
	if percent < 0 || percent > 100 || percent > 0 && len(options.Shards) < 2 || options.Operation != OperationPayment || options.AllowsExpiry {
		return nil, fmt.Errorf("cross_shard_percent=%d with shards=%v: expected 0 to 100, two or more shards, the operation payment and no expiry", percent, options.Shards)
	}
	const base = 36
	c := &customers{prefix: "{" + strconv.FormatUint(options.Seed, base) + "-", crossShardPercent: uint64(percent), tagNumbers: make([][]uint32, len(options.Shards))}
	for number, missingCount := uint32(0), len(options.Shards)*options.AccountCount; missingCount > 0; number++ {
		if shard := slices.Index(options.Shards, clusterClient.ShardIndex(c.formatTag(number))); shard >= 0 && len(c.tagNumbers[shard]) < options.AccountCount {
			c.tagNumbers[shard] = append(c.tagNumbers[shard], number)
			missingCount--
		}
	}
	return c, nil
}

func (c *customers) formatTag(number uint32) string {
	return c.prefix + strconv.FormatUint(uint64(number), 10) + "}"
}

func (c *customers) add(added *ledger) {
	added.customers, added.shardNumber = c, len(c.ledgers)
	c.ledgers = append(c.ledgers, added)
}

// choosePayee returns the ledger whose account the payment at index of payer credits.
func (c *customers) choosePayee(payer *ledger, index uint64) *ledger {
	random := load.Hash(index, uint64(payer.shardNumber))
	if random%100 >= c.crossShardPercent {
		return payer
	}
	offset := 1 + int(random/100%uint64(len(c.ledgers)-1))
	return c.ledgers[(payer.shardNumber+offset)%len(c.ledgers)]
}

// settle waits for the result of every payment, because any shard's may change a balance, and then computes
// the balances from the seeds alone. They add up to the opening ones, so equal stored balances conserve money.
func (c *customers) settle(ctx context.Context, streams []stream) error {
	c.balances = make([][]int64, len(c.ledgers))
	for shard, payer := range c.ledgers {
		if err := payer.settleFailures(ctx); err != nil {
			return fmt.Errorf("shard=%d: %w", streams[shard].shard, err)
		}
		c.balances[shard] = slices.Repeat([]int64{load.OpeningBalance}, payer.workload.AccountCount())
	}
	for shard, payer := range c.ledgers {
		for payment := range payer.workload.ListPaid(0, streams[shard].generator.SentCount(), 1) {
			c.balances[shard][payment.From] -= payment.Amount
			c.balances[c.choosePayee(payer, payment.Index).shardNumber][payment.To] += payment.Amount
		}
	}
	return nil
}
