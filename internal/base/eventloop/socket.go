package eventloop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// MaxWriteSize is the most that a user may write between two successful calls of Flush.
	MaxWriteSize = 64 << 10
	// maxUnsentSize leaves room for the framing of TLS, and bounds the answers that TLS writes by itself.
	maxUnsentSize = 2 * MaxWriteSize
)

// Socket is a connection of a Loop. It implements net.Conn, without deadlines, so
// that a tls.Conn can wrap it. Only its task may call Read, MoveTo and Detach. The
// other methods are safe for concurrent use, and never block.
type Socket struct {
	task
	descriptor Descriptor
	// isDrained says that the last read emptied the kernel's buffer.
	isDrained  bool
	burstCount uint64
	readSize   int64

	isHungUp, isReset, isReadClosed, isInterrupted atomic.Bool
	onHangUp                                       atomic.Pointer[func()]
	// awaitsSpace is set from a short write until all is sent.
	awaitsSpace atomic.Bool

	writeMutex sync.Mutex
	unsent     []byte
	writeErr   error

	// OnWritable runs on the loop when a Flush that returned false is worth repeating.
	// The task must set it before the first Write.
	OnWritable Job

	inputContext                context.Context
	endInput                    context.CancelFunc
	localAddress, remoteAddress net.Addr
}

func newSocket(loop *Loop, connection net.Conn) *Socket {
	s := &Socket{task: task{loop: loop}, isDrained: true, localAddress: connection.LocalAddr(), remoteAddress: connection.RemoteAddr()}
	s.inputContext, s.endInput = context.WithCancel(context.Background())
	return s
}

// release follows the end of the task.
func (s *Socket) release() {
	_ = s.Close()            // No write uses the descriptor afterwards.
	_ = s.descriptor.Close() // Nothing can be done about an error.
}

func (s *Socket) appendReadyJobs(jobs []Job, event Event) []Job {
	if event.IsReset {
		s.isReset.Store(true)
	}
	if event.IsHungUp {
		s.runHangUpHandler()
		s.markHungUp()
		s.runHangUpHandler() // The task may have set it, and found InputContext open, in between.
	}
	if (event.IsReadable || event.IsHungUp) && s.markInputReady() {
		jobs = append(jobs, (*resumption)(&s.task))
	}
	if event.IsWritable && s.awaitsSpace.Load() {
		jobs = append(jobs, s.OnWritable)
	}
	return jobs
}

func (s *Socket) runHangUpHandler() {
	if handle := s.onHangUp.Swap(nil); handle != nil {
		(*handle)()
	}
}

func (s *Socket) markHungUp() {
	s.isHungUp.Store(true)
	s.endInput()
}

// Read suspends the task until there is input, and always lets other tasks run first.
func (s *Socket) Read(buffer []byte) (int, error) {
	for {
		s.awaitInput()
		if s.isHungUp.Load() {
			s.markInputReady() // No further event will come.
		}
		if s.isReset.Load() {
			return 0, syscall.ECONNRESET // The kernel would first deliver the unread input.
		}
		if s.isReadClosed.Load() {
			return 0, net.ErrClosed
		}
		if s.isInterrupted.Load() {
			s.isInterrupted.Store(false)
			s.markInputReady()
			return 0, os.ErrDeadlineExceeded
		}
		count, err := s.descriptor.Read(buffer)
		if s.readSize += int64(max(0, count)); s.isDrained && count > 0 {
			s.burstCount++
		}
		if s.isDrained = count < len(buffer); !s.isDrained {
			s.markInputReady()
		}
		if !errors.Is(err, syscall.EAGAIN) {
			return count, err
		}
	}
}

// Interrupt makes the current or next call of Read return os.ErrDeadlineExceeded, which TLS survives.
func (s *Socket) Interrupt() {
	if s.isInterrupted.Store(true); s.markInputReady() {
		s.loop.Submit((*resumption)(&s.task))
	}
}

// SetHangUpHandler sets a function that runs if the peer hangs up afterwards, before the
// task of any socket reads input that arrived later. It must not block.
func (s *Socket) SetHangUpHandler(handle func()) { s.onHangUp.Store(&handle) }

