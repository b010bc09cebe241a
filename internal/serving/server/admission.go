package server

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/cascade/internal/base/memorybudget"
	"example.com/cascade/internal/model/resp"
)

const (
	// maxPendingSize bounds one connection's unanswered requests, so that a deep
	// pipeline does not put its whole backlog in front of other clients.
	maxPendingSize = 8 << 20
	// freeInputSize is the part of an unfinished request that counts as the
	// connection's fixed overhead. It is also all that a client gets before AUTH.
	freeInputSize = 32 << 10
	// Connections poll for memory, with exponential backoff. Waking thousands of
	// them on every release would cost most when the node has least to spare.
	minMemoryPollDelay = time.Millisecond
	maxMemoryPollDelay = 64 * time.Millisecond
	// memoryTimeoutFactor times StallTimeout is how long a read waits for memory.
	memoryTimeoutFactor = 5
)

var errUnauthenticatedSize = &resp.ProtocolError{Reason: "the request is too large for an unauthenticated connection"}

// getUptime is a monotonic clock whose readings fit an atomic integer and are never 0.
func (s *Server) getUptime() time.Duration { return time.Since(s.startedAt) + 1 }

// reserveInput charges for the unfinished request and the commands queued by MULTI.
func (c *connection) reserveInput() error {
	if c.role == "" && c.inputSize > freeInputSize {
		return errUnauthenticatedSize
	}
	// The parser's buffer grows ahead of the bytes, and indexes each argument.
	const expansionFactor = 2
	c.inputMemory.Resize(max(0, expansionFactor*(c.inputSize-freeInputSize)) + max(0, c.session.Size()-freeInputSize))
	return nil
}

// releaseInput follows each request, whose memory is now charged to its group.
func (c *connection) releaseInput() {
	c.inputSize = 0
	if c.inputMemory.Size() == 0 || c.session.Size() > freeInputSize {
		return
	}
	c.inputMemory.Resize(0)
	c.inputWait = 0
	if c.hasOverdraft {
		c.drain()
		c.hasOverdraft = false
		<-c.server.overdraft
	}
}

// startInputTiming reports whether the next read from the socket keeps memory from others.
func (c *connection) startInputTiming() bool {
	if c.inputMemory.Size() == 0 {
		return false
	}
	c.stalledSince.Store(int64(max(1, c.server.getUptime()-c.inputWait)))
	return true
}

// waitForCapacity flushes, then applies back-pressure: it blocks until the
// connection may take on more requests.
func (c *connection) waitForCapacity() error {
	c.flush()
	c.output.waitForPendingSize(maxPendingSize)
	for delay := minMemoryPollDelay; c.ctx.Err() == nil && !c.hasCapacity(); {
		delay = c.pollMemory(delay)
	}
	return c.ctx.Err()
}

func (c *connection) hasCapacity() bool {
	budget, outputSize := c.server.budget, c.account.Used()-c.inputMemory.Size()
	switch {
	case outputSize >= budget.AccountLimit():
		return false
	case !budget.IsUnderPressure():
		return true
	case outputSize > 0:
		return false
	case c.inputMemory.Size() == 0:
		return !budget.IsExhausted()
	case c.hasOverdraft:
		return true
	}
	// Unfinished requests can hold the whole budget, and free it only by
	// finishing. One connection at a time may therefore overdraw.
	select {
	case c.server.overdraft <- struct{}{}:
		c.hasOverdraft = true
	default:
	}
	return c.hasOverdraft
}

// pollMemory frees what it can, sleeps for delay, and returns the next delay.
func (c *connection) pollMemory(delay time.Duration) time.Duration {
	c.server.evictionLimiter.Do(c.server.evictStalledClients)
	time.Sleep(delay)
	return min(2*delay, maxMemoryPollDelay)
}

// retryWithMemory calls attempt, which reads storage, until it does not fail for
// lack of memory or the timeout ends.
func (c *connection) retryWithMemory(attempt func() error) error {
	var deadline time.Duration
	for delay := minMemoryPollDelay; ; delay = c.pollMemory(delay) {
		c.acquireStorageReader()
		err := attempt()
		if err == nil || !errors.Is(err, memorybudget.ErrExhausted) {
			return err
		}
		now := c.server.getUptime()
		deadline = cmp.Or(deadline, now+memoryTimeoutFactor*c.server.options.StallTimeout)
		if c.flush(); now >= deadline || c.ctx.Err() != nil {
			return err
		}
	}
}

func (c *connection) acquireStorageReader() {
	if !c.isStorageReader {
		c.server.storageReaders <- struct{}{}
		c.isStorageReader = true
	}
}

func (c *connection) releaseStorageReader() {
	if c.isStorageReader {
		<-c.server.storageReaders
		c.isStorageReader = false
	}
}

// evictStalledClients ends memory pressure by disconnecting the clients that hold
// the most memory while they keep the server waiting. Without pressure, a slow
// client is only slowed down.
func (s *Server) evictStalledClients() {
	if !s.budget.IsUnderPressure() {
		return
	}
	type candidate struct {
		*connection
		size int
	}
	var candidates []candidate
	threshold := int64(s.getUptime() - s.options.StallTimeout)
	isStalled := func(since int64) bool { return since != 0 && since <= threshold }
	excessSize := s.budget.Used() - s.options.BufferSize/2
	for _, c := range s.listConnections() {
		if c.ctx.Err() != nil {
			excessSize -= c.account.Used()
		} else if isStalled(c.output.writingSince.Load()) || isStalled(c.stalledSince.Load()) {
			candidates = append(candidates, candidate{c, c.account.Used()})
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
