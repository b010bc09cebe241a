package checker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	readBackBatchSize = 1024
	readBackTimeout   = 10 * time.Second
)

// createAccounts uses MSETNX, so that a delayed attempt cannot reset the balances.
func (r *Recorder) createAccounts(ctx context.Context) error {
	var arguments []any
	for account := range accountCount {
		arguments = append(arguments, r.workload.formatKey(accountSpace, account), initialBalance)
	}
	return r.retryOnPrimary(ctx, func(connection *connection) error {
		_, err := connection.Do("MSETNX", arguments...)
		if err == nil && r.workload.hasExpiry {
			// Only the feed keeps expired payments, so it must start before the first one.
			_, err = r.consumers[0].readBatch(connection)
		}
		return errors.Join(err, r.workload.selectPaymentForms(connection), r.workload.probeRole(connection))
	})
}

// Finish stops the load and completes the record. Every node gets until
// convergenceTimeout to serve the last acknowledged write. Finish then reads back
// every payment, which needs a primary before ctx ends.
func (r *Recorder) Finish(ctx context.Context, convergenceTimeout time.Duration) (*Record, error) {
	r.StopLoad()
	r.readFromEveryNode(ctx, convergenceTimeout)
	r.record.Operations, r.record.Payments = r.ListOperations(), r.workload.payments
	r.record.PlainWriteCounts = make([]int64, r.workload.plainWriteCount)
	r.record.Keys = r.workload.Keys
	return &r.record, r.readWrites(ctx)
}

// ReadBack replaces the final state in record by that of the shard in options, such as a restored one,
// and adds a read of the counters and of each register. Check then reports whatever that shard lacks.
func ReadBack(ctx context.Context, options Options, record *Record) error {
	if record.Keys.Prefix == "" || len(record.Keys.PaymentTimes) != len(record.Payments) {
		return fmt.Errorf("the record of shard=%d does not name its keys; make a new one", record.Shard)
	}
	r := &Recorder{options: options, record: *record, workload: &workload{Keys: record.Keys, shard: record.Shard, followsSplits: options.FollowsSplits, payments: record.Payments}}
	for index, payment := range record.Payments {
		record.Payments[index] = Payment{Terms: payment.Terms, Outcome: OutcomeAbsent}
	}
	for _, payment := range cmp.Or(record.CrossShard, new(CrossShardRecord)).Payments {
		for index := range payment.Legs {
			payment.Legs[index].Outcome, payment.Legs[index].Token = OutcomeAbsent, ""
		}
	}
	reads, isListed := []Operation{{Kind: KindReadCounters}}, map[int]bool{}
	for _, operation := range record.Operations {
		r.connectionCount.Store(max(r.connectionCount.Load(), int64(operation.Connection)))
		if operation.Kind == KindSetRegister && !isListed[operation.Register] {
			reads, isListed[operation.Register] = append(reads, Operation{Kind: KindGetRegister, Register: operation.Register}), true
		}
	}
	err := errors.Join(r.readWrites(ctx), r.retryOnPrimary(ctx, func(connection *connection) error { return connection.execute(reads) }))
	record.Operations, record.FinalBalances = append(record.Operations, reads...), r.record.FinalBalances
	return err
}

func (r *Recorder) readWrites(ctx context.Context) error {
	if err := errors.Join(r.retryOnPrimary(ctx, r.readFinalState), r.retryOnPrimary(ctx, r.readPlainWrites)); err != nil {
		return fmt.Errorf("read back the writes of shard=%d: %w", r.options.Shard, err)
	}
	r.record.restoreExpiredPayments(r.Elapsed())
	if r.record.CrossShard != nil {
		if err := r.readCrossShardState(ctx, r.record.CrossShard); err != nil {
			return fmt.Errorf("read back the payments from shard=%d to other shards: %w", r.options.Shard, err)
		}
	}
	return nil
}

