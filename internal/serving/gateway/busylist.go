package gateway

import "sync"

// busyList holds the connections that have had an operation since their timeouts were last
// checked. Most connections of a pool are idle, and visiting each would cost a cache miss.
type busyList struct {
	mutex       sync.Mutex
	connections []*connection
}

func (l *busyList) add(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections = append(l.connections, c)
}

func (l *busyList) takeAll() (taken []*connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	taken, l.connections = l.connections, make([]*connection, 0, len(l.connections))
	return taken
}
