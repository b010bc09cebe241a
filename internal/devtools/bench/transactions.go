package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"

	"example.com/cascade/client"
	"example.com/cascade/internal/devtools/bench/load"
)

// TransactionKind names a load of ATOMIC requests beside a run's main one.
type TransactionKind string

// Every transaction has a condition and two payments.
const (
	TransactionSmall TransactionKind = "atomic"
	// TransactionLarge also writes largeWriteSize bytes, to one field and to largeFieldCount in turn.
	TransactionLarge TransactionKind = "large"
)

const (
	largeWriteSize  = 768 << 10
	largeFieldCount = 3072
)

// Transactions describes the transactions of one kind in a run.
type Transactions struct {
	Kind TransactionKind `json:"kind"`
	load.Result
}

// chain is a series of transactions on keys of its own. Each names its predecessor in a
// condition, so the loss of an acknowledged one fails the next.
type chain struct {
	client *client.Client
	prefix string
	seed   uint64
	kind   TransactionKind
	// count transactions are acknowledged. pending is the next one while its outcome is unknown.
	count   int
	pending *client.Atomic
}

func (c *chain) getFields(number int) []string {
	value := make([]byte, largeWriteSize)
	load.FillRandom(rand.NewPCG(c.seed, uint64(number)), value)
	if number%2 == 0 {
		return []string{"whole", string(value)}
	}
	var fields []string
	for index := range largeFieldCount {
		const size = largeWriteSize / largeFieldCount
		fields = append(fields, strconv.Itoa(index), string(value[index*size:][:size]))
	}
	return fields
}

func (c *chain) buildTransaction() *client.Atomic {
	stateKey := c.prefix + "state"
	transaction := &client.Atomic{ID: client.NewRequestID(), Conditions: []client.Condition{client.IfMemberEqual(stateKey, "count", strconv.Itoa(c.count))}}
	if c.count == 0 {
		transaction.Conditions[0] = client.IfAbsent(stateKey)
		transaction.Commands = [][]string{{"MSET", c.prefix + "from", "0", c.prefix + "to", "0", c.prefix + "fees", "0"}}
	}
	for _, recipient := range []string{"to", "fees"} {
		leg := client.Payment{Key: c.prefix + client.NewPaymentID(), From: c.prefix + "from", To: c.prefix + recipient, Amount: 1, MinBalance: math.MinInt64}
		transaction.Commands = append(transaction.Commands, leg.Command())
	}
	transaction.Commands = append(transaction.Commands, []string{"HINCRBY", stateKey, "count", "1"})
	if c.kind == TransactionLarge {
		transaction.Commands = append(transaction.Commands, append([]string{"HSET", c.prefix + "data"}, c.getFields(c.count)...))
	}
	return transaction
}

// advance executes the next transaction, or repeats the one whose outcome is unknown.
func (c *chain) advance(ctx context.Context) error {
	if c.pending == nil {
		c.pending = c.buildTransaction()
	}
	result, err := c.client.ExecuteAtomic(ctx, *c.pending)
	switch {
	case errors.Is(err, client.ErrConditionFailed), errors.As(err, new(*client.LegError)), err == nil && result.Duplicate:
		return errors.Join(fmt.Errorf("%w: the transaction of prefix=%s after count=%d did not execute", ErrMismatch, c.prefix, c.count), err)
	case err == nil:
		c.count, c.pending = c.count+1, nil
	}
	return err
}

// check compares the keys with the effect of the acknowledged transactions.
func (c *chain) check(ctx context.Context) error {
	if c.pending != nil {
		if err := c.advance(ctx); err != nil {
			return fmt.Errorf("settle the transaction of prefix=%s: %w", c.prefix, err)
		}
	}
	if c.count == 0 {
		return nil
	}
	count := strconv.Itoa(c.count)
	reads := [][]string{{"HGET", c.prefix + "state", "count"}, {"GET", c.prefix + "to"}, {"GET", c.prefix + "fees"}, {"GET", c.prefix + "from"}}
	expected := []string{count, count, count, strconv.Itoa(-2 * c.count)}
	for number := max(0, c.count-2); number < c.count && c.kind == TransactionLarge; number++ {
		for fields := c.getFields(number); len(fields) > 0; fields = fields[2:] {
			reads, expected = append(reads, []string{"HGET", c.prefix + "data", fields[0]}), append(expected, fields[1])
		}
	}
	for index, reply := range c.client.ReadBatch(ctx, reads) {
		if value, err := reply.ToString(); err != nil && !errors.Is(err, client.ErrNotFound) {
			return err
		} else if value != expected[index] {
			return fmt.Errorf("%w: %v returned value=%.40q, expected %.40q", ErrMismatch, reads[index], value, expected[index])
		}
	}
	return nil
}

// chainCounts holds the number of transactions of each kind that a shard may have in flight.
var chainCounts = map[TransactionKind]int{TransactionSmall: 64, TransactionLarge: 4}

func (b *Bench) newChains(hashTag string, seed uint64) map[TransactionKind][]*chain {
	chains := map[TransactionKind][]*chain{}
	for kind, count := range chainCounts {
		for index := range count {
			prefix := fmt.Sprintf("t:%s:%s%d:", hashTag, kind, index)
			chains[kind] = append(chains[kind], &chain{client: b.client, prefix: prefix, seed: load.Hash(seed, uint64(index)), kind: kind})
		}
	}
	return chains
}

// startTransactions sends rate transactions of kind per second to each shard.
func (r *Run) startTransactions(ctx, scheduleCtx context.Context, kind TransactionKind, rate float64) {
	if rate == 0 {
		return
	}
	recorder := load.NewRecorder(r.schedule.Warmup, r.schedule.Duration)
	r.transactions = append(r.transactions, transactionRun{kind, rate, recorder})
	for _, stream := range r.bench.streams {
		chains := stream.chains[kind]
		generator := &load.Generator{Stream: stream.shard, WorkerCount: len(chains), MaxBatchSize: 1}
		generator.Send = func(_ context.Context, batch load.Batch) (outcome load.Outcome) {
			if err := chains[batch.Worker].advance(ctx); errors.Is(err, ErrMismatch) {
				outcome.AddFailure(r.bench.mismatches.record(err))
			} else if err != nil {
				outcome.AddFailure(err)
			}
			return outcome
		}
		r.senders.Go(func() { generator.Run(scheduleCtx, rate, recorder) })
	}
}

type transactionRun struct {
	kind     TransactionKind
	rate     float64
	recorder *load.Recorder
}

// checkChains returns the number of verified transactions.
func (s stream) checkChains(ctx context.Context) (transactionCount int, err error) {
	for _, chains := range s.chains {
		for _, chain := range chains {
			if err := chain.check(ctx); err != nil {
				return 0, err
			}
			transactionCount += chain.count
		}
	}
	return transactionCount, nil
}
