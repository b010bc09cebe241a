// Package datagram provides reliable byte streams over UDP, for long links that
// lose packets. There TCP's default congestion control takes each loss for
// congestion, and each loss stalls the stream for a round trip. This transport
// paces at the measured bandwidth, and restores lost packets from parity.
//
// Like TCP, it neither authenticates nor encrypts: run TLS over it. A connection
// ID that only the two ends and their path know keeps others from disturbing a stream.
package datagram

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// silenceTimeout ends a connection whose peer sends nothing, or acknowledges nothing.
	silenceTimeout = 20 * time.Second
	// brokenPathTimeout is a silence that lost keepalives do not explain.
	brokenPathTimeout = 3 * keepaliveInterval
	// lingerTimeout bounds how long a closed connection keeps undelivered data.
	lingerTimeout = 5 * time.Second
)

// Conn is one end of a stream. It implements net.Conn.
type Conn struct {
	id                          connectionID
	localAddress, remoteAddress net.Addr
	// send transmits packets, or loses them.
	send    func(batch)
	hasWork wakeup.Signal
	// writeMutex keeps the bytes of one Write contiguous.
	writeMutex sync.Mutex

	mutex              sync.Mutex
	readable, writable condition
	sender             sender
	receiver           receiver
	isOpening          bool
	heardAt            time.Time
	// closedAt is when Close was called, or zero.
	closedAt time.Time
	// failure is why the connection has ended.
	failure error
}

func newConn(id connectionID, localAddress, remoteAddress net.Addr, send func(batch)) *Conn {
	now := time.Now()
	c := &Conn{id: id, localAddress: localAddress, remoteAddress: remoteAddress, send: send, hasWork: wakeup.New(), sender: newSender(now), heardAt: now}
	c.readable.L, c.writable.L = &c.mutex, &c.mutex
	return c
}

// run sends packets until the connection ends.
func (c *Conn) run() {
	buffer := make([]byte, 0, maxPacketSize)
	var pending batch
	defer pending.flush(c.send)
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		p, retryAt := c.nextPacket(time.Now())
		if retryAt.IsZero() {
			for buffer = p.encode(buffer); !pending.add(buffer); {
				pending.flush(c.send)
			}
			if p.kind == kindReset {
				return
			}
			continue
		}
		pending.flush(c.send)
		timer.Reset(time.Until(retryAt))
		select {
		case <-timer.C:
		case <-c.hasWork:
		}
	}
}

// nextPacket returns the next packet to send, or else the time at which to ask again.
func (c *Conn) nextPacket(now time.Time) (p packet, retryAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.getSilence(now) > silenceTimeout {
		c.failLocked(syscall.ETIMEDOUT)
	}
	if !c.closedAt.IsZero() && (len(c.sender.segments) == 0 || now.Sub(c.closedAt) > lingerTimeout) {
		c.failLocked(net.ErrClosed)
	}
	if c.failure != nil {
		p.kind = kindReset
	} else if ackPacket, isDue := c.receiver.takeAck(now); isDue {
		p = ackPacket
	} else {
		if p, retryAt = c.sender.nextPacket(now); !c.receiver.ackAt.IsZero() {
			retryAt = chooseEarlier(retryAt, c.receiver.ackAt)
		}
		if c.sender.getQueueLength() <= maxQueueLength/2 {
			c.writable.Broadcast()
		}
	}
	p.id, p.isOpening = c.id, c.isOpening
	return p, retryAt
}

func (c *Conn) handlePacket(p *packet) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	switch p.kind {
	case kindHello, kindWelcome:
		return
	case kindReset:
		c.failLocked(syscall.ECONNRESET)
	case kindAck:
		c.sender.handleAck(now, &p.ack)
		if c.sender.getQueueLength() > 0 || len(c.sender.lostIndexes) > 0 || !c.closedAt.IsZero() {
			c.hasWork.Notify()
		}
	default:
		if c.receiver.handlePacket(p); c.receiver.readIndex < c.receiver.nextIndex {
			c.readable.Broadcast()
		}
		oldAckAt := c.receiver.ackAt
		if c.receiver.scheduleAck(now); !c.receiver.ackAt.Equal(oldAckAt) {
			c.hasWork.Notify()
		}
	}
	c.heardAt, c.isOpening = now, false
}

