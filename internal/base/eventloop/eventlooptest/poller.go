// Package eventlooptest lets an event loop serve in-memory connections, such as those of
// net.Pipe, so that its users can be tested with package synctest.
package eventlooptest

import (
	"bytes"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/cascade/internal/base/eventloop"
)

// A write of up to receiveBufferSize bytes arrives without a pause.
const receiveBufferSize = 1 << 20

type poller struct {
	events chan eventloop.Event
	closed chan struct{}
}

// NewPoller returns a Poller that accepts any net.Conn.
func NewPoller() (eventloop.Poller, error) {
	return &poller{make(chan eventloop.Event), make(chan struct{})}, nil
}

func (p *poller) Add(connection net.Conn, socket *eventloop.Socket) (eventloop.Descriptor, error) {
	d := &descriptor{
		poller: p, socket: socket, connection: connection,
		received: make(chan []byte, 1), unsent: make(chan []byte, 1), closed: make(chan struct{}),
	}
	go d.receive()
	go d.send()
	return d, nil
}

func (p *poller) Wait(events []eventloop.Event) ([]eventloop.Event, error) {
	select {
	case event := <-p.events:
		return append(events, event), nil
	case <-p.closed:
		return events, net.ErrClosed
	}
}

func (p *poller) PollAfter(delay time.Duration, events []eventloop.Event) ([]eventloop.Event, error) {
	for time.Sleep(delay); ; {
		select {
		case event := <-p.events:
			events = append(events, event)
		case <-p.closed:
			return events, net.ErrClosed
		default:
			return events, nil
		}
	}
}

func (p *poller) Close() error {
	close(p.closed)
	return nil
}

func (p *poller) report(event eventloop.Event) {
	select {
	case p.events <- event:
	case <-p.closed:
	}
}

// descriptor has a send buffer of one write, which it still delivers after Close, as a kernel does.
type descriptor struct {
	poller           *poller
	socket           *eventloop.Socket
	connection       net.Conn
	received, unsent chan []byte
	unread           []byte
	receivedAt       atomic.Int64
	unreadSize       atomic.Int64
	isSending        atomic.Bool
	hasFailed        atomic.Bool
	isWriteClosed    atomic.Bool
	closed           chan struct{}
}

func (d *descriptor) receive() {
	for buffer := make([]byte, receiveBufferSize); ; {
		count, err := d.connection.Read(buffer)
		if err != nil {
			close(d.received)
			d.poller.report(eventloop.Event{Socket: d.socket, IsHungUp: true, IsReset: errors.Is(err, syscall.ECONNRESET)})
			return
		}
		d.unreadSize.Add(int64(count))
		d.receivedAt.Store(time.Now().UnixNano())
		select {
		case d.received <- bytes.Clone(buffer[:count]):
			d.poller.report(eventloop.Event{Socket: d.socket, IsReadable: true})
		case <-d.closed:
			return
		}
	}
}

func (d *descriptor) send() {
	defer d.connection.Close()
	for data := range d.unsent {
		_, err := d.connection.Write(data)
		d.hasFailed.Store(err != nil)
		d.isSending.Store(false)
		d.poller.report(eventloop.Event{Socket: d.socket, IsWritable: true})
	}
}

func (d *descriptor) Read(buffer []byte) (count int, err error) {
	for count < len(buffer) && err == nil {
		if len(d.unread) == 0 {
			d.unread, err = d.takeReceived()
		}
		copied := copy(buffer[count:], d.unread)
		count, d.unread = count+copied, d.unread[copied:]
	}
	if d.unreadSize.Add(int64(-count)); count > 0 {
		return count, nil
	}
	return 0, err
}

func (d *descriptor) takeReceived() ([]byte, error) {
	select {
	case data, isOpen := <-d.received:
		if !isOpen {
			return nil, io.EOF
		}
		return data, nil
	default:
		return nil, syscall.EAGAIN
	}
}

func (d *descriptor) Write(data []byte) (int, error) {
	switch {
	case d.hasFailed.Load(), d.isWriteClosed.Load():
		return 0, syscall.EPIPE
	case d.isSending.Swap(true):
		return 0, syscall.EAGAIN
	}
	d.unsent <- bytes.Clone(data)
	return len(data), nil
}

func (d *descriptor) MeasureUnreadSize() int64 { return d.unreadSize.Load() }

func (*descriptor) GrowReceiveBuffer() {}

func (d *descriptor) GetInputAge() time.Duration {
	return time.Since(time.Unix(0, d.receivedAt.Load()))
}

// CloseWrite closes both directions, once the peer has read the output.
func (d *descriptor) CloseWrite() error {
	if !d.isWriteClosed.Swap(true) {
		close(d.unsent)
	}
	return nil
}

func (d *descriptor) Close() error {
	close(d.closed)
	return d.CloseWrite()
}
