package server

import (
	"time"
)

// IsRedirecting reports whether clients of this former primary have yet to move to its successor.
func (s *Server) IsRedirecting() bool {
	s.forwarder.mutex.Lock()
	defer s.forwarder.mutex.Unlock()
	return time.Since(s.forwarder.lastRequestAt) < forwardingIdleTime
}
