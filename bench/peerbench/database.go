package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/hedge"
	"example.com/cascade/internal/devtools/bench/load"
)

// replicaCount is the number of replicas that every system must have.
const replicaCount = 4

// database is a client of a new primary with replicaCount replicas.
type database interface {
	// findPrimary returns the primary's index in the addresses, or an error
	// until all replicas follow it.
	findPrimary(ctx context.Context) (int, error)
	// prepare creates the schema, the accounts and a connection per worker.
	prepare(ctx context.Context, accountCount, workerCount int) error
	// transfer returns once every payment is durable on three of five nodes.
	transfer(ctx context.Context, worker int, payments []load.Payment) error
	// readState returns the number of stored payments and all balances, in
	// order of account. The balances are nil if the system keeps none.
	readState(ctx context.Context) (paymentCount int, balances []int64, err error)
}

// connectionOptions say how to reach a database. Only TigerBeetle has sessions: sessionCount of them
// send the payments, and loadingSessionCount, if that is more, create and read the accounts.
type connectionOptions struct {
	addresses                         []string
	sessionCount, loadingSessionCount int
}

// shape is a number of connections and of payments pipelined on each.
type shape struct {
	connectionCount, batchSize int
}

// system is a peer and the shapes that suit it best (journal/peer-comparison.md).
type system struct {
	open                 func(connectionOptions) (database, error)
	closedLoop, openLoop shape
}

var systems = map[string]system{
	"postgres":            {openPostgres(false), shape{32, 1}, shape{32, 1}},
	"postgres-barrier":    {openPostgres(true), shape{16, 128}, shape{16, 128}},
	"mysql":               {openMySQL, shape{32, 1}, shape{32, 1}},
	"valkey":              {openValkey, shape{32, 128}, shape{16, 256}},
	"etcd":                {openEtcd, shape{64, 128}, shape{64, 128}},
	"tigerbeetle":         {openTigerBeetle(false), shape{128, 128}, shape{1024, 128}},
	"tigerbeetle-ordered": {openTigerBeetle(true), shape{128, 128}, shape{1024, 128}},
}

// waitForPrimary repeats findPrimary while the nodes start.
func waitForPrimary(ctx context.Context, db database) (int, error) {
	const startTimeout = 3 * time.Minute
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(200 * time.Millisecond) {
		attemptCtx, cancel := context.WithTimeout(ctx, time.Second)
		index, err := db.findPrimary(attemptCtx)
		cancel()
		if err == nil || time.Now().After(deadline) {
			return index, err
		}
	}
}

func checkReplicaCount(count int, err error) error {
	if err == nil && count != replicaCount {
		return fmt.Errorf("replica_count=%d, expected %d", count, replicaCount)
	}
	return err
}

// checkState compares the database with the first sentCount payments of workload.
func checkState(ctx context.Context, db database, workload *load.Workload, sentCount uint64) (keyCount int, err error) {
	paymentCount, balances, err := db.readState(ctx)
	if err != nil {
		return 0, err
	}
	if expected := workload.CountOriginals(sentCount); paymentCount != expected {
		return 0, fmt.Errorf("stored payment_count=%d, expected %d", paymentCount, expected)
	}
	if balances != nil && !slices.Equal(balances, workload.ComputeBalances(sentCount)) {
		return 0, fmt.Errorf("the balances differ from those after payment_count=%d", paymentCount)
	}
	return len(balances), nil
}

// forEachAccountChunk calls visit with consecutive account numbers, in order.
func forEachAccountChunk(accountCount int, visit func(accounts []int) error) error {
	const chunkSize = 10_000
	for first := 0; first < accountCount; first += chunkSize {
		accounts := make([]int, min(chunkSize, accountCount-first))
		for offset := range accounts {
			accounts[offset] = first + offset
		}
		if err := visit(accounts); err != nil {
			return err
		}
	}
	return nil
}

// failoverClient finds a working node as fast as a client can: it asks another
// node whenever the current one fails or is silent for 50 ms.
type failoverClient struct {
	nodeCount int
	preferred atomic.Int32
}

// retry repeats attempt, which must be idempotent, until one node succeeds.
func (c *failoverClient) retry(ctx context.Context, attempt func(ctx context.Context, node int) error) error {
	if c.nodeCount == 1 {
		return attempt(ctx, 0)
	}
	const roundTimeout, retryTimeout = 150 * time.Millisecond, time.Minute
	policy := hedge.Policy{TargetCount: c.nodeCount, MaxAttempts: c.nodeCount, Preferred: &c.preferred, Delay: 50 * time.Millisecond}
	for deadline := time.Now().Add(retryTimeout); ; time.Sleep(10 * time.Millisecond) {
		roundCtx, cancel := context.WithTimeout(ctx, roundTimeout)
		_, err := hedge.Do(roundCtx, policy, func(ctx context.Context, node int) (struct{}, error) {
			return struct{}{}, attempt(ctx, node)
		})
		cancel()
		if err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

// getCurrentNode returns the node that answered last.
func (c *failoverClient) getCurrentNode() int {
	return int(c.preferred.Load())
}
