package server

import (
	"iter"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/eventloop"
	"example.com/cascade/internal/model/config"
	"example.com/cascade/internal/serving/fairshare"
)

const (
	// maxWorkerCount bounds the connections of one class that wait for the disk,
	// each of which occupies a thread.
	maxWorkerCount = 128
	// The executor works in the order of arrival, so this and fairshare.Window bound
	// what a single payment can find in front of it.
	maxPendingDataSize = 4 << 20
	// A class that has reached minSaturatingSize, or its window since, saturates the node for saturationPeriod.
	minSaturatingSize = maxPendingDataSize
	saturationPeriod  = time.Second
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
	// The class pauses while the executor holds maxPendingSize bytes of its requests, or the window of share. With 0 it never does.
	maxPendingSize int64
	share          *share
	// pausedAt is the uptime at which the pool was last paused, and needsResume is set until it is resumed.
	pausedAt    atomic.Int64
	needsResume atomic.Bool
	pendingSize atomic.Int64
	delayedSize atomic.Int64
}

func (c *trafficClass) startPool(minCount, maxCount int) *trafficClass {
	c.pool = eventloop.NewPool(eventloop.PoolOptions{MinWorkerCount: minCount, MaxWorkerCount: maxCount, IsPaused: c.pauseIfFull})
	return c
}

// getLimit applies a window below minSaturatingSize only to a class that has recently exceeded that.
// The window also shrinks when a disk or link becomes slow, which must not hold up a load below capacity.
func (c *trafficClass) getLimit() int64 {
	limit := c.share.getWindowSize()
	if limit < minSaturatingSize && !c.wasPausedSince(max(0, c.share.activity.GetTime()-saturationPeriod)) {
		limit = minSaturatingSize
	}
	return min(c.maxPendingSize, limit)
}

func (c *trafficClass) isPaused() bool {
	return c.maxPendingSize > 0 && c.pendingSize.Load() >= c.getLimit()
}

// pauseIfFull is isPaused for a caller that then waits in the pool, which addPending resumes.
func (c *trafficClass) pauseIfFull() bool {
	if !c.isPaused() {
		return false
	}
	c.pausedAt.Store(int64(c.share.scheduler.getUptime()))
	c.needsResume.Store(true)
	return c.isPaused() // The last answer may have preceded the store.
}

func (c *trafficClass) wasPausedSince(uptime time.Duration) bool {
	return time.Duration(c.pausedAt.Load()) > uptime
}

// addPending records size bytes as submitted to the executor, or as answered if size is negative.
func (c *trafficClass) addPending(size int) {
	if c.maxPendingSize == 0 {
		return
	}
	if c.pendingSize.Add(int64(size)); size < 0 && c.needsResume.Load() && !c.isPaused() {
		c.needsResume.Store(false)
		c.pool.Resume()
	}
}

// scheduler holds the classes of a server, for each account (journal/client-isolation.md, journal/fair-shares.md).
type scheduler struct {
	// handshake is the cryptography of a TLS handshake. Any delay makes pools start thousands at once.
	// Answering them faster would saturate the clients' processors too (journal/forwarding.md).
	handshake *trafficClass
	// shares does not change. The name "" stands for the clients without an account.
	shares       map[string]*share
	activities   iter.Seq[*fairshare.Activity]
	window       *fairshare.Window
	getUptime    func() time.Duration
	isServing    func() bool
	hasBulkInput atomic.Bool
}

func newScheduler(server *Server) *scheduler {
	s := &scheduler{
		handshake: new(trafficClass).startPool(1, max(1, runtime.GOMAXPROCS(0)/8)),
		shares:    map[string]*share{}, window: fairshare.NewWindow(), getUptime: server.memory.GetUptime, isServing: server.executor.IsServing,
	}
	var activities []*fairshare.Activity
	for _, account := range append(config.Accounts{{}}, server.options.Users...) {
		s.shares[account.Name] = newShare(s, account, server.metrics.getShareMetrics(account.Name))
		activities = append(activities, &s.shares[account.Name].activity)
	}
	s.activities = slices.Values(activities)
	return s
}

// PollBulkLoad reports whether the server has worked on a bulk load since the last call.
func (s *Server) PollBulkLoad() bool {
	isBulkLoad := s.scheduler.hasBulkInput.Swap(false) || s.scheduler.handshake.pool.CountQueued() >= minBulkHandshakeCount
	for _, share := range s.scheduler.shares {
		isBulkLoad = isBulkLoad || share.data.pendingSize.Load() >= maxPendingDataSize
	}
	return isBulkLoad
}

// permit is one connection's permission to work, which lasts until its pipeline flushes.
type permit struct {
	share  *share
	socket *eventloop.Socket
	// class is nil while the connection holds no permit.
	class    *trafficClass
	isInPool bool
	// hasQueued is set from a wait for a worker until takeQueued.
	hasQueued bool
	// requestCount counts the data requests since the last release.
	requestCount int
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
	if isKeyword(name, "transfer") || isKeyword(name, "hold") || isKeyword(name, "capture") {
		p.credit = 1 + paymentCredit
	}
}

// classify returns the class in which the last observed request runs.
func (p *permit) classify(requested *trafficClass) *trafficClass {
	switch {
	case p.credit == 0:
		return requested
	case p.bufferedSize > 0 || p.class == p.share.pipelinedPayment:
		return p.share.pipelinedPayment
	default:
		return p.share.singlePayment
	}
}

// acquire returns once the connection may work in class. It must hold no permit of another.
func (p *permit) acquire(class *trafficClass, mayBlock bool) {
	p.class = class
	if p.credit == 0 && p.bufferedSize > minBulkInputSize {
		p.share.scheduler.hasBulkInput.Store(true)
	}
	if !p.isInPool && (mayBlock || p.bufferedSize > class.maxLoopInputSize || class.isPaused()) {
		p.isInPool, p.hasQueued = true, true
		p.socket.MoveTo(class.pool)
	}
}

// takeQueued reports whether the connection has waited for a worker since the last call.
func (p *permit) takeQueued() (hasQueued bool) {
	hasQueued, p.hasQueued = p.hasQueued, false
	return hasQueued
}

func (p *permit) release() {
	if p.requestCount > 0 {
		p.share.metrics.requests.Add(float64(p.requestCount))
	}
	p.class, p.isInPool, p.hasQueued, p.requestCount = nil, false, false, 0
}
