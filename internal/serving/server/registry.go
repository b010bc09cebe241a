package server

import (
	"maps"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
)

// maxRefusalCount bounds the sockets beyond the limit that are being told so.
// With TLS that takes a handshake, which a client can delay.
const maxRefusalCount = 32

// registry is the set of open connections, and the limit on its size.
type registry struct {
	limit atomic.Int64
	// socketCount also counts the sockets that are not registered yet, or are being refused.
	socketCount   atomic.Int64
	acceptedCount atomic.Uint64

	mutex   sync.Mutex
	members map[*connection]struct{}
	lastID  int64
}

// add gives c its identifier, unless the limit is reached.
func (r *registry) add(c *connection) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if int64(len(r.members)) >= r.limit.Load() {
		return false
	}
	r.lastID++
	c.session.ID, r.members[c] = r.lastID, struct{}{}
	return true
}

func (r *registry) remove(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.members, c)
}

func (r *registry) list() []*connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Collect(maps.Keys(r.members))
}

func (r *registry) count() int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return len(r.members)
}

// boundedListener closes surplus sockets before it accepts another, so that no
// flood of connections takes the file descriptors that the log and storage need.
// Whoever closes an accepted socket decrements socketCount.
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
		if l.registry.socketCount.Load() < l.registry.limit.Load()+maxRefusalCount {
			l.registry.socketCount.Add(1)
			return socket, nil
		}
		l.onRefusal()
		_ = socket.Close()
	}
}
