package server

import (
	"errors"
	"io"
	"net"
	"os"
	"strings"
	"testing"
	"time"
)

// hangUp closes the connection without a reset.
func (c *client) hangUp() {
	_ = c.socket.Close()
	time.Sleep(batchTimeout)
}

func TestWriteOfDepartedClientOverwritesNoLaterOne(t *testing.T) {
	t.Run("behind a large write", func(t *testing.T) {
		runServer(t, Options{}, func(f *fixture) {
			resume := f.pauseReplication()
			other := f.connect().send("SET {a} first") // The large write waits until this one is applied.
			f.connect().send("HSET {a}hash "+strings.Join(formatEach(5000, "%d 1"), " "), "SET {a} late").hangUp()
			other.send("SET {a} later")
			time.Sleep(batchTimeout)
			f.Commit()
			other.expectReplies("OK", "OK")
			resume()
			time.Sleep(holdDuration)
			other.send("GET {a}", "HLEN {a}hash").expectReplies("later", "5000")
		})
	})
	t.Run("held by the next primary", func(t *testing.T) {
		runServer(t, Options{}, func(f *fixture) {
			f.Depose()
			f.connect().send("SET {a} late").hangUp()
			f.Promote(3) // The primary of epoch 2 may have acknowledged any write.
			f.connect().send("GET {a}").expectReplies("nil")
		})
	})
	t.Run("waiting to be forwarded", func(t *testing.T) {
		runSuccession(t, Options{}, func(s *succession) {
			s.isPartitioned.Store(true)
			s.former.Follow(2, "other")
			s.former.connect().send("SET {a} late").hangUp()
			other := s.successor.connect().send("SET {a} later")
			s.isPartitioned.Store(false)
			time.Sleep(forwardTimeout)
			other.send("GET {a}").expectReplies("OK", "later")
		})
	})
}

// halfClosingPipe reads io.EOF after closeInput, and can still write.
type halfClosingPipe struct{ net.Conn }

func (p halfClosingPipe) closeInput() { _ = p.SetReadDeadline(time.Now()) } // It fails only on a closed pipe.

func (p halfClosingPipe) Read(buffer []byte) (int, error) {
	count, err := p.Conn.Read(buffer)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		err = io.EOF
	}
	return count, err
}

func TestHalfCloseCancelsOnlyForwardedOverwrites(t *testing.T) {
	for _, test := range []struct{ request, expected string }{
		{"INCR {a}", "2"},
		{"TRANSFER {a}p {a} {a}to 1", "-NOACCOUNT"},
		{"SET {a} 5", "-UNCERTAIN"},
	} {
		runSuccession(t, Options{}, func(s *succession) {
			local, remote := net.Pipe()
			s.former.pipes.sockets <- halfClosingPipe{remote}
			c := s.former.startClient(local).startReading()
			s.former.Follow(2, "other")
			c.send("INCR {a}", "TRANSFER {a}first {a} {a}to 1").expectReplies("1", "-NOACCOUNT")
			resume := s.successor.pauseReplication()
			c.send(test.request)
			halfClosingPipe{remote}.closeInput()
			time.Sleep(batchTimeout)
			resume()
			time.Sleep(forwardTimeout)
			c.expectReplies(test.expected)
		})
	}
}
