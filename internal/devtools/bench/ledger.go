package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/client"
	"example.com/cascade/internal/base/tracepoint"
	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/devtools/bench/load"
	"example.com/cascade/internal/model/gtid"
)

const (
	// keysPerRequest is the size of the batches that load and check keys.
	keysPerRequest = 500
	// statusIndex is the position of the status in the reply to buildRecordCommand.
	statusIndex = 4
	// settlementTimeout is how long the record of an acknowledged payment may stay pending.
	settlementTimeout = 30 * time.Second
)

// acknowledgement is a payment's index in the workload and its token.
type acknowledgement struct {
	index uint64
	token client.Token
}

// ledger sends one shard's payments. Its memory does not grow with the number
// of acknowledged payments: their contents follow from the seed, and their
// tokens are summed into a digest.
type ledger struct {
	client        *client.Client
	transferBatch func(context.Context, []client.Payment) []client.TransferResult
	hashTag       string
	workload      *load.Workload
	formatID      func(*load.Payment) string
	checkInterval uint64
	allowsExpiry  bool
	hasAccounts   bool
	// Unless customers is nil, it replaces hashTag, and shardNumber is this ledger's index in it.
	customers   *customers
	shardNumber int

	// tokenDigest is the sum of hashToken over the acknowledged payments whose
	// records check reads.
	tokenDigest atomic.Uint64
	latest      atomic.Pointer[acknowledgement]

	mutex         sync.Mutex
	failedIndexes []uint64
}

func newLedger(clusterClient *client.Client, hashTag string, seed uint64, options *Options) *ledger {
	workload := load.NewWorkload(seed, options.AccountCount)
	workload.IsCold = options.IsCold
	formatID := (*load.Payment).HexID
	if options.HasTimeOrderedIDs {
		formatID = new(idClock).formatID
	}
	return &ledger{
		formatID:      formatID,
		client:        clusterClient,
		transferBatch: clusterClient.TransferBatch,
		hashTag:       hashTag,
		workload:      workload,
		allowsExpiry:  options.AllowsExpiry,
		hasAccounts:   options.HasAccounts,
		checkInterval: uint64(options.CheckInterval),
	}
}

func (l *ledger) getHashTag(account int) string {
	if l.customers == nil {
		return l.hashTag
	}
	return l.customers.formatTag(l.customers.tagNumbers[l.shardNumber][account])
}

func (l *ledger) formatAccountKey(account int) string {
	if l.customers != nil {
		return "a:" + l.getHashTag(account)
	}
	return "a:" + l.hashTag + ":" + strconv.Itoa(account)
}

func (l *ledger) buildPayment(index uint64) client.Payment {
	payment, payee := l.workload.Payment(index), l
	if l.customers != nil {
		payee = l.customers.choosePayee(l, payment.Index)
	}
	return client.Payment{
		Key:    "p:" + l.getHashTag(payment.From) + ":" + l.formatID(&payment),
		From:   l.formatAccountKey(payment.From),
		To:     payee.formatAccountKey(payment.To),
		Amount: payment.Amount,
		Memo:   string(payment.Memo[:]),
	}
}

func hashToken(index uint64, id gtid.GTID) uint64 {
	return load.Hash(load.Hash(index, uint64(id.Epoch)), uint64(id.Sequence))
}

func (l *ledger) prepare(ctx context.Context) error {
	if err := l.openBalances(ctx); err != nil || !l.hasAccounts {
		return err
	}
	return forEachRange(ctx, l.workload.AccountCount(), keysPerRequest, l.convertBalances)
}

func (l *ledger) openBalances(ctx context.Context) error {
	balance := strconv.FormatInt(load.OpeningBalance, 10)
	return forEachRange(ctx, l.workload.AccountCount(), keysPerRequest, func(ctx context.Context, first, end int) error {
		if l.customers != nil { // A read may be sent twice, and so may SETNX.
			_, err := l.readEachAccount(ctx, first, end, "SETNX", balance)
			return err
		}
		command := []string{"MSET"}
		for account := first; account < end; account++ {
			command = append(command, l.formatAccountKey(account), balance)
		}
		reply, _ := l.client.Write(ctx, command...)
		return reply.Error()
	})
}

// readEachAccount sends one command for each account from first up to end, and returns their replies.
func (l *ledger) readEachAccount(ctx context.Context, first, end int, name string, operands ...string) (values []string, err error) {
	commands := make([][]string, end-first)
	for offset := range commands {
		commands[offset] = append([]string{name, l.formatAccountKey(first + offset)}, operands...)
	}
	for _, reply := range l.client.ReadBatch(ctx, commands) {
		value, err := reply.ToAny()
		if err != nil && !errors.Is(err, client.ErrNotFound) {
			return nil, err
		}
		values = append(values, fmt.Sprint(value))
	}
	return values, nil
}

