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

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench"
	"example.com/cascade/internal/devtools/bench/load"
)

// listOwnAccounts returns the accounts that this generator opens and checks.
func (g *Generator) listOwnAccounts() (accounts []int32) {
	for account := g.options.Index; account < g.options.AccountCount; account += g.options.GeneratorCount {
		accounts = append(accounts, int32(account))
	}
	return accounts
}

// executeOnAccounts sends one repeatable command for each of listOwnAccounts, and passes each reply to handleReply, concurrently.
func (g *Generator) executeOnAccounts(ctx context.Context, buildCommand func(key string) []string, handleReply func(account int32, reply client.Reply) error) error {
	const batchSize, parallelBatchCount = 1000, 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for accounts := range slices.Chunk(g.listOwnAccounts(), batchSize) {
		group.Go(func() error {
			commands := make([][]string, len(accounts))
			for offset, account := range accounts {
				commands[offset] = buildCommand(g.workload.formatAccountKey(account))
			}
			for offset, reply := range g.client.ReadBatch(ctx, commands) {
				if err := handleReply(accounts[offset], reply); err != nil {
					return fmt.Errorf("key=%s: %w", commands[offset][1], err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (g *Generator) openAccounts(ctx context.Context) error {
	getError := func(_ int32, reply client.Reply) error { return reply.Error() }
	balance := strconv.FormatInt(load.OpeningBalance, 10)
	err := g.executeOnAccounts(ctx, func(key string) []string { return []string{"SETNX", key, balance} }, getError)
	if err != nil || !g.options.HasLedgerAccounts {
		return err
	}
	return g.executeOnAccounts(ctx, func(key string) []string {
		return append(client.Account{Key: key, Currency: "EUR"}.Command(), "CONVERT")
	}, getError)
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
