package server

import (
	"strings"
	"testing"
	"time"
)

// ioredis Cluster sends UNWATCH to a random node, so the watch stays on this connection.
func TestLargeRequestIsForwardedDespiteLingeringWatch(t *testing.T) {
	runSuccession(t, Options{}, func(s *succession) {
		c := s.former.connect().send("WATCH {a}")
		s.former.Follow(2, "other")
		c.send("SET {a} "+strings.Repeat("x", 2<<20), "APPEND {a} x", "EXISTS"+strings.Repeat(" {a}absent", 5000)+" {a}")
		time.Sleep(batchTimeout)
		c.expectReplies("OK", "OK", "2097153", "1")
		c.send("MULTI", "SET {a} 1", "EXEC").expectReplies("OK", "QUEUED", "nil")
	})
}