func (l *ledger) send(ctx context.Context, batch load.Batch) load.Outcome {
	indexes := make([]uint64, batch.Count)
	for offset := range indexes {
		indexes[offset] = batch.First + uint64(offset)
	}
	return l.sendIndexes(ctx, indexes, batch)
}

func (l *ledger) sendIndexes(ctx context.Context, indexes []uint64, batch load.Batch) (outcome load.Outcome) {
	payments := make([]client.Payment, len(indexes))
	for offset, index := range indexes {
		payments[offset] = l.buildPayment(index)
	}
	var digest uint64
	var latest acknowledgement
	sentAt := time.Now()
	for offset, result := range l.transferBatch(ctx, payments) {
		index := indexes[offset]
		if payments[offset].Amount == load.DeclinedAmount && errors.Is(result.Err, client.ErrInsufficientFunds) ||
			l.allowsExpiry && errors.Is(result.Err, client.ErrExpired) {
			continue
		}
		if result.Err != nil {
			outcome.AddFailure(result.Err)
			l.mutex.Lock()
			l.failedIndexes = append(l.failedIndexes, index)
			l.mutex.Unlock()
			continue
		}
		if token := result.Token; tracepoint.IsSampled(token.Sequence) && !batch.GetScheduledTime(0).IsZero() {
			tracepoint.Record(tracepoint.Completed, token.Shard, token.Sequence, time.Now(), "")
			tracepoint.Record(tracepoint.Scheduled, token.Shard, token.Sequence, batch.GetScheduledTime(offset), "")
			tracepoint.Record(tracepoint.ClientSent, token.Shard, token.Sequence, sentAt, "")
		}
		if index%l.checkInterval == 0 {
			digest += hashToken(index, result.Token.GTID)
		}
		if result.Token.Sequence > latest.token.Sequence {
			latest = acknowledgement{index, result.Token}
		}
	}
	l.tokenDigest.Add(digest)
	if previous := l.latest.Load(); outcome.FailedCount < len(indexes) &&
		(previous == nil || previous.token.Sequence < latest.token.Sequence) {
		l.latest.Store(&latest)
	}
	outcome.Epoch = uint64(latest.token.Epoch)
	return outcome
}

func (l *ledger) check(ctx context.Context, sentCount uint64) (Check, error) {
	if err := l.settleFailures(ctx); err != nil {
		return Check{}, err
	}
	recordCount := int((sentCount + l.checkInterval - 1) / l.checkInterval)
	if err := l.checkRecords(ctx, recordCount); err != nil {
		return Check{}, err
	}
	if err := l.checkBalances(ctx, sentCount); err != nil {
		return Check{}, err
	}
	return Check{PaymentCount: int(sentCount), RecordCount: recordCount, KeyCount: l.workload.AccountCount()}, nil
}

// settleFailures repeats the payments that were never acknowledged. One of
// them could otherwise commit while the balances are read.
func (l *ledger) settleFailures(ctx context.Context) error {
	failedIndexes := l.failedIndexes
	l.failedIndexes = nil
	var lastErr error
	for indexes := range slices.Chunk(failedIndexes, keysPerRequest) {
		if lastErr != nil {
			l.failedIndexes = append(l.failedIndexes, indexes...)
		} else if outcome := l.sendIndexes(ctx, indexes, load.Batch{}); outcome.Err != nil {
			lastErr = fmt.Errorf("settle %d unacknowledged payments: %w", len(failedIndexes), outcome.Err)
		}
	}
	return lastErr
}

func (l *ledger) checkRecords(ctx context.Context, recordCount int) error {
	var storedDigest atomic.Uint64
	err := forEachRange(ctx, recordCount, keysPerRequest, func(ctx context.Context, first, end int) error {
		payments, commands := make([]client.Payment, end-first), make([][]string, end-first)
		for offset := range payments {
			payments[offset] = l.buildPayment(uint64(first+offset) * l.checkInterval)
			commands[offset] = buildRecordCommand(payments[offset])
		}
		var digest uint64
		var absent []client.Payment
		for offset, reply := range l.readSettledRecords(ctx, commands) {
			if fields, _ := reply.ToArray(); l.allowsExpiry && len(fields) > 0 && fields[0].IsNil() {
				absent = append(absent, payments[offset])
				continue
			}
			id, err := compareRecord(payments[offset], reply, false)
			if err != nil {
				return err
			}
			if payments[offset].Amount != load.DeclinedAmount { // A decline has no token.
				digest += hashToken(uint64(first+offset)*l.checkInterval, id)
			}
		}
		storedDigest.Add(digest)
		return l.checkExpired(ctx, absent)
	})
	if err == nil && !l.allowsExpiry && storedDigest.Load() != l.tokenDigest.Load() {
		return fmt.Errorf("%w: a payment is stored with another GTID than it was acknowledged with", ErrMismatch)
	}
	return err
}

