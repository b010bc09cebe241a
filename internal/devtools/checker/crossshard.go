package checker

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"slices"
	"sync"
	"time"

	goredis "github.com/redis/go-redis/v9"

	"example.com/cascade/internal/base/wakeup"
)

// Payments between shards have accounts of their own, each with its own hash tag. Only those of the recorded
// shard pay, so one record holds every payment that changes them.

const (
	payerCount         = 4
	payeeCountPerShard = 2
	maxLegCount        = 4
	crossShardBalance  = 1 << 50
	// crossShardWorkerCount is per library. A worker waits for each reply, which a dead destination delays.
	crossShardWorkerCount = 8
	crossShardInterval    = 20 * time.Millisecond
	// settlementTimeout is how long the cluster gets to finish the payments once every shard answers.
	settlementTimeout = 30 * time.Second
)

// The states of a payment between shards, beside OutcomeOK, OutcomeDuplicate, OutcomeInsufficient and OutcomeAbsent.
const (
	OutcomePending   Outcome = "pending"
	OutcomeNoAccount Outcome = "noaccount"
)

// Account is an account of payments between shards.
type Account struct {
	Key   string `json:"key"`
	Shard int    `json:"shard"`
	// IsAbsent marks one that is never opened, so that a payment to it must be refunded.
	IsAbsent     bool  `json:"absent,omitempty"`
	FinalBalance int64 `json:"final_balance"`
}

// Leg is a TRANSFER, and its record after the run. To is an index in CrossShardRecord.Accounts.
type Leg struct {
	Key     string  `json:"key"`
	To      int     `json:"to"`
	Amount  int64   `json:"amount"`
	Outcome Outcome `json:"outcome"`
	// Token is that of the debit.
	Token string `json:"token,omitempty"`
}

// CrossShardPayment is one TRANSFER, or an ATOMIC with several, and every attempt of it.
type CrossShardPayment struct {
	From     int       `json:"from"`
	Legs     []Leg     `json:"legs"`
	Attempts []Attempt `json:"attempts"`
}

// Attempt is one call of a library, with the library's own retries.
type Attempt struct {
	Interval
	Outcome Outcome `json:"outcome"`
	Token   string  `json:"token,omitempty"`
	Error   string  `json:"error,omitempty"`
}

// BalanceRead is an answered, linearizable read of an account.
type BalanceRead struct {
	Interval
	Account int   `json:"account"`
	Balance int64 `json:"balance"`
}

// CrossShardRecord holds one shard's payments to all shards.
type CrossShardRecord struct {
	// Accounts starts with the payers.
	Accounts []Account            `json:"accounts"`
	Payments []*CrossShardPayment `json:"payments"`
	Reads    []BalanceRead        `json:"reads"`
}

func (r *CrossShardRecord) validate() error {
	isInvalid := func(account int) bool { return account < 0 || account >= len(r.Accounts) }
	if slices.ContainsFunc(r.Reads, func(read BalanceRead) bool { return isInvalid(read.Account) }) || slices.ContainsFunc(r.Payments, func(p *CrossShardPayment) bool {
		return p == nil || len(p.Legs) == 0 || isInvalid(p.From) || slices.ContainsFunc(p.Legs, func(leg Leg) bool { return isInvalid(leg.To) })
	}) {
		return fmt.Errorf("a payment between shards or a read lacks a leg or an account below account_count=%d", len(r.Accounts))
	}
	return nil
}

// crossShardLoad sends and records the payments between shards.
type crossShardLoad struct {
	recorder *Recorder
	// mutex guards record.Payments, their attempts and record.Reads.
	mutex  sync.Mutex
	record *CrossShardRecord
}

func newCrossShardLoad(r *Recorder) *crossShardLoad {
	record := new(CrossShardRecord)
	addAccount := func(shard int, isAbsent bool) {
		record.Accounts = append(record.Accounts, Account{Key: r.options.drawHashTag(shard), Shard: shard, IsAbsent: isAbsent})
	}
	for range payerCount {
		addAccount(r.options.Shard, false)
	}
	for _, shard := range r.options.PayeeShards {
		for range payeeCountPerShard {
			addAccount(shard, false)
		}
		addAccount(shard, true)
	}
	return &crossShardLoad{recorder: r, record: record}
}