func (c *Conn) fail(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failLocked(err)
}

func (c *Conn) failLocked(err error) {
	if c.failure == nil {
		c.failure = &net.OpError{Op: "stream", Net: "udp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
		c.wakeAll()
	}
}

func (c *Conn) wakeAll() {
	c.readable.Broadcast()
	c.writable.Broadcast()
	c.hasWork.Notify()
}

// checkOpen returns why an operation that waits for a condition must end, if it must.
func (c *Conn) checkOpen(awaited *condition) error {
	if !c.closedAt.IsZero() {
		return net.ErrClosed
	}
	if !awaited.deadline.IsZero() && time.Until(awaited.deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

// Read implements net.Conn. What arrived before a failure can still be read.
func (c *Conn) Read(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := c.checkOpen(&c.readable); err != nil {
			return 0, err
		}
		switch count, isEnded := c.receiver.read(buffer); {
		case count > 0 || len(buffer) == 0:
			return count, nil
		case isEnded:
			return 0, io.EOF
		case c.failure != nil:
			return 0, c.failure
		}
		c.readable.Wait()
	}
}

// Write implements net.Conn.
func (c *Conn) Write(data []byte) (count int, err error) {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for {
		if err := cmp.Or(c.checkOpen(&c.writable), c.failure); err != nil {
			return count, err
		}
		if c.sender.getQueueLength() == 0 {
			c.hasWork.Notify()
		}
		if count += c.sender.write(data[count:]); count == len(data) {
			return count, nil
		}
		c.writable.Wait()
	}
}

// Close returns at once. The peer reads what was written before, and then io.EOF.
func (c *Conn) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.closedAt.IsZero() {
		return net.ErrClosed
	}
	c.closedAt = time.Now()
	c.sender.addEmptySegment()
	c.wakeAll()
	return nil
}

// SetMinRate states the bytes per second that the writer needs. Below that rate the stream
// slows down only in proportion to its losses. Above it, the stream shares the link as TCP does.
func (c *Conn) SetMinRate(bytesPerSecond float64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sender.controller.minRate = bytesPerSecond
}

// IsPathBroken reports whether the peer has gone silent, gets no packets, or has refused the stream.
// A dead peer looks the same as a path that has stopped carrying UDP.
func (c *Conn) IsPathBroken() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if errors.Is(c.failure, syscall.ECONNRESET) {
		return c.receiver.packetCount == 0 && c.sender.controller.lastAck.packetCount == 0
	}
	if errors.Is(c.failure, net.ErrClosed) {
		return len(c.sender.segments) > 0
	}
	return errors.Is(c.failure, syscall.ECONNREFUSED) || c.getSilence(time.Now()) > brokenPathTimeout
}

// getSilence returns for how long the peer has sent nothing, or its ack has been overdue.
func (c *Conn) getSilence(now time.Time) time.Duration {
	return max(now.Sub(c.heardAt), c.sender.controller.getAckWait(now)-c.sender.controller.roundTrip)
}

// LocalAddr implements net.Conn.
func (c *Conn) LocalAddr() net.Addr { return c.localAddress }

// RemoteAddr implements net.Conn.
func (c *Conn) RemoteAddr() net.Addr { return c.remoteAddress }

// SetDeadline implements net.Conn.
func (c *Conn) SetDeadline(deadline time.Time) error {
	c.readable.setDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

// SetReadDeadline implements net.Conn.
func (c *Conn) SetReadDeadline(deadline time.Time) error {
	c.readable.setDeadline(deadline)
	return nil
}

// SetWriteDeadline implements net.Conn.
func (c *Conn) SetWriteDeadline(deadline time.Time) error {
	c.writable.setDeadline(deadline)
	return nil
}

// condition is a sync.Cond that is also signalled at a deadline.
type condition struct {
	sync.Cond
	deadline time.Time
	timer    *time.Timer
}

func (c *condition) setDeadline(deadline time.Time) {
	c.L.Lock()
	defer c.L.Unlock()
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.deadline = deadline; !deadline.IsZero() {
		c.timer = time.AfterFunc(time.Until(deadline), func() {
			c.L.Lock()
			defer c.L.Unlock()
			c.Broadcast()
		})
	}
}
