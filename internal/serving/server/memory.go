package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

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
	// stallTimeout is how long a client may keep memory from others by not
	// reading its replies or not finishing its request.
	stallTimeout = time.Second
	// memoryTimeout is how long a read waits for memory.
	memoryTimeout = 5 * stallTimeout
)

// clock is a monotonic clock whose readings fit an atomic integer and are never 0.
type clock struct{ startedAt time.Time }

func (c clock) getUptime() time.Duration { return time.Since(c.startedAt) + 1 }

// memoryPool is the memory for the requests and replies of all connections.
type memoryPool struct {
	*memorybudget.Budget
	clock clock
	// isOvercommitted is set while one quota may exceed the budget.
	isOvercommitted atomic.Bool
	// watchSize is the memory of all watched keys. They are held for any time, so they have a limit beside the budget.
	watchSize atomic.Int64
	// evict frees memory by disconnecting clients.
	evict           func()
	evictionLimiter rate.Sometimes
}

func newMemoryPool(size int, clock clock, evict func()) *memoryPool {
	return &memoryPool{
		Budget: memorybudget.NewBudget(size), clock: clock,
		evict: evict, evictionLimiter: rate.Sometimes{Interval: stallTimeout / 10},
	}
}

// quota is one connection's share of the memoryPool.
type quota struct {
	pool    *memoryPool
	socket  *eventloop.Socket
	account *memorybudget.Account
	// input covers the unfinished request and MULTI's queue.
	input memorybudget.Reservation
	// inputWait is the time spent waiting for the client while holding input.
	inputWait time.Duration
	// stalledSince is when the client began to delay that input, on the pool's clock, or 0.
	stalledSince  atomic.Int64
	hasOvercommit bool
	watchSize     int
}

func (q *quota) initialize(pool *memoryPool, socket *eventloop.Socket) {
	q.pool, q.socket, q.account = pool, socket, pool.NewAccount()
	q.input.Account = q.account
}

// reserveInput charges for the unfinished request and the commands queued by MULTI.
func (q *quota) reserveInput(unfinishedSize, queuedSize int) {
	// The parser's buffer grows ahead of the bytes, and indexes each argument.
	const expansionFactor = 2
	q.input.Resize(max(0, expansionFactor*(unfinishedSize-freeInputSize)) + max(0, queuedSize-freeInputSize))
}

// releaseInput ends the charge for a finished request. If it reports an overcommit,
// the caller must wait for the request's reply and then call releaseOvercommit.
func (q *quota) releaseInput(queuedSize int) (hasOvercommit bool) {
	if q.input.Size() == 0 || queuedSize > freeInputSize {
		return false
	}
	q.input.Resize(0)
	q.inputWait = 0
	return q.hasOvercommit
}

// reserveWatches charges for watched keys of size bytes. Above the limit it releases the charge, and fails.
func (q *quota) reserveWatches(size int) error {
	size = max(0, size-freeInputSize)
	total, limit := q.pool.watchSize.Add(int64(size-q.watchSize)), q.pool.AccountLimit()
	if q.watchSize = size; size > 0 && total > int64(limit) {
		q.releaseWatches()
		return fmt.Errorf("%w: the watched keys of all connections exceed limit=%d bytes", memorybudget.ErrExhausted, limit)
	}
	return nil
}

func (q *quota) releaseWatches() {
	if q.watchSize > 0 {
		q.pool.watchSize.Add(int64(-q.watchSize))
		q.watchSize = 0
	}
}

func (q *quota) releaseOvercommit() {
	q.hasOvercommit = false
	q.pool.isOvercommitted.Store(false)
}

// startInputWait precedes a read from the socket, which may keep memory from others.
func (q *quota) startInputWait() {
	if q.input.Size() > 0 {
		q.stalledSince.Store(int64(max(1, q.pool.clock.getUptime()-q.inputWait)))
	}
}

func (q *quota) stopInputWait() {
	if q.input.Size() > 0 {
		q.inputWait = q.pool.clock.getUptime() - time.Duration(q.stalledSince.Swap(0))
	}
}

func (q *quota) getStallDuration() time.Duration {
	if since := q.stalledSince.Load(); since != 0 {
		return q.pool.clock.getUptime() - time.Duration(since)
	}
	return 0
}

// poll frees what it can, sleeps for delay, and returns the next delay.
func (q *quota) poll(delay time.Duration) time.Duration {
	q.socket.Detach()
	if q.pool.IsUnderPressure() {
		q.pool.evictionLimiter.Do(q.pool.evict)
	}
	time.Sleep(delay)
	return min(2*delay, maxMemoryPollDelay)
}

// retry calls attempt until it does not fail for lack of memory, or a timeout
// or ctx ends. It calls beforeWait after each such failure.
func (q *quota) retry(ctx context.Context, attempt func() error, beforeWait func()) error {
	var deadline time.Duration
	for delay := minMemoryPollDelay; ; delay = q.poll(delay) {
		err := attempt()
		if err == nil || !errors.Is(err, memorybudget.ErrExhausted) {
			return err
		}
		now := q.pool.clock.getUptime()
		deadline = cmp.Or(deadline, now+memoryTimeout)
		if beforeWait(); now >= deadline || ctx.Err() != nil {
			return err
		}
	}
}

// waitForCapacity blocks until the connection may take on more requests, or ctx ends.
func (q *quota) waitForCapacity(ctx context.Context) error {
	for delay := minMemoryPollDelay; ctx.Err() == nil && !q.hasCapacity(); {
		delay = q.poll(delay)
	}
	return ctx.Err()
}

func (q *quota) hasCapacity() bool {
	outputSize := q.account.Used() - q.input.Size()
	switch {
	case outputSize >= q.pool.AccountLimit():
		return false
	case !q.pool.IsUnderPressure():
		return true
	case outputSize > 0:
		return false
	case q.input.Size() == 0:
		return !q.pool.IsExhausted()
	}
	// Unfinished requests can hold the whole budget, and free it only by
	// finishing. One connection at a time may therefore overcommit.
	q.hasOvercommit = q.hasOvercommit || q.pool.isOvercommitted.CompareAndSwap(false, true)
	return q.hasOvercommit
}

// evictStalledClients ends memory pressure by disconnecting the clients that hold
// the most memory while they keep the server waiting. Without pressure, a slow
// client is only slowed down.
func (s *Server) evictStalledClients() {
	type candidate struct {
		*connection
		size int
	}
	var candidates []candidate
	excessSize := s.memory.Used() - s.options.BufferSize/2
	for _, c := range s.connections.list() {
		if c.ctx.Err() != nil {
			excessSize -= c.quota.account.Used()
		} else if max(c.output.getStallDuration(), c.quota.getStallDuration()) >= stallTimeout {
			candidates = append(candidates, candidate{c, c.quota.account.Used()})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.size, a.size) })
	for _, evicted := range candidates {
		if excessSize < 0 {
			return
		}
		excessSize -= evicted.size
		s.metrics.closedConnections.WithLabelValues("stalled").Inc()
		s.options.Logger.Warn("disconnected a stalled client under memory pressure",
			"client_address", evicted.socket.RemoteAddr().String(), "buffer_bytes", evicted.size)
		evicted.abort()
	}
}
