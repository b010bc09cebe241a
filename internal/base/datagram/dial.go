package datagram

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"net"
	"slices"
	"syscall"
	"time"

	"example.com/cascade/internal/base/wakeup"
)

const (
	// firstHelloInterval doubles with each repetition, so that a lost hello costs far less than a round trip.
	firstHelloInterval = 5 * time.Millisecond
	// socketBufferSize is a request. The kernel grants no more than its limit.
	socketBufferSize = 4 << 20
)

// DialUDP returns a socket for Connect.
func DialUDP(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	socket, err := dialer.DialContext(ctx, "udp", address)
	if err != nil {
		return nil, err
	}
	return addReceiveBuffers(socket.(*net.UDPConn))
}

func enlargeBuffers(socket *net.UDPConn) {
	_ = socket.SetReadBuffer(socketBufferSize)
	_ = socket.SetWriteBuffer(socketBufferSize)
}

// Connect opens a stream to the Listener at the other end of a UDP socket, in one
// round trip. It closes socket when it fails, or when the stream has ended.
func Connect(ctx context.Context, socket net.Conn) (*Conn, error) {
	id, err := requestID(ctx, socket)
	if err != nil {
		_ = socket.Close()
		return nil, err
	}
	var c *Conn
	// An unreachable port means that the peer's process is gone. Other errors are as transient as a loss.
	handleError := func(err error) {
		if errors.Is(err, syscall.ECONNREFUSED) {
			c.fail(err)
		}
	}
	c = newConn(id, socket.LocalAddr(), socket.RemoteAddr(), func(b batch) {
		for data := range slices.Chunk(b.contents, b.packetSize) {
			_, err := socket.Write(data)
			handleError(err)
		}
	})
	c.isOpening = true
	go func() {
		c.run()
		_ = socket.Close()
	}()
	go func() {
		for buffer := make([]byte, maxPacketSize); ; {
			size, err := socket.Read(buffer)
			if handleError(err); errors.Is(err, net.ErrClosed) {
				return
			}
			if p, isValid := decodePacket(buffer[:size]); isValid && p.id == id {
				c.handlePacket(&p)
			}
		}
	}()
	return c, nil
}

// Probe returns nil once the Listener at the other end of socket answers. It closes socket.
func Probe(ctx context.Context, socket net.Conn) error {
	_, err := requestID(ctx, socket)
	_ = socket.Close()
	return err
}

func requestID(ctx context.Context, socket net.Conn) (connectionID, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	keepSocket := context.AfterFunc(ctx, func() { _ = socket.Close() })
	hello := packet{kind: kindHello}
	_, _ = rand.Read(hello.id[:nonceSize]) // It never fails.
	go func() {
		for delays := wakeup.NewBackoff(firstHelloInterval, keepaliveInterval); ctx.Err() == nil; {
			if _, err := socket.Write(hello.encode(nil)); err != nil {
				cancel(err)
			}
			wakeup.Sleep(ctx, delays.NextBackOff())
		}
	}()
	for buffer := make([]byte, maxPacketSize); ; {
		size, err := socket.Read(buffer)
		if err != nil {
			cancel(err)
			return connectionID{}, context.Cause(ctx)
		}
		p, isValid := decodePacket(buffer[:size])
		if isValid && p.kind == kindWelcome && bytes.Equal(p.id[:nonceSize], hello.id[:nonceSize]) && keepSocket() {
			return p.id, nil
		}
	}
}