func (r *Recorder) readFromEveryNode(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	isVerified := make([]bool, len(r.options.Nodes))
	var group sync.WaitGroup
	for index, node := range r.options.Nodes {
		group.Go(func() {
			for !isVerified[index] && wakeup.Sleep(ctx, attachedInterval) {
				isVerified[index] = r.readLastWrite(ctx, node)
			}
		})
	}
	r.finishFeeds(ctx)
	group.Wait()
	for index, node := range r.options.Nodes {
		if !isVerified[index] {
			r.record.UnverifiedNodes = append(r.record.UnverifiedNodes, node.ID)
		}
	}
}

// readLastWrite records one token read, and reports whether node served it.
func (r *Recorder) readLastWrite(ctx context.Context, node Node) bool {
	connection, err := r.dial(ctx, node, RouteDirect, routedTimeout)
	if err != nil {
		return false
	}
	defer connection.Close()
	operations := []Operation{r.workload.generateOperation([]Kind{KindTokenRead})}
	err = connection.execute(operations)
	r.addOperation(operations[0])
	return err == nil
}

// readFinalState reads the payments between two equal readings of the balances,
// because a write that timed out may still execute after the load has ended.
func (r *Recorder) readFinalState(connection *connection) error {
	for previous := (Balances{}); ; previous = r.record.FinalBalances {
		reading := []Operation{{Kind: KindReadBalances}}
		if err := connection.execute(reading); err != nil {
			return err
		}
		if r.record.FinalBalances = *reading[0].Balances; r.record.FinalBalances == previous {
			return nil
		}
		if err := r.readAbsentPayments(connection); err != nil {
			return err
		}
	}
}

func (r *Recorder) readAbsentPayments(connection *connection) error {
	var reads []Operation
	for index, payment := range r.record.Payments {
		if payment.Outcome == OutcomeAbsent {
			reads = append(reads, Operation{Kind: KindReadPayment, Payment: index})
		}
	}
	if err := connection.execute(reads); err != nil {
		return err
	}
	for _, read := range reads {
		payment := &r.record.Payments[read.Payment]
		payment.Outcome, payment.GTID = read.Outcome, read.GTID
	}
	return nil
}

func (r *Recorder) readPlainWrites(connection *connection) error {
	var reads []Operation
	for index := range r.record.PlainWriteCounts {
		reads = append(reads, Operation{Kind: KindReadPlainWrite, PlainWrite: index})
	}
	if err := connection.execute(reads); err != nil {
		return err
	}
	for _, read := range reads {
		r.record.PlainWriteCounts[read.PlainWrite] = read.Value
	}
	return nil
}

// execute pipelines operations. It returns an error unless each one has a result.
func (c *connection) execute(operations []Operation) error {
	for batch := range slices.Chunk(operations, readBackBatchSize) {
		if err := c.executeBatch(batch); err != nil {
			return err
		}
	}
	return nil
}

func (c *connection) executeBatch(operations []Operation) error {
	for index := range operations {
		c.send(&operations[index])
	}
	_ = c.Flush() // receive reports a failure.
	for index := range operations {
		operation := &operations[index]
		if err := c.receive(operation); err != nil {
			return err
		}
		if operation.Kind != KindReadPayment && operation.Outcome == OutcomeInvalid {
			return fmt.Errorf("%s: %s", operation, operation.Error)
		}
	}
	return nil
}

// retryOnPrimary runs attempt on one node after another, following redirects, until it succeeds.
func (r *Recorder) retryOnPrimary(ctx context.Context, attempt func(*connection) error) error {
	for nodes, index := r.options.Nodes, 0; ; {
		node := nodes[index]
		connection, err := r.dial(ctx, node, RouteDirect, readBackTimeout)
		if err == nil {
			err = attempt(connection)
			_ = connection.Close()
		}
		if err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, redialInterval) {
			return fmt.Errorf("%w; last attempt on node=%s: %w", context.Cause(ctx), node.ID, err)
		}
		nodes, index = r.findNextNode(nodes, index, parseRedirect(err))
	}
}