func (l *crossShardLoad) openAccounts(ctx context.Context) error {
	return l.recorder.retryInCluster(ctx, func(library goredis.UniversalClient) (err error) {
		for _, account := range l.record.Accounts {
			if !account.IsAbsent && err == nil {
				err = library.Do(ctx, "SETNX", account.Key, crossShardBalance).Err()
			}
		}
		return err
	})
}

// retryInCluster runs attempt with a new cluster client until it succeeds.
func (r *Recorder) retryInCluster(ctx context.Context, attempt func(goredis.UniversalClient) error) error {
	for {
		library := r.newClusterLibrary()
		err := attempt(library)
		if _ = library.Close(); err == nil {
			return nil
		}
		if !wakeup.Sleep(ctx, attachedInterval) {
			return fmt.Errorf("%w; last attempt: %w", context.Cause(ctx), err)
		}
	}
}

// run records calls of library until ctx ends, and closes it.
func (l *crossShardLoad) run(ctx context.Context, library goredis.UniversalClient) {
	var workers sync.WaitGroup
	for range crossShardWorkerCount {
		random := mathrand.New(mathrand.NewPCG(l.recorder.options.Seed, uint64(l.recorder.connectionCount.Add(1))))
		workers.Go(func() {
			for wakeup.Sleep(ctx, crossShardInterval) {
				payment := l.choosePayment(random)
				// The payee shows whether ok has waited for the credit, and the payer whether a decline has waited for the refund.
				if attempt := l.sendPayment(ctx, library, payment); attempt.Outcome == OutcomeOK && !l.record.Accounts[payment.Legs[0].To].IsAbsent {
					l.readBalance(ctx, library, payment.Legs[0].To)
				} else {
					l.readBalance(ctx, library, payment.From)
				}
			}
		})
	}
	<-ctx.Done()
	_ = library.Close()
	workers.Wait()
}

// choosePayment mostly creates a payment. Most pending ones are never repeated, so the cluster must finish them alone.
func (l *crossShardLoad) choosePayment(random *mathrand.Rand) *CrossShardPayment {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	payments, accounts := l.record.Payments, l.record.Accounts
	if len(payments) > 0 && random.IntN(4) == 0 {
		return payments[len(payments)-1-random.IntN(min(len(payments), recentPaymentCount))]
	}
	payment, timeMs := &CrossShardPayment{From: random.IntN(payerCount)}, time.Now().UnixMilli()
	for index := range 1 + random.IntN(maxLegCount)*(random.IntN(8)/7) {
		leg := Leg{To: payment.From, Amount: 1 + random.Int64N(maxAmount), Outcome: OutcomeAbsent}
		for leg.To == payment.From || accounts[leg.To].IsAbsent && random.IntN(4) > 0 {
			leg.To = random.IntN(len(accounts))
		}
		if random.IntN(50) == 0 {
			leg.Amount += 2 * crossShardBalance
		}
		leg.Key = fmt.Sprintf("%s%s:%08x-%04x-7000-8%03x-%012x", accounts[payment.From].Key, paymentSpace, timeMs>>16, timeMs&0xffff, index, len(payments))
		payment.Legs = append(payment.Legs, leg)
	}
	l.record.Payments = append(l.record.Payments, payment)
	return payment
}

func (l *crossShardLoad) sendPayment(ctx context.Context, library goredis.UniversalClient, payment *CrossShardPayment) Attempt {
	payer := l.record.Accounts[payment.From].Key
	listOperands := func(leg Leg) []any { return []any{leg.Key, payer, l.record.Accounts[leg.To].Key, leg.Amount} }
	command := append([]any{"FCALL", "transfer", 2}, listOperands(payment.Legs[0])...)
	if len(payment.Legs) > 1 {
		command = []any{"FCALL", "atomic", 1, payer, time.Now().UnixMilli(), rand.Text()}
		for _, leg := range payment.Legs {
			command = append(append(command, "DO", 5, "TRANSFER"), listOperands(leg)...)
		}
	}
	call := goredis.NewCmd(ctx, command...)
	call.SetFirstKeyPos(3)
	attempt := Attempt{Interval: Interval{Start: l.recorder.Elapsed()}}
	_ = library.Process(ctx, call) // The call holds the error.
	attempt.End = l.recorder.Elapsed()
	attempt.decodeReply(call.Slice())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	payment.Attempts = append(payment.Attempts, attempt)
	return attempt
}

