package manyshards

import (
	"context"
	"fmt"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

// listOwnAccounts returns the accounts that this generator opens and checks.
func (g *Generator) listOwnAccounts() (accounts []int32) {
	for account := g.options.Index; account < g.options.AccountCount; account += g.options.GeneratorCount {
		accounts = append(accounts, int32(account))
	}
	return accounts
}

// executeEach sends one repeatable command for each item, and passes each reply to handleReply, concurrently.
func executeEach[T any](ctx context.Context, clusterClient *client.Client, items []T, buildCommand func(T) []string, handleReply func(T, client.Reply) error) error {
	const batchSize, parallelBatchCount = 1000, 4
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelBatchCount)
	for batch := range slices.Chunk(items, batchSize) {
		group.Go(func() error {
			commands := make([][]string, len(batch))
			for offset, item := range batch {
				commands[offset] = buildCommand(item)
			}
			for offset, reply := range clusterClient.ReadBatch(ctx, commands) {
				if err := handleReply(batch[offset], reply); err != nil {
					return fmt.Errorf("key=%s: %w", commands[offset][1], err)
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// executeOnAccounts is executeEach for listOwnAccounts.
func (g *Generator) executeOnAccounts(ctx context.Context, buildCommand func(key string) []string, handleReply func(account int32, reply client.Reply) error) error {
	return executeEach(ctx, g.client, g.listOwnAccounts(), func(account int32) []string { return buildCommand(g.workload.formatAccountKey(account)) }, handleReply)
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
