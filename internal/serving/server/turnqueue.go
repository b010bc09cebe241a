package server

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

// adjustmentInterval is how often a turnQueue that has waiters revises its limit.
const adjustmentInterval = time.Millisecond

// unlimitedSize as maxPendingSize spares a turnQueue the counting.
const unlimitedSize = math.MaxInt

// turnQueue is a FIFO semaphore whose limit follows the load of the processors.
//
// No fixed limit would do: turns that wait for the disk need to overlap by the
// dozen, and turns that compute must leave a processor free. The limit therefore
// rises while processors are idle, and falls when none is.
type turnQueue struct {
	minLimit int
	// maxUnusedCount bounds the turns that a sudden burst can start at once.
	maxUnusedCount int
	// No turn is granted while the executor holds maxPendingSize bytes of earlier turns' requests.
	maxPendingSize      int64
	pendingSize         atomic.Int64
	countIdleProcessors func() int

	mutex              sync.Mutex
	limit, activeCount int
	waiters            []wakeup.Signal
	isAdjusting        bool
}

func newTurnQueue(minLimit, maxUnusedCount, maxPendingSize int, countIdleProcessors func() int) *turnQueue {
	return &turnQueue{
		minLimit: minLimit, limit: maxUnusedCount, maxUnusedCount: maxUnusedCount,
		maxPendingSize: int64(maxPendingSize), countIdleProcessors: countIdleProcessors,
	}
}

// acquire blocks until the caller has a turn. granted must have no pending notification.
func (q *turnQueue) acquire(granted wakeup.Signal) {
	q.mutex.Lock()
	if len(q.waiters) == 0 && q.canGrant() {
		q.activeCount++
		q.mutex.Unlock()
		return
	}
	q.waiters = append(q.waiters, granted)
	q.grantWaiters()
	q.mutex.Unlock()
	<-granted
}

func (q *turnQueue) release() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.activeCount--
	q.grantWaiters()
	q.limit = min(q.limit, q.activeCount+q.maxUnusedCount)
}

// addPending records size bytes as submitted to the executor, or as answered if size is negative.
func (q *turnQueue) addPending(size int) {
	if q.maxPendingSize == unlimitedSize {
		return
	}
	after := q.pendingSize.Add(int64(size))
	if before := after - int64(size); before >= q.maxPendingSize && after < q.maxPendingSize {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.grantWaiters()
	}
}

func (q *turnQueue) canGrant() bool {
	return q.activeCount < q.limit && q.pendingSize.Load() < q.maxPendingSize
}

// grantWaiters also schedules an adjustment if the limit keeps anyone waiting.
func (q *turnQueue) grantWaiters() {
	for len(q.waiters) > 0 && q.canGrant() {
		q.activeCount++
		q.waiters[0].Notify()
		q.waiters[0], q.waiters = nil, q.waiters[1:]
	}
	if len(q.waiters) > 0 && q.activeCount >= q.limit && !q.isAdjusting {
		q.isAdjusting = true
		time.AfterFunc(adjustmentInterval, q.adjustLimit)
	}
}

func (q *turnQueue) adjustLimit() {
	idleCount := q.countIdleProcessors()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case idleCount > 1:
		q.limit = min(q.limit+1, maxTurnCount)
	case idleCount < 1:
		q.limit = max(q.limit-1-q.limit/8, q.minLimit)
	}
	q.isAdjusting = false
	q.grantWaiters()
}
