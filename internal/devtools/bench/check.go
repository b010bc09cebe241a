package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/control/adminapi"
)

// ErrMismatch means that the cluster lost or changed acknowledged data.
var ErrMismatch = errors.New("wrong data")

// replicaTimeout is how long Check waits for failed nodes to rejoin.
const replicaTimeout = 3 * time.Minute

// Check counts what Bench.Check found to be correct.
type Check struct {
	// PaymentCount payments, duplicates included, add up to KeyCount balances.
	// RecordCount of them were read back and compared field by field.
	PaymentCount int `json:"payments"`
	RecordCount  int `json:"records"`
	KeyCount     int `json:"keys"`
	// TransactionCount ATOMIC requests have each had their effect once.
	TransactionCount int `json:"transactions"`
	// ReplicaCount nodes have their primary's checksum. It is 0 without Admin.
	ReplicaCount int     `json:"replicas"`
	Seconds      float64 `json:"seconds"`
}

// String returns a one-line summary.
func (c Check) String() string {
	return fmt.Sprintf("%d payments (%d read back), %d transactions, %d keys and %d replicas verified in %.1f s",
		c.PaymentCount, c.RecordCount, c.TransactionCount, c.KeyCount, c.ReplicaCount, c.Seconds)
}

// Check verifies the record and token of every acknowledged payment, every
// balance, the replies to earlier reads, and that all replicas are identical.
// A discrepancy is an error that wraps ErrMismatch.
func (b *Bench) Check(ctx context.Context) (Check, error) {
	if err := b.mismatches.getFirst(); err != nil {
		return Check{}, err
	}
	start := time.Now()
	if b.customers != nil {
		if err := b.customers.settle(ctx, b.streams); err != nil {
			return Check{}, err
		}
	}
	var total Check
	var mutex sync.Mutex
	err := b.forEachStream(ctx, func(ctx context.Context, stream stream) error {
		check, err := stream.source.check(ctx, stream.generator.SentCount())
		if err == nil {
			check.TransactionCount, err = stream.checkChains(ctx)
		}
		if err == nil && b.options.Admin != nil {
			check.ReplicaCount, err = b.compareReplicas(ctx, b.client.ShardIndex(stream.hashTag))
		}
		mutex.Lock()
		defer mutex.Unlock()
		total.PaymentCount += check.PaymentCount
		total.RecordCount += check.RecordCount
		total.TransactionCount += check.TransactionCount
		total.KeyCount += check.KeyCount
		total.ReplicaCount += check.ReplicaCount
		return err
	})
	total.Seconds = time.Since(start).Seconds()
	return total, err
}

// compareReplicas runs `verify` until every node of shard that is not drained
// has answered.
func (b *Bench) compareReplicas(ctx context.Context, shard int) (replicaCount int, err error) {
	deadline := time.Now().Add(replicaTimeout)
	for {
		operation, err := b.options.Admin.Execute(ctx, adminapi.Request{Kind: adminapi.KindVerify, Shard: &shard}, nil)
		if len(operation.Steps) == 1 && operation.Steps[0].Verification != nil {
			verification := operation.Steps[0].Verification
			if len(verification.Divergent) > 0 {
				return 0, fmt.Errorf("%w: replicas differ at gtid=%s: %v", ErrMismatch, verification.GTID, verification.Divergent)
			}
			if err == nil {
				return len(verification.Matching), nil
			}
		}
		if time.Now().After(deadline) || !sleepUntil(ctx, time.Now().Add(time.Second)) {
			return 0, fmt.Errorf("verify replicas: %w", errors.Join(err, ctx.Err()))
		}
		b.logf("repeating verify on shard %d: %v", shard, err)
	}
}

// mismatchLog keeps the first wrong reply of a run for Check to report.
type mismatchLog struct {
	first atomic.Pointer[error]
}

// record keeps err if it is the first, and returns it.
func (m *mismatchLog) record(err error) error {
	m.first.CompareAndSwap(nil, &err)
	return err
}

func (m *mismatchLog) getFirst() error {
	if err := m.first.Load(); err != nil {
		return *err
	}
	return nil
}
