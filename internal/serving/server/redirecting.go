package server

import (
	"time"
)

const (
	// reloadTimeout exceeds the default ClusterStateReloadInterval of go-redis.
	reloadTimeout = 70 * time.Second
	// watchIdleTime without a WATCH means that the library has reloaded the topology.
	watchIdleTime = 2 * time.Second
)

// AwaitsReload reports whether go-redis still sends WATCH to this node, which was last the primary at
// ledAt. No reply can redirect that, so the library may stay until its periodic reload of the topology.
func (s *Server) AwaitsReload(ledAt time.Time) bool {
	lastWatchAt := s.forwarder.lastWatchAt.Load()
	return lastWatchAt != nil && time.Since(*lastWatchAt) < watchIdleTime && time.Since(ledAt) < reloadTimeout
}

// IsRedirecting reports whether clients of this former primary have yet to move to its successor.
func (s *Server) IsRedirecting() bool {
	s.forwarder.mutex.Lock()
	defer s.forwarder.mutex.Unlock()
	return time.Since(s.forwarder.lastRequestAt) < forwardingIdleTime
}
