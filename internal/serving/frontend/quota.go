package frontend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
)

const (
	// freeInputSize is the part of an unfinished request that counts as the
	// connection's fixed overhead. It is also all that a client gets before AUTH.
	freeInputSize = resp.MaxUnauthenticatedSize
	// Connections poll for memory, with exponential backoff. Waking thousands of
	// them on every release would cost most when the node has least to spare.
	minMemoryPollDelay = time.Millisecond
	maxMemoryPollDelay = 64 * time.Millisecond
	// MemoryTimeout is how long a read waits for memory.
	MemoryTimeout = 5 * StallTimeout
)

// Quota is one connection's share of a Memory. Only its task may call it, unless a method says otherwise.
type Quota struct {
	memory  *Memory
	socket  *eventloop.Socket
	Account *memorybudget.Account
	// input covers the unfinished request and MULTI's queue.
	input memorybudget.Reservation
	// inputWait is the time spent waiting for the client while holding input.
	inputWait time.Duration
	// stalledSince is when the client began to delay that input, on the clock of Memory.GetUptime, or 0.
	stalledSince  atomic.Int64
	hasOvercommit bool
	watchSize     int
}

func (q *Quota) initialize(memory *Memory, socket *eventloop.Socket) {
	q.memory, q.socket, q.Account = memory, socket, memory.NewAccount()
	q.input.Account = q.Account
}

// reserveInput charges for the unfinished request and the commands queued by MULTI.
func (q *Quota) reserveInput(unfinishedSize, queuedSize int) {
	// The parser's buffer grows ahead of the bytes, and indexes each argument.
	const expansionFactor = 2
	q.input.Resize(max(0, expansionFactor*(unfinishedSize-freeInputSize)) + max(0, queuedSize-freeInputSize))
}

// releaseInput ends the charge for a finished request. If it reports an overcommit,
// the caller must wait for the request's reply and then call releaseOvercommit.
func (q *Quota) releaseInput(queuedSize int) (hasOvercommit bool) {
	if q.input.Size() == 0 || queuedSize > freeInputSize {
		return false
	}
	q.input.Resize(0)
	q.inputWait = 0
	return q.hasOvercommit
}

// ReserveWatches charges for watched keys of size bytes. Above the limit it releases the charge, and fails.
func (q *Quota) ReserveWatches(size int) error {
	size = max(0, size-freeInputSize)
	total, limit := q.memory.watchSize.Add(int64(size-q.watchSize)), q.memory.AccountLimit()
	if q.watchSize = size; size > 0 && total > int64(limit) {
		q.ReleaseWatches()
		return fmt.Errorf("%w: the watched keys of all connections exceed limit=%d bytes", memorybudget.ErrExhausted, limit)
	}
	return nil
}

// ReleaseWatches follows the end of a watch.
func (q *Quota) ReleaseWatches() {
	if q.watchSize > 0 {
		q.memory.watchSize.Add(int64(-q.watchSize))
		q.watchSize = 0
	}
}

func (q *Quota) releaseOvercommit() {
	q.hasOvercommit = false
	q.memory.isOvercommitted.Store(false)
}

// startInputWait precedes a read from the socket, which may keep memory from others.
func (q *Quota) startInputWait() {
	if q.input.Size() > 0 {
		q.stalledSince.Store(int64(max(1, q.memory.GetUptime()-q.inputWait)))
	}
}

func (q *Quota) stopInputWait() {
	if q.input.Size() > 0 {
		q.inputWait = q.memory.GetUptime() - time.Duration(q.stalledSince.Swap(0))
	}
}

func (q *Quota) getStallDuration() time.Duration {
	if since := q.stalledSince.Load(); since != 0 {
		return q.memory.GetUptime() - time.Duration(since)
	}
	return 0
}

// poll frees what it can, sleeps for delay, and returns the next delay.
func (q *Quota) poll(delay time.Duration) time.Duration {
	q.socket.Detach()
	q.memory.RelievePressure()
	time.Sleep(delay)
	return min(2*delay, maxMemoryPollDelay)
}

// Retry calls attempt until it does not fail for lack of memory, or a timeout
// or ctx ends. It calls beforeWait after each such failure.
func (q *Quota) Retry(ctx context.Context, attempt func() error, beforeWait func()) error {
	var deadline time.Duration
	for delay := minMemoryPollDelay; ; delay = q.poll(delay) {
		err := attempt()
		if err == nil || !errors.Is(err, memorybudget.ErrExhausted) {
			return err
		}
		now := q.memory.GetUptime()
		deadline = cmp.Or(deadline, now+MemoryTimeout)
		if beforeWait(); now >= deadline || ctx.Err() != nil {
			return err
		}
	}
}

// WaitForCapacity blocks until the connection may take on more requests, or ctx ends.
func (q *Quota) WaitForCapacity(ctx context.Context) error {
	for delay := minMemoryPollDelay; ctx.Err() == nil && !q.HasCapacity(); {
		delay = q.poll(delay)
	}
	return ctx.Err()
}

// HasCapacity reports whether WaitForCapacity would return at once.
func (q *Quota) HasCapacity() bool {
	outputSize := q.Account.Used() - q.input.Size()
	switch {
	case outputSize >= q.memory.AccountLimit():
		return false
	case !q.memory.IsUnderPressure(), q.input.Size() == 0 && outputSize < q.memory.options.GuaranteedSize:
		return true
	case outputSize > 0:
		return false
	case q.input.Size() == 0:
		return !q.memory.IsExhausted()
	}
	// Unfinished requests can hold the whole budget, and free it only by
	// finishing. One connection at a time may therefore overcommit.
	q.hasOvercommit = q.hasOvercommit || q.memory.isOvercommitted.CompareAndSwap(false, true)
	return q.hasOvercommit
}

// IsAtLimit reports whether the connection holds all that one may. Any goroutine may call it.
func (q *Quota) IsAtLimit() bool { return q.Account.Used() >= q.memory.AccountLimit() }

// CanHold reports whether there is memory for a reply of size bytes. Any goroutine may call it.
func (q *Quota) CanHold(size int) bool {
	return q.Account.Used()+size <= q.memory.options.GuaranteedSize || !q.IsAtLimit() && !q.memory.IsExhausted()
}
