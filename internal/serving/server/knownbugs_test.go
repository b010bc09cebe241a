package server

import (
	"net"
	"strings"
	"testing"
	"time"

	"example.com/cascade/internal/base/knownissuetest"
)

// The tests in this file show known issues, and are expected to fail.

// The client half-closes its connection, and reads on.
func TestForwardedSetSucceedsAfterHalfClose(t *testing.T) {
	var reply string
	runSuccession(t, Options{}, func(s *succession) {
		local, remote := net.Pipe()
		s.former.pipes.sockets <- halfClosingPipe{remote}
		c := s.former.startClient(local).startReading()
		s.former.Follow(2, "other")
		c.send("SET {a} 1").expectReplies("OK")
		resume := s.successor.pauseReplication()
		c.send("SET {a} 2")
		halfClosingPipe{remote}.closeInput()
		time.Sleep(batchTimeout)
		resume()
		time.Sleep(forwardTimeout)
		reply = strings.Join(c.takeReplies(), ";")
	})
	knownissuetest.ExpectFailure(t, strings.HasPrefix(reply, "-UNCERTAIN"), "SET got reply=%q, expected OK", reply)
}
