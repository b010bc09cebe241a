package manyshards

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

const (
	maxAmount, maxFee = 1000, 30
	// A duplicate repeats one of the last duplicateWindow payments of its generator and shard.
	duplicateWindow = 1000
	// minShardAccountCount is a shard's fee account, a payer and a payee.
	minShardAccountCount = 3
	// maxKeySize lets a key be built on the stack.
	maxKeySize = 64
)

// payment is a transfer between numbered accounts.
type payment struct {
	// originalIndex differs from the payment's index if it is a duplicate.
	originalIndex      uint64
	from, to, feeTo    int32
	amount, fee        int64 // fee is 0 without a fee leg.
	isRefused, isCross bool
	isDuplicate        bool
}

// workload computes payments from a plan. An account's number is also its rank in popularity,
// and the least popular account of each shard receives that shard's fees.
type workload struct {
	plan      *Plan
	tagPrefix string
	// shardOf is indexed by account. customers, feeAccounts, popularity and isPayeeShard are indexed by shard.
	shardOf       []int32
	customers     [][]int32
	feeAccounts   []int32
	popularity    []load.Zipf
	isPayeeShard  []bool
	allPopularity load.Zipf
}

func newWorkload(plan *Plan, getShard func(key string) int) (*workload, error) {
	const base, maxAccountCount = 36, 1 << 30
	if plan.AccountCount < 1 || plan.AccountCount > maxAccountCount {
		return nil, fmt.Errorf("accounts=%d: expected 1 to %d", plan.AccountCount, maxAccountCount)
	}
	usedShards := slices.Concat(plan.PayerShards, plan.PayeeShards)
	w := &workload{
		plan: plan, tagPrefix: "{" + strconv.FormatUint(plan.Seed, base) + "-",
		shardOf: make([]int32, plan.AccountCount), allPopularity: load.NewZipf(plan.AccountCount, load.ZipfExponent),
	}
	for account := range int32(plan.AccountCount) {
		w.shardOf[account] = int32(getShard(w.formatKey("", account)))
	}
	shardCount := 1 + max(int(slices.Max(w.shardOf)), slices.Max(usedShards))
	w.customers, w.feeAccounts = make([][]int32, shardCount), make([]int32, shardCount)
	w.popularity, w.isPayeeShard = make([]load.Zipf, shardCount), make([]bool, shardCount)
	for account, shard := range w.shardOf {
		w.customers[shard] = append(w.customers[shard], int32(account))
	}
	for shard, accounts := range w.customers {
		if !slices.Contains(usedShards, shard) {
			continue
		}
		if len(accounts) < minShardAccountCount {
			return nil, fmt.Errorf("accounts=%d leaves shard=%d fewer than %d", plan.AccountCount, shard, minShardAccountCount)
		}
		last := len(accounts) - 1
		w.customers[shard], w.feeAccounts[shard] = accounts[:last], accounts[last]
		w.popularity[shard], w.isPayeeShard[shard] = load.NewZipf(last, load.ZipfExponent), slices.Contains(plan.PayeeShards, shard)
	}
	return w, nil
}

func (w *workload) formatKey(prefix string, account int32) string {
	return string(w.appendKey(make([]byte, 0, maxKeySize), prefix, account))
}

func (w *workload) appendKey(buffer []byte, prefix string, account int32) []byte {
	return append(strconv.AppendInt(append(append(buffer, prefix...), w.tagPrefix...), int64(account), 10), '}')
}

func (w *workload) formatAccountKey(account int32) string { return w.formatKey("a:", account) }

func drawShare(source *rand.PCG, percent float64) bool {
	return float64(source.Uint64()>>11) < percent/100*(1<<53)
}

func drawElement[T any](source *rand.PCG, elements []T) T {
	return elements[source.Uint64()%uint64(len(elements))]
}

