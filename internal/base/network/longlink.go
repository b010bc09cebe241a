package network

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/cascade/internal/base/datagram"
	"example.com/cascade/internal/base/wakeup"
)

const (
	// datagramTimeout is how much longer than the TCP handshake the datagram one may take.
	datagramTimeout = 300 * time.Millisecond
	// datagramRetryInterval spaces the checks whether a TCP connection is still needed.
	datagramRetryInterval = time.Second
	// stallTimeout is the longest stall of a peer or its link that a TCP handshake would outlast.
	stallTimeout = 4 * time.Second
)

// DialDistant is Dial for a transfer from another region. It uses the datagram transport,
// or TCP while the listener's UDP port does not answer or has just failed during a stream.
func (n *Network) DialDistant(ctx context.Context, address string) (net.Conn, error) {
	if !n.suspensions.isSuspended(address, time.Now()) {
		return n.dialSecurely(ctx, n.dialLongLink, address)
	}
	connection, err := n.dialSecurely(ctx, n.dialFallback, address)
	if err != nil {
		n.suspensions.remove(address) // TCP fails too, so the fault was not UDP's.
	}
	return connection, err
}

// NewBulkHTTPClient returns an HTTPClient that uses DialDistant for the addresses that isDistant selects.
func (n *Network) NewBulkHTTPClient(isDistant func(address string) bool) *http.Client {
	return n.newHTTPClient(func(ctx context.Context, address string) (net.Conn, error) {
		if isDistant(address) {
			return n.DialDistant(ctx, address)
		}
		return n.Dial(ctx, address)
	})
}

// IsDatagram reports whether connection uses the datagram transport.
func IsDatagram(connection net.Conn) bool { return connection.LocalAddr().Network() == "udp" }

// SetMinRate calls that method of an accepted datagram.Conn. TCP has no such setting.
func (s *Socket) SetMinRate(bytesPerSecond float64) {
	if stream, isDatagram := s.Conn.(*datagram.Conn); isDatagram {
		stream.SetMinRate(bytesPerSecond)
	}
}

func (n *Network) dialLongLink(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fallback := make(chan socketResult, 1)
	go func() {
		connection, err := n.dialFallback(ctx, address)
		fallback <- socketResult{connection, err}
		time.AfterFunc(datagramTimeout, cancel)
	}()
	if socket, err := n.dialUDP(ctx, address); err == nil {
		if connection, err := datagram.Connect(ctx, socket); err == nil {
			go func() { (<-fallback).discard() }()
			return &datagramConnection{connection, &n.suspensions, address}, nil
		}
	}
	result := <-fallback
	return result.connection, result.err
}

// datagramConnection suspends UDP to address if its user gives it up because its path is broken.
type datagramConnection struct {
	*datagram.Conn
	suspensions *datagramSuspensions
	address     string
}

func (c *datagramConnection) Close() error {
	isBroken := c.IsPathBroken()
	err := c.Conn.Close()
	if err == nil && isBroken {
		c.suspensions.add(c.address, time.Now())
		time.AfterFunc(stallTimeout, func() {
			if !c.IsPathBroken() { // The peer has answered the end of the stream.
				c.suspensions.remove(c.address)
			}
		})
	}
	return err
}

func (n *Network) dialFallback(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.dial(ctx, address)
	if err != nil {
		return nil, err
	}
	lifetime, stop := context.WithCancel(context.WithoutCancel(ctx))
	connection := &fallbackConnection{socket, stop}
	go n.closeOnceDatagramsPass(lifetime, connection, address)
	return connection, nil
}

// fallbackConnection is a TCP connection in place of a datagram one.
type fallbackConnection struct {
	net.Conn
	stop context.CancelFunc
}

func (c *fallbackConnection) Close() error {
	c.stop()
	return c.Conn.Close()
}

// closeOnceDatagramsPass makes the user of connection dial again when a firewall has been opened.
func (n *Network) closeOnceDatagramsPass(ctx context.Context, connection net.Conn, address string) {
	for wakeup.Sleep(ctx, datagramRetryInterval) {
		if n.suspensions.isSuspended(address, time.Now()) {
			continue
		}
		attempt, cancel := context.WithTimeout(ctx, 2*datagramTimeout)
		if socket, err := n.dialUDP(attempt, address); err == nil && datagram.Probe(attempt, socket) == nil {
			_ = connection.Close()
		}
		cancel()
	}
}

type socketResult struct {
	connection net.Conn
	err        error
}

func (r socketResult) discard() {
	if r.err == nil {
		_ = r.connection.Close()
	}
}

// dualListener accepts both transports on one port number.
type dualListener struct {
	net.Listener
	datagrams net.Listener
	accepted  chan socketResult
	lifetime  context.Context
	stop      context.CancelFunc
}

// addDatagramListener closes tcpListener if it fails.
func addDatagramListener(tcpListener net.Listener) (net.Listener, error) {
	datagrams, err := datagram.Listen(tcpListener.Addr().(*net.TCPAddr).AddrPort())
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the UDP port for other regions: %w", err), tcpListener.Close())
	}
	l := &dualListener{Listener: tcpListener, datagrams: datagrams, accepted: make(chan socketResult)}
	l.lifetime, l.stop = context.WithCancel(context.Background())
	go l.forward(tcpListener)
	go l.forward(datagrams)
	return l, nil
}

func (l *dualListener) forward(source net.Listener) {
	for l.lifetime.Err() == nil {
		var result socketResult
		result.connection, result.err = source.Accept()
		ChooseCongestionControl(result.connection)
		select {
		case l.accepted <- result:
		case <-l.lifetime.Done():
			result.discard()
		}
	}
}

func (l *dualListener) Accept() (net.Conn, error) {
	select {
	case result := <-l.accepted:
		if result.err != nil {
			return nil, result.err
		}
		return NewSocket(result.connection), nil
	case <-l.lifetime.Done():
		return nil, net.ErrClosed
	}
}

func (l *dualListener) Close() error {
	l.stop()
	return errors.Join(l.Listener.Close(), l.datagrams.Close())
}
