package emulation

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"time"

	"example.com/cascade/internal/base/network"
	"example.com/cascade/internal/model/config"
)

// lingerTimeout bounds how long a closed connection keeps undelivered data.
const lingerTimeout = time.Minute

// NewDialer returns a dialer whose connections behave as if they ran between
// source and the process of cluster that owns the address. Other addresses are
// dialed directly.
func (e *Environment) NewDialer(cluster *config.Cluster, source config.Process) network.DialFunc {
	owners := cluster.MapAddresses()
	return func(ctx context.Context, address string) (net.Conn, error) {
		target, isKnown := owners[address]
		if !isKnown || e.loadConditions().HasRealLinks {
			return network.DialTCP(ctx, address)
		}
		return e.Dial(ctx, source, *target, address)
	}
}

// Dial connects source to a listener of target. The handshake takes a round
// trip, and waits while a partition blocks either direction.
func (e *Environment) Dial(ctx context.Context, source, target config.Process, address string) (net.Conn, error) {
	for isBlocked := true; isBlocked; {
		conditions := e.loadConditions()
		forward, backward := conditions.resolvePath(source, target), conditions.resolvePath(target, source)
		wait := forward.sampleDelay(0) + backward.sampleDelay(0)
		if isBlocked = forward.isBlocked || backward.isBlocked; isBlocked {
			wait = faultPollInterval
		}
		if wait <= 2*time.Millisecond {
			SleepPrecisely(wait)
			continue
		}
		select {
		case <-ctx.Done():
			return nil, &net.OpError{Op: "dial " + address, Net: "tcp", Err: ctx.Err()}
		case <-time.After(wait):
		}
	}
	socket, err := network.DialTCP(ctx, address)
	if err != nil {
		return nil, err
	}
	connection := &shapedConnection{socket: socket, outbound: newDelayLine(e, source, target), inbound: newDelayLine(e, target, source)}
	connection.closed, connection.markClosed = context.WithCancel(context.Background())
	go connection.forwardOutbound()
	go connection.forwardInbound()
	return connection, nil
}

// shapedConnection puts a delay line in each direction between its user and a socket.
type shapedConnection struct {
	socket            net.Conn
	outbound, inbound *delayLine
	closed            context.Context
	markClosed        context.CancelFunc
}

// forwardOutbound closes the socket only after the user has closed the
// connection: after a failed write, the socket may still hold inbound data.
func (c *shapedConnection) forwardOutbound() {
	c.outbound.abort(copyStream(c.socket, c.outbound))
	<-c.closed.Done()
	_ = c.socket.Close()
}

func (c *shapedConnection) forwardInbound() {
	c.inbound.end(copyStream(c.inbound, c.socket))
}

// copyStream returns the error that ended the copy, io.EOF included.
func copyStream(destination io.Writer, source io.Reader) error {
	// The wrappers hide ReadFrom and WriteTo, which would use a smaller buffer.
	_, err := io.CopyBuffer(struct{ io.Writer }{destination}, struct{ io.Reader }{source}, make([]byte, maxSegmentSize/2))
	return cmp.Or(err, io.EOF)
}

func (c *shapedConnection) Read(data []byte) (int, error)  { return c.inbound.Read(data) }
func (c *shapedConnection) Write(data []byte) (int, error) { return c.outbound.Write(data) }
func (c *shapedConnection) LocalAddr() net.Addr            { return c.socket.LocalAddr() }
func (c *shapedConnection) RemoteAddr() net.Addr           { return c.socket.RemoteAddr() }

// Close returns at once. The peer sees the close after the data before it, and
// not during a partition.
func (c *shapedConnection) Close() error {
	c.inbound.abort(net.ErrClosed)
	c.outbound.end(net.ErrClosed)
	c.markClosed()
	_ = c.socket.SetWriteDeadline(time.Now().Add(lingerTimeout)) // It fails only if the socket is closed already.
	return nil
}

func (c *shapedConnection) SetDeadline(deadline time.Time) error {
	return errors.Join(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *shapedConnection) SetReadDeadline(deadline time.Time) error {
	c.inbound.update(func() { c.inbound.readDeadline = deadline })
	return nil
}

func (c *shapedConnection) SetWriteDeadline(deadline time.Time) error {
	c.outbound.update(func() { c.outbound.writeDeadline = deadline })
	return nil
}