func (a *Attempt) decodeReply(fields []any, err error) {
	errorReply, isReply := errors.AsType[goredis.Error](err)
	switch {
	case err == nil && len(fields) >= 2:
		a.Outcome, a.Token = Outcome(fmt.Sprint(fields[0])), fmt.Sprint(fields[1])
		if a.Outcome != OutcomePending && (len(fields) != 3 || a.Outcome != OutcomeOK && a.Outcome != OutcomeDuplicate) {
			a.Outcome, a.Error = OutcomeInvalid, fmt.Sprint(fields)
		}
	case err == nil:
		a.Outcome, a.Error = OutcomeInvalid, fmt.Sprint(fields)
	case !isReply:
		a.Outcome = OutcomeUnknown
	default:
		a.Outcome, a.Error = classifyCrossShardError(errorReply.Error()), errorReply.Error()
	}
}

func (l *crossShardLoad) readBalance(ctx context.Context, library goredis.UniversalClient, account int) {
	read := BalanceRead{Interval: Interval{Start: l.recorder.Elapsed()}, Account: account}
	var err error
	if read.Balance, err = library.Get(ctx, l.record.Accounts[account].Key).Int64(); errors.Is(err, goredis.Nil) {
		read.Balance = absentBalance
	} else if err != nil {
		return
	}
	read.End = l.recorder.Elapsed()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.record.Reads = append(l.record.Reads, read)
}

// readCrossShardState reads the records until none is pending, between two equal readings of the balances. It repeats no payment.
func (r *Recorder) readCrossShardState(ctx context.Context, record *CrossShardRecord) error {
	return r.retryInCluster(ctx, func(library goredis.UniversalClient) error {
		for deadline := time.Now().Add(settlementTimeout); ; wakeup.Sleep(ctx, attachedInterval) {
			previous := slices.Clone(record.Accounts)
			hasPending, err := record.readLegs(ctx, library)
			if err == nil {
				err = record.readBalances(ctx, library)
			}
			if err != nil || !hasPending && slices.Equal(previous, record.Accounts) || time.Now().After(deadline) {
				return err
			}
		}
	})
}

func (r *CrossShardRecord) readBalances(ctx context.Context, library goredis.UniversalClient) (err error) {
	for index := range r.Accounts {
		account := &r.Accounts[index]
		if account.FinalBalance, err = library.Get(ctx, account.Key).Int64(); errors.Is(err, goredis.Nil) {
			account.FinalBalance = absentBalance
		} else if err != nil {
			return err
		}
	}
	return nil
}

func (r *CrossShardRecord) readLegs(ctx context.Context, library goredis.UniversalClient) (hasPending bool, err error) {
	for payments := range slices.Chunk(r.Payments, readBackBatchSize) {
		pipeline, replies := library.Pipeline(), map[*Leg]*goredis.SliceCmd{}
		for _, payment := range payments {
			for index := range payment.Legs {
				if leg := &payment.Legs[index]; leg.Outcome == OutcomeAbsent || leg.Outcome == OutcomePending {
					replies[leg] = pipeline.HMGet(ctx, leg.Key, "status", "gtid")
				}
			}
		}
		if _, err := pipeline.Exec(ctx); err != nil {
			return false, err
		}
		for leg, reply := range replies {
			if fields := reply.Val(); fields[0] != nil {
				leg.Outcome, leg.Token = Outcome(fmt.Sprint(fields[0])), fmt.Sprintf("%d:%s", r.Accounts[0].Shard, fields[1])
			}
			hasPending = hasPending || leg.Outcome == OutcomePending
		}
	}
	return hasPending, nil
}
