package server

import (
	"container/list"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"example.com/cascade/internal/base/wakeup"
	"example.com/cascade/internal/serving/frontend"
)

const (
	// maxRefusalCount is the number of sockets beyond the limit, for clients that are authenticating
	// or being refused. With TLS that takes a handshake, which a client can delay.
	maxRefusalCount = 32
	// At the limit, a connection that has been idle for minEvictedIdleTime makes room for a new one.
	minEvictedIdleTime = 10 * time.Second
	// idleEvicted is the connection.idleSince of such a connection.
	idleEvicted = -1
)

// registry is the set of open connections, and the limit on its size. A connection counts towards the
// limit once it is admitted, with its first authenticated request. Until then any new one may replace it.
type registry struct {
	getUptime func() time.Duration
	limit     atomic.Int64
	// socketCount also counts the sockets that are not registered yet, or are being refused.
	socketCount    atomic.Int64
	socketReleased wakeup.Signal
	acceptedCount  atomic.Uint64
	// primaryBoundCount counts the connections whose clients would connect to the next primary too.
	primaryBoundCount atomic.Int64

	mutex sync.Mutex
	// members maps each connection to its element of pending, or to nil once it is admitted.
	members       map[*connection]*list.Element
	pending       list.List
	admittedCount int64
	// No connection can be evicted as idle before the uptime nextIdleAt.
	nextIdleAt time.Duration
	lastID     int64
}

// add gives c its identifier, unless it could not be admitted now.
func (r *registry) add(c *connection) bool {
	if r.isFull() {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.lastID++
	c.session.ID, r.members[c] = r.lastID, r.pending.PushBack(c)
	return true
}

// admit counts c towards the limit, if there is room or an idle connection can make some.
func (r *registry) admit(c *connection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	element := r.members[c]
	if element == nil {
		return false // It has just been evicted.
	}
	for r.admittedCount >= r.limit.Load() {
		idle, since := r.findIdleLocked()
		if idle == nil {
			return false
		}
		// The exchange fails if a request has arrived, and otherwise keeps any from executing.
		if idle.idleSince.CompareAndSwap(since, idleEvicted) {
			r.evictLocked(idle)
		}
	}
	r.pending.Remove(element)
	r.members[c] = nil
	r.admittedCount++
	return true
}

// isFull reports whether admit would fail.
func (r *registry) isFull() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.admittedCount < r.limit.Load() {
		return false
	}
	idle, _ := r.findIdleLocked()
	return idle == nil
}

func (r *registry) findIdleLocked() (idle *connection, since int64) {
	now := r.getUptime()
	if now < r.nextIdleAt {
		return nil, 0
	}
	oldest := now
	for c, element := range r.members {
		switch since := c.idleSince.Load(); {
		case element != nil || since <= 0:
		case now-time.Duration(since) < minEvictedIdleTime:
			oldest = min(oldest, time.Duration(since))
		case c.Output.IsIdle():
			return c, since
		}
	}
	r.nextIdleAt = oldest + minEvictedIdleTime
	return nil, 0
}

// evictPending closes the oldest connection that is not admitted, and reports whether there was one.
func (r *registry) evictPending() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	oldest := r.pending.Front()
	if oldest != nil {
		r.evictLocked(oldest.Value.(*connection))
	}
	return oldest != nil
}

func (r *registry) evictLocked(c *connection) {
	r.removeLocked(c)
	c.server.metrics.closedConnections.WithLabelValues("evicted").Inc()
	c.Abort()
}

func (r *registry) remove(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.removeLocked(c)
}

func (r *registry) removeLocked(c *connection) {
	if element, isMember := r.members[c]; element != nil {
		r.pending.Remove(element)
	} else if isMember {
		r.admittedCount--
	}
	delete(r.members, c)
}

// reserveSocket counts one more socket, if there is room or a pending connection can make some.
func (r *registry) reserveSocket() bool {
	for {
		count := r.socketCount.Load()
		if count < r.limit.Load()+maxRefusalCount {
			r.socketCount.Add(1)
			return true
		}
		if !r.evictPending() {
			return false
		}
		for timeout := time.After(frontend.CloseTimeout); r.socketCount.Load() >= count; {
			select {
			case <-r.socketReleased:
			case <-timeout:
				return false
			}
		}
	}
}

func (r *registry) releaseSocket() {
	r.socketCount.Add(-1)
	r.socketReleased.Notify()
}

func (r *registry) count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.members)
}

// boundedListener closes surplus sockets before it accepts another, so that no
// flood of connections takes the file descriptors that the log and storage need.
// Whoever closes an accepted socket calls releaseSocket.
type boundedListener struct {
	net.Listener
	registry  *registry
	onRefusal func()
}

func (l boundedListener) Accept() (net.Conn, error) {
	for {
		runtime.Gosched() // The previous connection starts first, so that new ones do not pile up in the run queue.
		socket, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		l.registry.acceptedCount.Add(1)
		if l.registry.reserveSocket() {
			return socket, nil
		}
		l.onRefusal()
		_ = socket.Close()
	}
}