// CountBursts tells the task how often it has read input after having read all earlier input.
func (s *Socket) CountBursts() uint64 { return s.burstCount }

// GetReadSize tells the task how many bytes it has read.
func (s *Socket) GetReadSize() int64 { return s.readSize }

// IsDrained tells the task whether its last read took all input.
func (s *Socket) IsDrained() bool { return s.isDrained }

// MeasureUnreadSize tells the task how many bytes wait in the kernel. It takes a system call.
func (s *Socket) MeasureUnreadSize() int64 { return s.descriptor.MeasureUnreadSize() }

// GrowReceiveBuffer moves a backlog from the peer's kernel to this one, where MeasureUnreadSize shows it. Only the task may call it.
func (s *Socket) GrowReceiveBuffer() { s.descriptor.GrowReceiveBuffer() }

// GetInputAge tells the task how long ago data last reached the kernel. It takes a system call.
func (s *Socket) GetInputAge() time.Duration { return s.descriptor.GetInputAge() }

// InputContext returns a context that ends when the peer hangs up, or at CloseRead.
func (s *Socket) InputContext() context.Context { return s.inputContext }

// IsReset reports whether the peer has given up on what it sent. A reset sets it before it ends InputContext.
func (s *Socket) IsReset() bool { return s.isReset.Load() }

// Write sends what the kernel takes, and keeps a copy of the rest for Flush.
func (s *Socket) Write(data []byte) (int, error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	rest := data
	if len(s.unsent) == 0 {
		rest = s.send(data)
	}
	if size := len(s.unsent) + len(rest); size > maxUnsentSize {
		s.writeErr = fmt.Errorf("unsent_size=%d exceeds the limit of %d bytes", size, maxUnsentSize)
	}
	if s.writeErr != nil {
		return 0, s.writeErr
	}
	s.unsent = append(s.unsent, rest...)
	return len(data), nil
}

// Flush sends more of what Write has kept, and reports whether nothing is left. That is also so after an error.
func (s *Socket) Flush() (isFlushed bool, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	s.unsent = s.send(s.unsent)
	return len(s.unsent) == 0, s.writeErr
}

// send returns the end of data that the kernel has no space for.
func (s *Socket) send(data []byte) (rest []byte) {
	for len(data) > 0 && s.writeErr == nil {
		count, err := s.descriptor.Write(data)
		if data = data[count:]; !errors.Is(err, syscall.EAGAIN) {
			s.writeErr = err
		} else if s.awaitsSpace.Swap(true) { // Otherwise an event may just have been ignored.
			return data
		}
	}
	if s.awaitsSpace.Load() {
		s.awaitsSpace.Store(false)
	}
	return nil
}

// CloseRead makes the current and all later calls of Read fail.
func (s *Socket) CloseRead() {
	s.isReadClosed.Store(true)
	if s.markHungUp(); s.markInputReady() {
		s.loop.Submit((*resumption)(&s.task))
	}
}

// CloseWrite tells the peer that the flushed output is all. Only the task may call it.
func (s *Socket) CloseWrite() error { return s.descriptor.CloseWrite() }

// Close makes reads and writes fail, and drops unsent output. The peer notices when the task returns.
func (s *Socket) Close() error {
	s.writeMutex.Lock()
	s.unsent, s.writeErr = nil, net.ErrClosed
	wasAwaitingSpace := s.awaitsSpace.Swap(false)
	s.writeMutex.Unlock()
	if s.CloseRead(); wasAwaitingSpace {
		s.loop.Submit(s.OnWritable)
	}
	return nil
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline fails. Call Close from a timer instead.
func (s *Socket) SetDeadline(time.Time) error { return errors.ErrUnsupported }

// SetReadDeadline fails like SetDeadline.
func (s *Socket) SetReadDeadline(time.Time) error { return errors.ErrUnsupported }

// SetWriteDeadline fails like SetDeadline.
func (s *Socket) SetWriteDeadline(time.Time) error { return errors.ErrUnsupported }