// readSettledRecords waits for the records that are still pending, as they may briefly be after an acknowledgement.
func (l *ledger) readSettledRecords(ctx context.Context, commands [][]string) []client.Reply {
	isPending := func(reply client.Reply) bool {
		fields, _ := reply.AsStrSlice()
		return len(fields) > statusIndex && fields[statusIndex] == "pending"
	}
	for deadline := time.Now().Add(settlementTimeout); ; {
		replies := l.client.ReadBatch(ctx, commands)
		if l.customers == nil || !slices.ContainsFunc(replies, isPending) || time.Now().After(deadline) || !wakeup.Sleep(ctx, pendingRetryInterval) {
			return replies
		}
	}
}

func (l *ledger) checkExpired(ctx context.Context, payments []client.Payment) error {
	for offset, result := range l.client.TransferBatch(ctx, payments) {
		if !errors.Is(result.Err, client.ErrExpired) {
			return errors.Join(fmt.Errorf("%w: payment key=%s has no record and has not expired", ErrMismatch, payments[offset].Key), result.Err)
		}
	}
	return nil
}

// buildRecordCommand returns the command whose reply compareRecord takes.
func buildRecordCommand(payment client.Payment) []string {
	return []string{"HMGET", payment.Key, "from", "to", "amount", "memo", "status", "gtid"}
}

// compareRecord checks the stored record of an acknowledged payment and
// returns its GTID.
func compareRecord(payment client.Payment, reply client.Reply, mayBePending bool) (gtid.GTID, error) {
	fields, err := reply.AsStrSlice()
	if err != nil {
		return gtid.GTID{}, fmt.Errorf("read payment key=%s: %w", payment.Key, err)
	}
	expected := []string{payment.From, payment.To, strconv.FormatInt(payment.Amount, 10), payment.Memo, "ok"}
	if payment.Amount == load.DeclinedAmount {
		expected[statusIndex] = "insufficient"
	} else if mayBePending && len(fields) > statusIndex && fields[statusIndex] == "pending" {
		expected[statusIndex] = "pending"
	}
	if len(fields) != len(expected)+1 || !slices.Equal(fields[:len(expected)], expected) {
		return gtid.GTID{}, fmt.Errorf("%w: acknowledged payment key=%s has fields %.40q, expected %.40q",
			ErrMismatch, payment.Key, fields, expected)
	}
	id, err := gtid.Parse(fields[len(expected)])
	if err != nil {
		return gtid.GTID{}, fmt.Errorf("%w: payment key=%s: %w", ErrMismatch, payment.Key, err)
	}
	return id, nil
}

func (l *ledger) checkBalances(ctx context.Context, sentCount uint64) error {
	var balances []int64
	if l.customers != nil {
		balances = l.customers.balances[l.shardNumber]
	} else {
		balances = l.workload.ComputeBalances(sentCount)
	}
	if l.hasAccounts && !l.allowsExpiry {
		if err := l.checkStatements(ctx, balances); err != nil {
			return err
		}
	}
	return forEachRange(ctx, len(balances), keysPerRequest, func(ctx context.Context, first, end int) error {
		actual, err := l.readBalances(ctx, first, end)
		if err != nil {
			return fmt.Errorf("read balances: %w", err)
		}
		if len(actual) != end-first {
			return fmt.Errorf("%w: MGET of %d keys returned %d values", ErrMismatch, end-first, len(actual))
		}
		for offset, expected := range balances[first:end] {
			if actual[offset] != strconv.FormatInt(expected, 10) {
				return fmt.Errorf("%w: key=%s has balance=%q, expected %d", ErrMismatch, l.formatAccountKey(first+offset), actual[offset], expected)
			}
		}
		return nil
	})
}

func (l *ledger) readBalances(ctx context.Context, first, end int) ([]string, error) {
	if l.customers != nil {
		return l.readEachAccount(ctx, first, end, "GET")
	}
	command := []string{"MGET"}
	for account := first; account < end; account++ {
		command = append(command, l.formatAccountKey(account))
	}
	return l.client.Read(ctx, command...).AsStrSlice()
}
