package eventloop

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"example.com/cascade/internal/base/network"
)

const maxEventCount = 256

// epoll waits through Go's own poller, and so occupies no thread. That watches trigger, an
// epoll instance that watches the instance of the sockets for one event at a time.
// Nested directly, the latter would wake a thread for every packet, even while nobody waits.
//
// Its system calls cannot block, and therefore bypass Go's scheduler, which would wake
// its monitor thread and hand over the processor during a write of 20 microseconds.
type epoll struct {
	trigger    *os.File
	rawTrigger syscall.RawConn
	instance   int
	// timer is a timerfd. Go's own timers round up to a millisecond in an idle process.
	timer    *os.File
	rawTimer syscall.RawConn
	// received belongs to the caller of Wait.
	received [maxEventCount]unix.EpollEvent

	mutex sync.Mutex
	// sockets is not indexed by file descriptor, since an event can outlive that.
	sockets map[int32]*Socket
	lastKey int32
}

// NewPoller returns the operating system's Poller. It accepts a *net.TCPConn.
func NewPoller() (Poller, error) {
	trigger, triggerErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	instance, instanceErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	err := cmp.Or(triggerErr, instanceErr, timerErr, unix.SetNonblock(trigger, true),
		unix.EpollCtl(trigger, unix.EPOLL_CTL_ADD, instance, &unix.EpollEvent{Events: unix.EPOLLONESHOT}))
	e := &epoll{trigger: os.NewFile(uintptr(trigger), "epoll"), instance: instance, timer: os.NewFile(uintptr(timer), "timerfd"), sockets: make(map[int32]*Socket)}
	if err == nil {
		e.rawTrigger, err = e.trigger.SyscallConn()
	}
	if err == nil {
		e.rawTimer, err = e.timer.SyscallConn()
	}
	if err != nil {
		_ = e.Close() // It fails for whatever was not opened.
		return nil, fmt.Errorf("create an epoll instance: %w", err)
	}
	return e, nil
}

// Close relies on os.File.Close to wait for a concurrent Wait or PollAfter.
func (e *epoll) Close() error {
	return errors.Join(e.trigger.Close(), e.timer.Close(), unix.Close(e.instance))
}

// Add keeps only a duplicate of the file descriptor, so that input does not wake Go's poller too.
func (e *epoll) Add(connection net.Conn, socket *Socket) (Descriptor, error) {
	defer connection.Close()
	raw, err := connection.(*net.TCPConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	d := &descriptor{poller: e}
	controlErr := raw.Control(func(original uintptr) { d.number, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if err := cmp.Or(controlErr, os.NewSyscallError("fcntl", err)); err != nil {
		return nil, err
	}
	d.key = e.register(socket)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: d.key}
	if err := unix.EpollCtl(e.instance, unix.EPOLL_CTL_ADD, d.number, &event); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_ctl", err), d.Close())
	}
	return d, nil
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
	count, err := e.receiveEvents()
	return e.appendEvents(events, count), err
}

// PollAfter never reads the timer, because setting it clears it.
func (e *epoll) PollAfter(delay time.Duration, events []Event) ([]Event, error) {
	count, isDue := 0, delay <= 0
	err := e.rawTimer.Read(func(timer uintptr) (isDone bool) {
		if isDue {
			count = e.pollInstance(e.instance)
			return true
		}
		isDue = true
		_ = unix.TimerfdSettime(int(timer), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}, nil) // Its arguments are valid.
		return false
	})
	return e.appendEvents(events, count), err
}

// appendEvents converts the first count elements of received.
func (e *epoll) appendEvents(events []Event, count int) []Event {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, event := range e.received[:count] {
		const failure = unix.EPOLLHUP | unix.EPOLLERR
		if socket := e.sockets[event.Fd]; socket != nil {
			events = append(events, Event{
				Socket: socket, IsReadable: event.Events&unix.EPOLLIN != 0, IsReset: event.Events&unix.EPOLLERR != 0,
				IsWritable: event.Events&(unix.EPOLLOUT|failure) != 0, IsHungUp: event.Events&(unix.EPOLLRDHUP|failure) != 0,
			})
		}
	}
	return events
}

// receiveEvents fills received. Only an invalid argument could make one of its system calls fail.
func (e *epoll) receiveEvents() (count int, err error) {
	isArmed := false
	err = e.rawTrigger.Read(func(trigger uintptr) (isDone bool) {
		if isArmed {
			e.pollInstance(int(trigger)) // Taking the event disarms it.
		}
		isArmed = true
		if count = e.pollInstance(e.instance); count == 0 {
			_ = unix.EpollCtl(int(trigger), unix.EPOLL_CTL_MOD, e.instance, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return count > 0
	})
	return count, err
}

func (e *epoll) pollInstance(instance int) (count int) {
	count, _ = convertResult(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(unsafe.Pointer(&e.received)), maxEventCount, 0, 0, 0))
	return count
}

// descriptor is a non-blocking TCP socket.
type descriptor struct {
	poller *epoll
	number int
	key    int32
}

func (d *descriptor) Read(buffer []byte) (int, error) {
	return network.Descriptor(d.number).Read(buffer)
}

func (d *descriptor) Write(data []byte) (int, error) { return network.Descriptor(d.number).Write(data) }

func (d *descriptor) CloseWrite() error { return unix.Shutdown(d.number, unix.SHUT_WR) }

func (d *descriptor) GetInputAge() time.Duration {
	info, _ := unix.GetsockoptTCPInfo(d.number, unix.IPPROTO_TCP, unix.TCP_INFO) // It cannot fail on an open TCP socket.
	return time.Duration(info.Last_data_recv) * time.Millisecond
}

func (d *descriptor) MeasureUnreadSize() int64 {
	var size int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, uintptr(d.number), unix.SIOCINQ, uintptr(unsafe.Pointer(&size))) // It cannot fail on an open TCP socket.
	return int64(size)
}

// GrowReceiveBuffer uses SO_RCVLOWAT, for which Linux grows the buffer up to net.ipv4.tcp_rmem. SO_RCVBUF
// is limited by net.core.rmem_max, which is lower by default, and would end the automatic tuning.
func (d *descriptor) GrowReceiveBuffer() {
	const size = 4 << 20
	_ = unix.SetsockoptInt(d.number, unix.SOL_SOCKET, unix.SO_RCVLOWAT, size) // Neither can fail on an open socket.
	_ = unix.SetsockoptInt(d.number, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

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