// getPayment returns the payment at index. The payer shards take turns.
func (w *workload) getPayment(index uint64) payment {
	var source rand.PCG
	p := payment{originalIndex: index}
	stride := uint64(len(w.plan.PayerShards) * w.plan.GeneratorCount)
	for {
		source.Seed(load.Hash(w.plan.Seed, p.originalIndex), load.Hash(p.originalIndex, ^w.plan.Seed))
		if !drawShare(&source, w.plan.DuplicatePercent) || p.originalIndex < stride {
			break
		}
		p.originalIndex -= stride * (1 + source.Uint64()%min(p.originalIndex/stride, duplicateWindow))
		p.isDuplicate = true
	}
	shard := w.plan.PayerShards[index%uint64(len(w.plan.PayerShards))]
	p.isCross = drawShare(&source, w.plan.CrossShardPercent)
	for p.to = w.drawPayee(&source, shard, p.isCross); ; {
		if p.from = drawElement(&source, w.customers[shard]); p.from != p.to {
			break
		}
	}
	p.amount, p.isRefused = int64(1+source.Uint64()%maxAmount), drawShare(&source, w.plan.RefusedPercent)
	if drawShare(&source, w.plan.FeePercent) {
		if w.plan.HasSingleFeeAccount {
			shard = w.plan.PayeeShards[0]
		} else if p.isCross {
			shard = w.drawOtherShard(&source, shard)
		}
		p.fee, p.feeTo = int64(1+source.Uint64()%maxFee), w.feeAccounts[shard]
	}
	return p
}

func (w *workload) drawPayee(source *rand.PCG, shard int, isCross bool) int32 {
	if isCross && w.plan.HasUniformPayeeShards {
		shard = w.drawOtherShard(source, shard)
	} else if isCross {
		for {
			account := int32(w.allPopularity.DrawRank(source) - 1)
			if other := int(w.shardOf[account]); other != shard && w.isPayeeShard[other] {
				return account
			}
		}
	}
	return w.customers[shard][w.popularity[shard].DrawRank(source)-1]
}

func (w *workload) drawOtherShard(source *rand.PCG, shard int) int {
	for {
		if other := drawElement(source, w.plan.PayeeShards); other != shard {
			return other
		}
	}
}

// appendShards appends each shard that p involves once, the payer's first.
func (w *workload) appendShards(shards []int, p *payment) []int {
	accounts := []int32{p.from, p.to, p.feeTo}
	if p.fee == 0 {
		accounts = accounts[:2]
	}
	for _, account := range accounts {
		if shard := int(w.shardOf[account]); !slices.Contains(shards, shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// appendLegs appends the transfers of p. The payee of a refused payment has no account.
func (w *workload) appendLegs(legs []client.Payment, p *payment) []client.Payment {
	const idSize = 16
	var source rand.PCG
	source.Seed(load.Hash(^w.plan.Seed, p.originalIndex), p.originalIndex)
	var random [idSize + load.MemoSize]byte
	load.FillRandom(&source, random[:])
	from, to := w.formatAccountKey(p.from), w.formatAccountKey(p.to)
	if p.isRefused {
		to = w.formatKey("absent:", p.to)
	}
	key := hex.AppendEncode(append(w.appendKey(make([]byte, 0, maxKeySize), "p:", p.from), ':'), random[:idSize])
	legs = append(legs, client.Payment{Key: string(key), From: from, To: to, Amount: p.amount, Memo: string(random[idSize:])})
	if key[0] = 'f'; p.fee > 0 {
		legs = append(legs, client.Payment{Key: string(key), From: from, To: w.formatAccountKey(p.feeTo), Amount: p.fee})
	}
	return legs
}

// getKind returns the name under which a report lists p.
func (p *payment) getKind() string {
	switch {
	case p.isDuplicate:
		return "duplicate"
	case p.isRefused:
		return "refused"
	case p.fee > 0 && p.isCross:
		return "between, with fee"
	case p.fee > 0:
		return "within, with fee"
	case p.isCross:
		return "between"
	default:
		return "within"
	}
}
