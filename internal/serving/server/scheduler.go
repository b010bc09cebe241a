package server

import (
	"runtime"
	"sync/atomic"

	"example.com/cascade/internal/base/eventloop"
)

const (
	// maxWorkerCount bounds the connections of one class that wait for the disk,
	// each of which occupies a thread.
	maxWorkerCount = 128
	// The executor works in the order of arrival, so these bound what a single
	// payment can find in front of it.
	maxPendingDataSize    = 4 << 20
	maxPendingPaymentSize = 16 << 20
	// Until a class has maxDelayedSize bytes that wait for large requests, those do not count as pending. Payments pass them.
	maxDelayedSize = 32 << 20
	// paymentCredit is the number of requests after a payment that count as payments
	// too. Its connection's next payment would otherwise wait behind them.
	paymentCredit = 16
	// A connection with more than minBulkInputSize bytes of requests other than payments waiting is a bulk load.
	minBulkInputSize = 8 << 10
	// So are minBulkHandshakeCount waiting handshakes, all of which a change of primary would repeat.
	minBulkHandshakeCount = 16
)

// trafficClass is a kind of work. What is too long for the event loop, or may block,
// queues in the pool of its class, so that a burst of one kind does not delay the others.
type trafficClass struct {
	pool *eventloop.Pool
	// maxLoopInputSize is the most buffered input that the event loop works through by itself.
	maxLoopInputSize int
	// The class pauses while the executor holds maxPendingSize bytes of its requests, unless that is 0.
	maxPendingSize int64
	pendingSize    atomic.Int64
	delayedSize    atomic.Int64
}

func (c *trafficClass) startPool(minCount, maxCount int) *trafficClass {
	c.pool = eventloop.NewPool(eventloop.PoolOptions{MinWorkerCount: minCount, MaxWorkerCount: maxCount, IsPaused: c.isPaused})
	return c
}

func (c *trafficClass) isPaused() bool {
	return c.maxPendingSize > 0 && c.pendingSize.Load() >= c.maxPendingSize
}

// addPending records size bytes as submitted to the executor, or as answered if size is negative.
func (c *trafficClass) addPending(size int) {
	if c.maxPendingSize == 0 {
		return
	}
	after := c.pendingSize.Add(int64(size))
	if before := after - int64(size); before >= c.maxPendingSize && after < c.maxPendingSize {
		c.pool.Resume()
	}
}

// scheduler holds the classes of a server (journal/client-isolation.md).
type scheduler struct {
	// handshake is the cryptography of a TLS handshake. Any delay makes pools start thousands at once.
	// Answering them faster would saturate the clients' processors too (journal/forwarding.md).
	handshake *trafficClass
	// local requests read no data, and data requests are the reads and writes other than payments.
	local, data      *trafficClass
	pipelinedPayment *trafficClass
	// singlePayment is a payment that arrived alone. It takes microseconds of
	// processor time, and is limited only for the disk's sake.
	singlePayment *trafficClass
	hasBulkInput  atomic.Bool
}

func newScheduler() *scheduler {
	halfCount := max(1, runtime.GOMAXPROCS(0)/2)
	return &scheduler{
		handshake:        new(trafficClass).startPool(1, max(1, halfCount/4)),
		local:            (&trafficClass{maxLoopInputSize: 1 << 10}).startPool(1, maxWorkerCount),
		data:             (&trafficClass{maxPendingSize: maxPendingDataSize}).startPool(1, maxWorkerCount),
		pipelinedPayment: (&trafficClass{maxLoopInputSize: 8 << 10, maxPendingSize: maxPendingPaymentSize}).startPool(halfCount, maxWorkerCount),
		singlePayment:    new(trafficClass).startPool(maxWorkerCount, maxWorkerCount),
	}
}

// PollBulkLoad reports whether the server has worked on a bulk load since the last call.
func (s *Server) PollBulkLoad() bool {
	return s.scheduler.hasBulkInput.Swap(false) || s.scheduler.data.isPaused() || s.scheduler.handshake.pool.CountQueued() >= minBulkHandshakeCount
}

// permit is one connection's permission to work, which lasts until its pipeline flushes.
type permit struct {
	scheduler *scheduler
	socket    *eventloop.Socket
	// class is nil while the connection holds no permit.
	class    *trafficClass
	isInPool bool
	// credit is what is left of paymentCredit.
	credit int
	// bufferedSize is the input that follows the last observed request.
	bufferedSize int
}

func (p *permit) observeRequest(arguments [][]byte, bufferedSize int) {
	name := arguments[0]
	if isKeyword(name, "fcall") && len(arguments) > 1 {
		name = arguments[1]
	}
	p.credit, p.bufferedSize = max(0, p.credit-1), bufferedSize
	if isKeyword(name, "transfer") {
		p.credit = 1 + paymentCredit
	}
}

// classify returns the class in which the last observed request runs.
func (p *permit) classify(requested *trafficClass) *trafficClass {
	switch {
	case p.credit == 0:
		return requested
	case p.bufferedSize > 0 || p.class == p.scheduler.pipelinedPayment:
		return p.scheduler.pipelinedPayment
	default:
		return p.scheduler.singlePayment
	}
}

// acquire returns once the connection may work in class. It must hold no permit of another.
func (p *permit) acquire(class *trafficClass, mayBlock bool) {
	p.class = class
	if p.credit == 0 && p.bufferedSize > minBulkInputSize {
		p.scheduler.hasBulkInput.Store(true)
	}
	if !p.isInPool && (mayBlock || p.bufferedSize > class.maxLoopInputSize || class.isPaused()) {
		p.isInPool = true
		p.socket.MoveTo(class.pool)
	}
}

func (p *permit) release() { p.class, p.isInPool = nil, false }
