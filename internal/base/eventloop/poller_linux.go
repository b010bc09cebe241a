package eventloop

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventCount = 256

// epoll is an epoll instance inside Go's own, so that waiting for it occupies no thread.
//
// Its system calls cannot block, and therefore bypass Go's scheduler, which would wake
// its monitor thread and hand over the processor during a write of 20 microseconds.
type epoll struct {
	*os.File
	raw      syscall.RawConn
	received [maxEventCount]unix.EpollEvent

	mutex sync.Mutex
	// sockets is not indexed by file descriptor, since an event can outlive that.
	sockets map[int32]*Socket
	lastKey int32
}

// NewPoller returns the operating system's Poller. It accepts a *net.TCPConn.
func NewPoller() (Poller, error) {
	number, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := unix.SetNonblock(number, true); err != nil {
		return nil, errors.Join(os.NewSyscallError("fcntl", err), unix.Close(number))
	}
	e := &epoll{File: os.NewFile(uintptr(number), "epoll"), sockets: make(map[int32]*Socket)}
	e.raw, err = e.SyscallConn()
	return e, err
}

// Add keeps only a duplicate of the file descriptor, so that input does not wake Go's poller too.
func (e *epoll) Add(connection net.Conn, socket *Socket) (Descriptor, error) {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	d := &descriptor{poller: e}
	if err := control(raw, func(original int) (err error) {
		d.number, err = unix.FcntlInt(uintptr(original), unix.F_DUPFD_CLOEXEC, 0)
		return os.NewSyscallError("fcntl", err)
	}); err != nil {
		return nil, err
	}
	d.key = e.register(socket)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: d.key}
	if err := control(e.raw, func(instance int) error {
		return os.NewSyscallError("epoll_ctl", unix.EpollCtl(instance, unix.EPOLL_CTL_ADD, d.number, &event))
	}); err != nil {
		return nil, errors.Join(err, d.Close())
	}
	return d, nil
}

func control(raw syscall.RawConn, use func(number int) error) (err error) {
	controlErr := raw.Control(func(number uintptr) { err = use(int(number)) })
	return errors.Join(controlErr, err)
}

func (e *epoll) register(socket *Socket) (key int32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for e.lastKey++; e.sockets[e.lastKey] != nil; {
		e.lastKey++
	}
	e.sockets[e.lastKey] = socket
	return e.lastKey
}

func (e *epoll) Wait(events []Event) ([]Event, error) {
	var count int
	if err := e.raw.Read(func(instance uintptr) bool {
		// Without a timeout, only an invalid argument could make it fail.
		count, _ = convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, instance, uintptr(unsafe.Pointer(&e.received)), maxEventCount, 0, 0, 0))
		return count > 0
	}); err != nil {
		return events, err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, event := range e.received[:count] {
		const failure = unix.EPOLLHUP | unix.EPOLLERR
		if socket := e.sockets[event.Fd]; socket != nil {
			events = append(events, Event{
				Socket: socket, IsReadable: event.Events&unix.EPOLLIN != 0,
				IsWritable: event.Events&(unix.EPOLLOUT|failure) != 0, IsHungUp: event.Events&(unix.EPOLLRDHUP|failure) != 0,
			})
		}
	}
	return events, nil
}

// descriptor is a non-blocking TCP socket.
type descriptor struct {
	poller *epoll
	number int
	key    int32
}

func (d *descriptor) Read(buffer []byte) (int, error) {
	count, err := convertResult(unix.RawSyscall6(unix.SYS_RECVFROM,
		uintptr(d.number), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)), 0, 0, 0))
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (d *descriptor) Write(data []byte) (int, error) {
	return convertResult(unix.RawSyscall6(unix.SYS_SENDTO,
		uintptr(d.number), uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), unix.MSG_NOSIGNAL, 0, 0))
}

func (d *descriptor) CloseWrite() error { return unix.Shutdown(d.number, unix.SHUT_WR) }

func (d *descriptor) Close() error {
	d.poller.mutex.Lock()
	delete(d.poller.sockets, d.key)
	d.poller.mutex.Unlock()
	return unix.Close(d.number)
}

func convertResult(count, _ uintptr, errno syscall.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(count), nil
}
