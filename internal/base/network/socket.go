package network

import (
	"cmp"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// Socket is the layer below TLS of a connection between two processes. Once it is
// buffered, a goroutine that must not block can write to that connection, and
// several TLS records share one system call.
type Socket struct {
	net.Conn
	// raw is nil unless Conn is a socket of the operating system.
	raw syscall.RawConn
	// isWaiting is set while the reader waits for input.
	isWaiting atomic.Bool

	mutex      sync.Mutex
	isBuffered bool
	// unsent holds the written bytes that Conn has not accepted yet.
	unsent []byte
	// isDraining is set while a goroutine is in drain, and drained is signalled when it returns.
	isDraining bool
	drained    sync.Cond
	writeError error
}

// NewSocket returns an unbuffered Socket on connection.
func NewSocket(connection net.Conn) *Socket {
	s := &Socket{Conn: connection}
	s.drained.L = &s.mutex
	if tcp, isTCP := connection.(*net.TCPConn); isTCP {
		s.raw, _ = tcp.SyscallConn() // It fails only for a zero TCPConn.
	}
	return s
}

// GetSocket returns the Socket of a connection from Dial, DialDistant or ListenPeers.
func GetSocket(connection net.Conn) *Socket {
	if secured, hasTLS := connection.(*tls.Conn); hasTLS {
		connection = secured.NetConn()
	}
	return connection.(*Socket)
}

// NetConn returns the underlying connection, as that of a tls.Conn does.
func (s *Socket) NetConn() net.Conn { return s.Conn }

func (s *Socket) Read(buffer []byte) (size int, err error) {
	defer s.isWaiting.Store(false)
	if s.raw == nil {
		s.isWaiting.Store(true)
		return s.Conn.Read(buffer)
	}
	pollErr := s.raw.Read(func(descriptor uintptr) (isDone bool) {
		s.isWaiting.Store(false)
		size, err = Descriptor(descriptor).Read(buffer)
		isDone = !errors.Is(err, syscall.EAGAIN)
		s.isWaiting.Store(!isDone)
		return isDone
	})
	return size, cmp.Or(pollErr, err)
}

// HasUnhandledInput reports whether bytes have arrived that the socket's reader
// has not read, or after which it has not asked for more.
func (s *Socket) HasUnhandledInput() (hasInput bool) {
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { hasInput = Descriptor(descriptor).isReadable() }) // A closed socket has none.
	}
	return hasInput || !s.isWaiting.Load()
}

// BufferWrites makes every later Write wait in memory for Flush or StartFlush.
// Call it after the TLS handshake.
func (s *Socket) BufferWrites() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBuffered = true
}

func (s *Socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	if !s.isBuffered {
		s.mutex.Unlock()
		return s.writeUnbuffered(data)
	}
	defer s.mutex.Unlock()
	if s.writeError != nil {
		return 0, s.writeError
	}
	s.unsent = append(s.unsent, data...)
	return len(data), nil
}

// writeUnbuffered leaves to Conn only what the kernel does not take at once, and the reporting of errors.
func (s *Socket) writeUnbuffered(data []byte) (size int, err error) {
	if s.raw != nil {
		_ = s.raw.Write(func(descriptor uintptr) (isDone bool) {
			size, _ = Descriptor(descriptor).Write(data)
			return true
		})
	}
	if size == len(data) {
		return size, nil
	}
	restSize, err := s.Conn.Write(data[size:])
	return size + restSize, err
}

// UnsentSize returns the number of buffered bytes, which the caller must bound.
func (s *Socket) UnsentSize() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent)
}

// StartFlush sends what the kernel takes at once, and leaves the rest to a new
// goroutine. An error is returned by the next Write or Flush.
func (s *Socket) StartFlush() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining {
		return
	}
	if s.raw != nil {
		_ = s.raw.Control(func(descriptor uintptr) { // drain meets the same errors.
			size, _ := Descriptor(descriptor).Write(s.unsent)
			s.discardSent(size)
		})
	}
	if s.isDraining = len(s.unsent) > 0; s.isDraining {
		go func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.drain()
		}()
	}
}

// Flush returns once every buffered byte is sent.
func (s *Socket) Flush() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for s.isDraining {
		s.drained.Wait()
	}
	s.isDraining = true
	s.drain()
	return s.writeError
}

// drain releases the mutex while it waits for Conn.
func (s *Socket) drain() {
	for len(s.unsent) > 0 && s.writeError == nil {
		data := s.unsent
		s.mutex.Unlock()
		size, err := s.Conn.Write(data)
		s.mutex.Lock()
		s.discardSent(size)
		s.writeError = err
	}
	s.isDraining = false
	s.drained.Broadcast()
}

func (s *Socket) discardSent(size int) { s.unsent = append(s.unsent[:0], s.unsent[size:]...) }
