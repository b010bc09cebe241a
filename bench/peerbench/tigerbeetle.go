package main

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/cascade/internal/devtools/bench/load"
)

//go:embed tigerbeetle.cjs
var tigerBeetleScript string

// The operations of tigerbeetle.cjs. The first two return 1 for a new object and 0 for a
// duplicate. The third returns credits minus debits for each account that exists.
const (
	operationCreateAccounts uint32 = iota
	operationCreateTransfers
	operationLookupAccounts
)

// tigerBeetleMaxBatchSize is the most events that fit in one request.
const tigerBeetleMaxBatchSize = 8189

// messageHeader precedes Count events in a request, and Count int64 values in a reply. All are little-endian.
type messageHeader struct {
	Operation, RequestID, Count uint32
}

// tigerBeetleEvent is a transfer, or with only its id an account. TigerBeetle reserves the id 0.
type tigerBeetleEvent struct {
	idLow, idHigh     uint64
	debitID, creditID uint32
	amount            uint64
}

// tigerBeetle spreads the workers over sessions, each of which batches what its workers send.
// Accounts have no limit and no history, and transfers no user data, which would cost indexes.
type tigerBeetle struct {
	sessions            []*tigerBeetleSession
	paymentSessionCount int
	hasOrderedIDs       bool
	accountCount        int
	createdCount        atomic.Int64
}

func openTigerBeetle(hasOrderedIDs bool) func(connectionOptions) (database, error) {
	return func(options connectionOptions) (database, error) {
		if options.sessionCount < 1 {
			return nil, fmt.Errorf("sessions=%d, expected at least 1", options.sessionCount)
		}
		cluster := &tigerBeetle{paymentSessionCount: options.sessionCount, hasOrderedIDs: hasOrderedIDs}
		for range max(options.sessionCount, options.loadingSessionCount) {
			session, err := startTigerBeetleSession(options.addresses)
			if err != nil {
				return nil, fmt.Errorf("start the client of TigerBeetle: %w", err)
			}
			cluster.sessions = append(cluster.sessions, session)
		}
		return cluster, nil
	}
}

// findPrimary returns 0 at once: a client cannot ask for the primary, and retries until there is one.
func (t *tigerBeetle) findPrimary(context.Context) (int, error) {
	return 0, nil
}

func (t *tigerBeetle) prepare(_ context.Context, accountCount, _ int) error {
	t.accountCount = accountCount
	_, err := t.callForAccounts(operationCreateAccounts)
	return err
}

// callForAccounts returns the value of operation for every account, in order. The sessions take turns.
func (t *tigerBeetle) callForAccounts(operation uint32) ([]int64, error) {
	events := make([]tigerBeetleEvent, t.accountCount)
	for account := range events {
		events[account].idLow = uint64(account) + 1
	}
	chunks := slices.Collect(slices.Chunk(events, tigerBeetleMaxBatchSize))
	values, errs := make([][]int64, len(chunks)), make([]error, len(t.sessions))
	var group sync.WaitGroup
	for number, session := range t.sessions {
		group.Go(func() {
			for index := number; index < len(chunks) && errs[number] == nil; index += len(t.sessions) {
				values[index], errs[number] = session.call(operation, chunks[index])
			}
		})
	}
	group.Wait()
	return slices.Concat(values...), errors.Join(errs...)
}

func (t *tigerBeetle) transfer(_ context.Context, worker int, payments []load.Payment) error {
	events := make([]tigerBeetleEvent, len(payments))
	for index, payment := range payments {
		event := tigerBeetleEvent{
			idLow: binary.LittleEndian.Uint64(payment.ID[:8]), idHigh: binary.LittleEndian.Uint64(payment.ID[8:]),
			debitID: uint32(payment.From) + 1, creditID: uint32(payment.To) + 1, amount: uint64(payment.Amount),
		}
		if t.hasOrderedIDs { // Ids increase by one, as those of the client's id() do within a millisecond.
			event.idLow, event.idHigh = payment.Index, 1
		}
		events[index] = event
	}
	createdCounts, err := t.sessions[worker%t.paymentSessionCount].call(operationCreateTransfers, events)
	for _, count := range createdCounts {
		t.createdCount.Add(count)
	}
	return err
}

// readState counts the payments that were reported as new, since TigerBeetle has no request for their number.
func (t *tigerBeetle) readState(context.Context) (paymentCount int, balances []int64, err error) {
	balances, err = t.callForAccounts(operationLookupAccounts)
	for account := range balances {
		balances[account] += load.OpeningBalance
	}
	return int(t.createdCount.Load()), balances, err
}

// tigerBeetleSession exchanges messages with one process of tigerbeetle.cjs.
type tigerBeetleSession struct {
	requests      io.Writer // A pipe, whose concurrent writes do not interleave.
	lastRequestID atomic.Uint32
	replyChannels sync.Map // By request id.
	closed        chan struct{}
	err           error // Set before closed is closed.
}

// startTigerBeetleSession needs the package tigerbeetle-node in $NODE_PATH. The process ends with this one.
func startTigerBeetleSession(addresses []string) (*tigerBeetleSession, error) {
	// A large young generation holds the objects of full batches until they are garbage.
	command := exec.Command("node", "--min-semi-space-size=64", "--max-semi-space-size=64", "--eval", tigerBeetleScript)
	command.Args = append(command.Args, addresses...)
	command.Stderr = os.Stderr
	requests, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	replies, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	session := &tigerBeetleSession{requests: requests, closed: make(chan struct{})}
	go func() {
		session.err = fmt.Errorf("read from the client of TigerBeetle: %w", session.dispatchReplies(bufio.NewReaderSize(replies, 64<<10)))
		close(session.closed)
	}()
	return session, nil
}

func (s *tigerBeetleSession) dispatchReplies(replies io.Reader) error {
	for {
		var header messageHeader
		if err := binary.Read(replies, binary.LittleEndian, &header); err != nil {
			return err
		}
		values := make([]int64, header.Count)
		if err := binary.Read(replies, binary.LittleEndian, values); err != nil {
			return err
		}
		channel, isKnown := s.replyChannels.LoadAndDelete(header.RequestID)
		if !isKnown {
			return fmt.Errorf("request_id=%d is unknown", header.RequestID)
		}
		channel.(chan []int64) <- values
	}
}

// call returns one value for each event. It has no timeout, as TigerBeetle's clients have none.
func (s *tigerBeetleSession) call(operation uint32, events []tigerBeetleEvent) ([]int64, error) {
	requestID, reply := s.lastRequestID.Add(1), make(chan []int64, 1)
	s.replyChannels.Store(requestID, reply)
	request, err := binary.Append(nil, binary.LittleEndian, messageHeader{operation, requestID, uint32(len(events))})
	if err != nil {
		return nil, err
	}
	for _, event := range events {
		for _, word := range [...]uint64{event.idLow, event.idHigh, uint64(event.creditID)<<32 | uint64(event.debitID), event.amount} {
			request = binary.LittleEndian.AppendUint64(request, word)
		}
	}
	if _, err := s.requests.Write(request); err != nil {
		return nil, fmt.Errorf("write to the client of TigerBeetle: %w", err)
	}
	select {
	case <-s.closed:
		return nil, s.err
	case values := <-reply:
		if len(values) != len(events) {
			return nil, fmt.Errorf("operation=%d returned value_count=%d, expected %d", operation, len(values), len(events))
		}
		return values, nil
	}
}
