package manyshards

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// Check repeats the failed payments until each has its final result, waits until the other generators have done
// so, and checks this generator's share of the balances and records. It adds the outcome to the report that Run has returned.
func (g *Generator) Check(ctx context.Context) error {
	summary, startedAt := &g.recorder.report.Generators[0], time.Now()
	err := g.reconnect(ctx)
	if err == nil {
		err = g.settleFailures(ctx)
	}
	if err == nil {
		_, err = g.passBarrier(ctx, stageSettled, time.Now().Add(g.options.BarrierTimeout))
	}
	if err == nil {
		summary.CheckedAccountCount, err = g.checkBalances(ctx)
	}
	if err == nil {
		summary.CheckedRecordCount, err = g.checkRecords(ctx)
	}
	if err = errors.Join(g.recorder.mismatch, err); err != nil {
		summary.CheckError = err.Error()
	}
	summary.CheckSeconds = time.Since(startedAt).Seconds()
	return err
}

// reconnect replaces the client, which Run may have closed. No write of the old one executes afterwards.
func (g *Generator) reconnect(ctx context.Context) error {
	g.client.Close()
	clusterClient, err := client.Connect(ctx, g.options.Client)
	if err == nil {
		g.client = clusterClient
	}
	return err
}

// settleFailures never repeats an acknowledged payment, which would hide its loss.
func (g *Generator) settleFailures(ctx context.Context) error {
	const parallelPaymentCount, retryInterval = 4096, 200 * time.Millisecond
	failedIndexes := g.recorder.failedIndexes
	g.logf("settling %d failed payments", len(failedIndexes))
	ctx, cancel := context.WithTimeout(ctx, g.options.BarrierTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for worker := range min(parallelPaymentCount, len(failedIndexes)) {
		group.Go(func() error {
			for offset := worker; offset < len(failedIndexes); {
				p := g.workload.getPayment(failedIndexes[offset])
				if _, err := g.pay(ctx, &p); err == nil {
					offset += parallelPaymentCount
				} else if errors.Is(err, bench.ErrMismatch) || !wakeup.Sleep(ctx, retryInterval) {
					return fmt.Errorf("settle %d failed payments within timeout=%s: %w", len(failedIndexes), g.options.BarrierTimeout, err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// computeChanges returns, by account, the sum of the first paymentCount payments of all generators.
func (w *workload) computeChanges(paymentCount uint64) []int64 {
	const maxWorkerCount = 8 // Each worker holds one int64 per account.
	changes := make([][]int64, min(runtime.GOMAXPROCS(0), maxWorkerCount))
	var group sync.WaitGroup
	for worker := range changes {
		group.Go(func() {
			change := make([]int64, len(w.shardOf))
			for index := uint64(worker); index < paymentCount; index += uint64(len(changes)) {
				if p := w.getPayment(index); !p.isDuplicate && !p.isRefused {
					change[p.from] -= p.amount + p.fee
					change[p.to] += p.amount
					change[p.feeTo] += p.fee
				}
			}
			changes[worker] = change
		})
	}
	group.Wait()
	for _, change := range changes[1:] {
		for account, amount := range change {
			changes[0][account] += amount
		}
	}
	return changes[0]
}

// checkBalances compares each of listOwnAccounts with the balance that the plan alone determines, and returns their number.
func (g *Generator) checkBalances(ctx context.Context) (int, error) {
	changes := g.workload.computeChanges(g.schedule.countPayments())
	var checkedCount atomic.Int64
	err := g.executeOnAccounts(ctx, func(key string) []string { return []string{"GET", key} }, func(account int32, reply client.Reply) error {
		actual, err := reply.ToString()
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if expected := strconv.FormatInt(load.OpeningBalance+changes[account], 10); actual != expected {
			return fmt.Errorf("%w: balance=%q, expected %s", bench.ErrMismatch, actual, expected)
		}
		checkedCount.Add(1)
		return nil
	})
	return int(checkedCount.Load()), err
}

// checkRecords reads back every leg of each CheckInterval-th of this generator's payments, and returns the number of legs.
func (g *Generator) checkRecords(ctx context.Context) (checkedCount int, err error) {
	const maxLegCount = 100_000 // Bounds the memory.
	type record struct {
		client.Payment
		isRefused bool
	}
	buildCommand := func(r record) []string { return []string{"HMGET", r.Key, "from", "to", "amount", "memo", "status"} }
	compareRecord := func(r record, reply client.Reply) error {
		fields, err := reply.AsStrSlice()
		if err != nil {
			return err
		}
		expected := []string{r.From, r.To, strconv.FormatInt(r.Amount, 10), r.Memo, "ok"}
		if r.isRefused && r.Memo == "" {
			return checkRefusedFee(fields)
		} else if r.isRefused {
			expected[len(expected)-1] = "noaccount"
		}
		if !slices.Equal(fields, expected) {
			return fmt.Errorf("%w: fields=%.40q, expected %.40q", bench.ErrMismatch, fields, expected)
		}
		return nil
	}
	stride, paymentCount := uint64(g.options.GeneratorCount), g.schedule.countPayments()
	for index := uint64(g.options.Index); index < paymentCount && err == nil; {
		var records []record
		for ; index < paymentCount && len(records) < maxLegCount; index += stride {
			if load.Hash(index, g.options.Seed)%uint64(g.options.CheckInterval) == 0 { // A fixed step would skip whole shards.
				p := g.workload.getPayment(index)
				for _, leg := range g.workload.appendLegs(nil, &p) {
					records = append(records, record{leg, p.isRefused})
				}
			}
		}
		if err = executeEach(ctx, g.client, records, buildCommand, compareRecord); err == nil {
			checkedCount += len(records)
		}
	}
	return checkedCount, err
}

// checkRefusedFee accepts no record, because a payment that is refused within a shard stores only the decline of the leg that has failed.
func checkRefusedFee(fields []string) error {
	if slices.Contains(fields, "ok") || slices.Contains(fields, "pending") {
		return fmt.Errorf("%w: the fee of a refused payment has fields=%.40q", bench.ErrMismatch, fields)
	}
	return nil
}
